// An owner's work, and what it waits for, follow what has changed.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using meta::Stats;

class WhatChanged : public Story {
 protected:
  static constexpr int kObjects = 400;

  void BeginFull(PoolShape shape) {
    Begin(shape);
    for (int i = 0; i < kObjects; ++i) sim->Put(0, std::to_string(i), 100, 30s), sim->RunFor(1ms);
    sim->AwaitCalls();
    sim->RunFor(3s);
  }

  uint64_t SpareBytes() {
    uint64_t bytes = 0;
    for (const Program& node : sim->nodes()) bytes += node.node->stats().spare_bytes;
    return bytes;
  }
};

INSTANTIATE_TEST_SUITE_P(, WhatChanged, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(WhatChanged, ANodeThatComesAndGoesCostsNoVisitToOthersEntries) {
  BeginFull({});
  Program& small = sim->AddNode();
  sim->RunFor(3s);
  const uint64_t before = Total(&Stats::reviews);
  MakeAbsent(small);
  sim->Resume(small);
  sim->RunFor(5s);
  sim->Kill(small);
  sim->RunFor(20s);
  EXPECT_EQ(Total(&Stats::reviews), before);
}

TEST_P(WhatChanged, ButItsOwnAreAllMadeGood) {
  BeginFull({.nodes = 20, .clients_per_host = 2});
  Program& dead = sim->nodes().back();
  const uint64_t held = dead.node->stats().replicas;
  ASSERT_GT(held, 0);
  sim->Kill(dead);
  sim->RunFor(30s);
  EXPECT_EQ(Total(&Stats::repairs), held);
}

TEST_P(WhatChanged, ATakeoverKeepsItsKeepers) {
  BeginFull({.shards = 1});
  const uint64_t spares = SpareBytes();
  ASSERT_GT(spares, 0);
  Program& owner = Owner("0");
  GetParam() == 1 ? sim->Leave(owner) : sim->Kill(owner, /*lose_power=*/GetParam() == 2);
  EXPECT_FALSE(sim->RunUntil([&] { return SpareBytes() != spares; }, 10s));
  EXPECT_EQ(Owner("0").meta->Describe().shards_served(), 1);
  EXPECT_EQ(Total(&Stats::keep_orders), 0);
}

// The holder is in the view again, since another server hears it. But only its owner could make it serve.
TEST_P(WhatChanged, ANodeThatIsBackOnlyAtOtherServersHoldsUpNoRemoveAndBringsNothingBack) {
  Begin({.shards = 1});
  Put("k");
  EXPECT_CODE(Read("k", 1), kOk);
  Program& holder = *Holders("k").at(0);
  Program& owner = Owner("k");
  const Version version = Latest("k").version;
  MakeAbsent(holder);
  Cut(holder, owner);
  AddNodeHeardOnlyBy(owner);
  sim->Resume(holder);
  Until([&] { return AbsentRuns() == 0; });
  sim->RunFor(2s);

  EXPECT_CODE(sim->Await(sim->Remove(0, "k", 2s)), kOk);
  EXPECT_EQ(&Owner("k"), &owner);
  EXPECT_GE(Views().floor(), Views().last_absence());
  EXPECT_FALSE(Read("k", 1).ok());
  Heal();
  Until([&] { return holder.node->store().leases().CoverAll(holder.process->Now()); });
  EXPECT_FALSE(holder.Holds(version));
}

TEST_P(WhatChanged, NorDoesOneThatHasTheOnlyReplica) {
  Begin({.shards = 1});
  Program& holder = PutOnAbsentNode("k");
  Program& owner = Owner("k");
  const Version version = Latest("k").version;
  Cut(holder, owner);
  AddNodeHeardOnlyBy(owner);
  sim->Resume(holder);
  Until([&] { return AbsentRuns() == 0; });
  sim->RunFor(2s);

  const Call& remove = sim->Await(sim->Remove(0, "k", 2s));
  EXPECT_CODE(remove, kOk);
  EXPECT_TRUE(remove.yes);
  EXPECT_EQ(&Owner("k"), &owner);
  Heal();
  Until([&] { return holder.node->store().leases().CoverAll(holder.process->Now()); });
  EXPECT_FALSE(holder.Holds(version));
}

// Once this owner has synced it, the other servers' leases keep it serving.
TEST_P(WhatChanged, ButOneThatItsOwnerHasSyncedSinceDoes) {
  Begin({.shards = 1});
  Program& holder = PutOnAbsentNode("k");
  Program& owner = Owner("k");
  sim->Resume(holder);
  sim->RunFor(3s);
  EXPECT_CODE(Read("k", 1), kOk);
  Cut(holder, owner);
  AddNodeHeardOnlyBy(owner);
  EXPECT_FALSE(sim->Await(sim->Remove(0, "k", 20s)).ok());
}

TEST_P(WhatChanged, AStandbyThatKeepsStallingIsWaitedForLessAndLess) {
  Begin({.shards = 1});
  Program& standby = Standby("k");
  ASSERT_NE(Head("k").standby(), 0);
  std::vector<Duration> rests;
  for (int i = 0; i < 3; ++i) {
    Cut(standby, Owner("k"));
    EXPECT_TRUE(Put(std::to_string(i)).yes);
    EXPECT_EQ(Head("k").standby(), 0);
    const Instant dropped = sim->now();
    Heal();
    Until([&] { return Head("k").standby() != 0; });
    rests.push_back(sim->now() - dropped);
  }
  EXPECT_LT(rests[0], 2500ms);
  EXPECT_GT(rests[2], 3500ms);
}

}  // namespace
}  // namespace rangewell::sim
