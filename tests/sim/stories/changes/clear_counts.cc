// A clear counts every object that it removes, though links break and shards change hands meanwhile.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class ClearCount : public Story {
 protected:
  static constexpr int kKeys = 400;

  void SetUp() override {
    Begin({.nodes = 3, .shards = 16});
    Fill();
  }

  void Fill() {
    for (int i = 0; i < kKeys; ++i) sim->Put(0, std::to_string(i), 100, 30s);
    sim->AwaitCalls();
    sim->RunFor(1s);
  }

  void ExpectAllCounted(const Call& clear) {
    EXPECT_CODE(sim->Await(clear), kOk);
    EXPECT_TRUE(sim->Await(sim->List(0)).listed.empty());
    EXPECT_EQ(clear.cleared, kKeys);
  }
};

INSTANTIATE_TEST_SUITE_P(, ClearCount, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(ClearCount, IsWholeThoughItsShardsAreHandedOver) {
  Cut(sim->nodes()[1], Owner("0"));
  ExpectAllCounted(sim->Clear(0, 60s));
}

TEST_P(ClearCount, IsWholeThoughAnswersAreLost) {
  const Call& clear = sim->Clear(0, 60s);
  for (uint64_t retired = 10; retired < kKeys; retired += 50) {
    Until([&] { return Total(&meta::Stats::retirements) >= retired; });
    sim->network().ResetConnections(Client(0).id(), 100);
  }
  ExpectAllCounted(clear);
}

TEST_P(ClearCount, IsWholeThoughAServerDies) {
  const Call& clear = sim->Clear(0, 60s);
  Until([&] { return Total(&meta::Stats::retirements) >= kKeys / 4; });
  sim->Kill(Owner("0"));
  ExpectAllCounted(clear);
}

// Two removes that run together can both say true, and so can a remove beside a clear.
TEST_P(ClearCount, MayIncludeAnObjectThatIsRemovedMeanwhileButNoneThatItNeverFound) {
  int64_t counted = 0;
  for (int round = 0; round < 10 && counted <= kKeys; ++round) {
    if (round > 0) Fill();
    for (const Program& meta : sim->metas()) Slow(Client(0).id(), meta.id(), 300ms);
    const Call& clear = sim->Clear(0, 60s);
    sim->RunFor(650ms);  // The first shards have been counted.
    std::vector<const Call*> removes(kKeys);
    for (int i = 0; i < kKeys; ++i) removes[i] = &sim->Remove(1, std::to_string(i), 30s);
    sim->RunFor(100ms);
    sim->network().ResetConnections(Client(0).id(), 100);
    Heal();
    sim->AwaitCalls();
    EXPECT_CODE(clear, kOk);
    EXPECT_LE(clear.cleared, kKeys);
    counted = static_cast<int64_t>(clear.cleared) + std::ranges::count(removes, true, &Call::yes);
  }
  EXPECT_GT(counted, kKeys);
}

// The heir's mirror still has objects that the owner has removed.
TEST_P(Story, AClearCountsNoObjectTwiceThoughAnOwnerDiesAheadOfItsStandby) {
  constexpr int kKeys = 400;
  Begin({.nodes = 3, .shards = 1});
  for (int i = 0; i < kKeys; ++i) sim->Put(0, std::to_string(i), 100, 30s);
  sim->AwaitCalls();
  sim->RunFor(1s);
  Program &owner = Owner("0"), &standby = Standby("0");
  for (const Program& node : sim->nodes()) {
    for (const Program& meta : sim->metas())
      sim->network().Add({meta.id(), node.id(), 50ms, /*steady=*/true});
  }
  const Call& clear = sim->Clear(0, 60s);
  Until([&] { return Total(&meta::Stats::retirements) > 0; });
  Slow(owner.id(), standby.id(), kForever);
  sim->RunFor(500ms);
  ASSERT_FALSE(clear.ended());
  sim->Kill(owner, /*lose_power=*/true);
  EXPECT_CODE(sim->Await(clear), kOk);
  EXPECT_EQ(clear.cleared, kKeys);
}

}  // namespace
}  // namespace rangewell::sim
