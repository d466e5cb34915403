// A miss says why, or else that the pool does not know.
#include "meta/index/fates.h"
#include "node/store/resizer.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using enum MissReason;

class Explaining : public Story {
 protected:
  void ExpectGone(const std::string& key, MissReason reason) {
    for (const Call* call : {&sim->Await(sim->Explain(0, key, 20s)), &Read(key, 1)}) {
      EXPECT_CODE(*call, kMiss);
      EXPECT_EQ(ToString(call->status.miss_reason()), ToString(reason)) << call->ToString();
    }
  }
};

INSTANTIATE_TEST_SUITE_P(, Explaining, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Explaining, EachCauseGivesItsOwnReason) {
  Begin({.nodes = 3, .node_memory = 10 * kSize});
  Put("evicted");
  for (int i = 0; !Holders("evicted").empty(); ++i) Put(std::to_string(i));
  for (const char* key : {"removed", "cleared/1"}) Put(key);
  Put("lost", /*replicas=*/1);
  Remove("removed");
  sim->Await(sim->Clear(0, 30s, "cleared/"));
  sim->Put(0, "expired", kSize).ttl = 1s;
  sim->RunFor(4s);
  Program& holder = *Holders("lost")[0];
  GetParam() % 2 == 0 ? sim->Kill(holder) : sim->Stop(holder);
  sim->RunFor(15s);

  ExpectGone("evicted", kEvicted);
  ExpectGone("removed", kRemoved);
  ExpectGone("cleared/1", kRemoved);
  ExpectGone("expired", kExpired);
  ExpectGone("lost", kNodeLost);
  EXPECT_EQ(sim->Await(sim->Explain(0, "other")).explanation.reason, kUnknown);
}

TEST_P(Explaining, AnOwnerDoesNotGoByWhatItKnewInAnEarlierTenure) {
  Begin();
  sim->RunFor(5s);
  Put("k");
  Remove("k");
  ExpectGone("k", kRemoved);
  Program& owner = Owner("k");
  sim->Pause(owner);
  sim->RunFor(5s);
  sim->Put(0, "k", kSize, 20s).ttl = 1s;
  sim->AwaitCalls();
  sim->RunFor(4s);
  ExpectGone("k", kExpired);
  sim->Resume(owner);
  Until([&] { return sim->OwnerOf("k") == &owner; });
  sim->AwaitServing();
  EXPECT_NE(Read("k").status.miss_reason(), kRemoved);
}

// The replica set still names that node, since the owner changes none during a commit.
TEST_P(Explaining, ANodeThatEvictedDuringTheCommitAndThenLeftDidNotLoseIt) {
  Begin({.nodes = 2, .shards = 1});
  sim->Put(0, "k", kSize);
  Program& late = UntilHalfCommitted("k");
  Program& leaver = NodeOtherThan(late);
  const Version version = Latest("k").version;
  sim->Pause(late);
  sim->Kill(Client(0));
  ASSERT_TRUE(leaver.node->store().resizer().GiveUp(version));
  sim->RunFor(100ms);
  sim->StopToRestart(leaver);
  sim->RunFor(100ms);
  sim->Resume(late);
  Until([&] { return late.Holds(version); });
  ASSERT_TRUE(late.node->store().resizer().GiveUp(version));
  sim->RunFor(2s);

  const Call& read = Read("k", 1);
  EXPECT_CODE(read, kMiss);
  EXPECT_NE(read.status.miss_reason(), kNodeLost);
  sim->Start(Client(0));
}

TEST_P(Explaining, OnlySoManyAreRemembered) {
  Begin({.shards = 1});
  Put("k");
  Remove("k");
  Program& other = sim->StartTenant("other", nullptr);
  for (const MissReason reason : {kRemoved, kUnknown}) {
    for (size_t i = 0; i < meta::Fates::kLeastRemembered; i += 128, sim->RunFor(500ms)) {
      std::vector<ObjectPut> objects(128);
      for (size_t j = 0; j < objects.size(); ++j)
        objects[j].key = fmt::format("{} {}", ToString(reason), i + j);
      other.client->PutManyAsync(std::move(objects), {.replicas = 1, .ttl = 200ms}, [](const auto&) {});
    }
    sim->RunFor(5s);
    ExpectGone("k", reason);
  }
}

TEST_P(Explaining, ASilentHoldersTierIsUnknown) {
  Begin();
  Put("k");
  Program& silent = *Holders("k")[0];
  sim->Pause(silent);
  const Explanation found = sim->Await(sim->Explain(1, "k")).explanation;
  ASSERT_EQ(found.holders.size(), 2);
  for (const Explanation::Holder& holder : found.holders)
    EXPECT_EQ(holder.tier, holder.address == silent.address ? Tier::kUnknown : Tier::kMemory);
}

}  // namespace
}  // namespace rangewell::sim
