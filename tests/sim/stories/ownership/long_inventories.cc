// After a warm takeover no call waits for an inventory, however many objects the nodes hold.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class LongInventories : public Story {
 protected:
  static constexpr uint64_t kFillers =
      96 * 1024;  // They take their places in the messages, ahead of objects.

  void SetUp() override {
    Begin({.nodes = 3, .shards = 1});
    Put("k");
    sim->RunFor(1s);
    for (Program& node : sim->nodes()) {
      for (uint64_t i = 1; i <= kFillers; ++i) ASSERT_TRUE(node.node->store().Begin("other/k", {0, i}, 0));
      Slow(node.id(), Standby("k").id(), 100ms);
    }
  }

  void TearDown() override {
    EXPECT_FALSE(Listed()) << "the inventories were too short to show anything";
    for (Program& node : sim->nodes()) {
      for (uint64_t i = 1; i <= kFillers; ++i) node.node->store().Drop("other/k", {0, i});
    }
    Story::TearDown();
  }

  void KillOwner() {
    heir_ = &Standby("k");
    sim->Kill(Owner("k"));
  }

  bool Listed() const { return heir_->meta->Describe().shards_served() > 0; }

 private:
  Program* heir_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(, LongInventories, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(LongInventories, HoldUpNoRemove) {
  KillOwner();
  EXPECT_TRUE(sim->Await(sim->Remove(0, "k", 5s)).yes);
  EXPECT_CODE(Read("k", 1), kMiss);
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(LongInventories, HoldUpNoPutOfAKeyThatExists) {
  KillOwner();
  const Call& put = sim->Await(sim->Put(0, "k", kSize, 5s));
  EXPECT_TRUE(put.ok() && !put.yes) << put.ToString();
}

TEST_P(LongInventories, HoldUpNoPutOfAKeyThatWasLostUnheard) {
  const Version version = Latest("k").version;
  KillOwner();
  for (Program* holder : Holders("k")) {
    ASSERT_TRUE(sim->DamageReplica(*holder, version, 0));
    holder->node->store().ReportDamage(version);
  }
  EXPECT_CODE(Read("k", 1, 5s), kMiss);
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kSize, 2s)).yes);
}

TEST_P(LongInventories, HoldUpNoPutInDoubt) {
  const Call& put = sim->Put(0, "new", kSize, 7s);
  GetParam() % 2 == 0 ? UntilDecided("new") : void(UntilHalfCommitted("new"));
  KillOwner();
  EXPECT_TRUE(sim->Await(put).ok()) << put.ToString();
}

}  // namespace
}  // namespace rangewell::sim
