// A replica that was evicted is not made again, whatever else has happened to its replica set.
#include "node/store/quota_account.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class NoRepair : public Story {
 protected:
  void Begin(PoolShape shape = {.nodes = 5, .shedding = false, .shards = 1}) {
    Story::Begin(shape);
    sim->on_replica = [this, check = sim->on_replica](Program& node, const node::ReplicaEvent& event) {
      if (event.kind == node::ReplicaEvent::kPublished && event.arrival.cause == node::Arrival::kRepair)
        repaired.insert(event.version);
      check(node, event);
    };
  }

  // Leaves "k" on two nodes, and on the first one only on its disk.
  void BeginWithAReplicaOnDisk(int nodes = 2) {
    Begin({.nodes = nodes, .shedding = false, .shards = 1, .node_memory = 2 << 20, .drives = 1});
    for (Program& node : sim->nodes()) node.media[0].one_write_fails_in = 0;
    Put("k");
    const std::vector<Program*> holders = Holders("k");
    for (int i = 0; holders.at(0)->node->store().Peek(Latest("k").version); ++i, sim->RunFor(100ms)) {
      ASSERT_LT(i, 100);
      holders.at(1)->node->store().NoteUseElsewhere(Latest("k").version, 0, /*followers=*/0);
      Put("other " + std::to_string(i));
    }
  }

  // Gives the one that was replaced, which is paused.
  Program& ReplaceOneHolderAndEvictAnother() {
    Begin();
    Put("k");
    Program &replaced = *Holders("k")[0], &evicting = *Holders("k")[1];
    MakeAbsent(replaced);
    EXPECT_EQ(repaired.size(), 1U);
    Evict(evicting);
    sim->RunFor(2s);
    return replaced;
  }

  void ComeAndGo(Program& node) {
    sim->Resume(node);
    sim->RunFor(5s);
    sim->Pause(node);
  }

  // All that it has in memory.
  static void Evict(Program& node) {
    while (!node.node->store().quotas().Trim(MarkOfNamespace(kNamespace), UINT64_MAX, 1)) continue;
  }

  void ExpectNoMoreRepairs() {
    repaired.clear();
    sim->RunFor(20s);
    EXPECT_FALSE(repaired.contains(Latest("k").version));
  }

  std::set<Version> repaired;
};

INSTANTIATE_TEST_SUITE_P(, NoRepair, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(NoRepair, ForAHolderThatWasReplacedAndComesAndGoesAgain) {
  ComeAndGo(ReplaceOneHolderAndEvictAnother());
  ExpectNoMoreRepairs();
}

// To the new owner, the set may have shrunk by mistake.
TEST_P(NoRepair, ButThereStillIsOneIfThatHolderMeetsANewOwner) {
  Program& flapping = ReplaceOneHolderAndEvictAnother();
  RestartMetas();
  sim->RunFor(15s);
  ComeAndGo(flapping);
  repaired.clear();
  sim->RunFor(20s);
  KNOWN_ISSUE(repaired.empty());
  EXPECT_LE(repaired.size(), 1U);
}

// The inventory that shows the copy ends in the middle of the draining node's.
TEST_P(NoRepair, ForADrainWhoseOwnerDiesAsTheCopyIsMade) {
  Begin();
  Put("k");
  Evict(*Holders("k")[0]);
  sim->RunFor(2s);
  Program& draining = *Holders("k").at(0);
  sim->Drain(0, draining, 1s, [](const Status&) {});
  Until([&] { return !repaired.empty(); });
  RestartMetas();
  for (const Program* holder : Holders("k")) {
    for (const Program& meta : sim->metas())
      Slow(holder->id(), meta.id(), holder == &draining ? 300ms : 200ms);
  }
  ExpectNoMoreRepairs();
  EXPECT_EQ(draining.node->stats().replicas, 0U);
}

// The new owner has had no report of the eviction.
TEST_P(NoRepair, ForADrainThatIsCancelledAsTheCopyIsMadeAndBeginsAgain) {
  Begin();
  Put("k");
  Evict(*Holders("k")[0]);
  sim->RunFor(2s);
  RestartMetas();
  sim->RunFor(15s);
  Program& draining = *Holders("k").at(0);
  for (const Program& node : sim->nodes()) {
    if (&node != &draining) Slow(node.id(), draining.id(), 400ms);
  }
  sim->Drain(0, draining, 1s, [](const Status&) {});
  Until([&] { return draining.node->stats().draining; });
  sim->RunFor(150ms);
  sim->CancelDrain(0, draining, 20s);
  Until([&] { return !draining.node->stats().draining; });
  ASSERT_EQ(Holders("k").size(), 1U);
  Until([&] { return Holders("k").size() == 2; });
  Heal();
  sim->RunFor(2s);
  ASSERT_FALSE(draining.node->stats().draining);
  ASSERT_EQ(Holders("k").size(), 2U);
  sim->Drain(0, draining, 20s, [](const Status&) {});
  ExpectNoMoreRepairs();
  EXPECT_EQ(draining.node->stats().replicas, 0U);
}

// Only the old owner and the later holders knew that the dead one had been replaced.
TEST_P(NoRepair, ButThereStillIsOneIfOnlyAHolderThatWasAwayIsLeftToTellANewOwner) {
  Begin();
  Put("k", /*replicas=*/3);
  const std::vector<Program*> holders = Holders("k");
  sim->Kill(*holders[0]);
  MakeAbsent(*holders[1]);
  ASSERT_EQ(Holders("k").size(), 4U);
  for (Program* holder : Holders("k")) {
    if (holder != holders[1]) Evict(*holder);
  }
  sim->RunFor(2s);
  RestartMetas();
  repaired.clear();
  sim->Resume(*holders[1]);
  sim->RunFor(20s);
  KNOWN_ISSUE(repaired.empty());
  EXPECT_LE(repaired.size(), 1U);
}

TEST_P(NoRepair, WhenOneHolderIsLetInJustBeforeTheOther) {
  Begin();
  Put("k");
  const std::vector<Program*> holders = Holders("k");
  for (Program& meta : sim->metas()) sim->Kill(meta);
  for (Program& node : sim->nodes()) {
    if (std::ranges::count(holders, &node) == 0) Restart(node);
  }
  sim->ReplaceLedger({});
  RestartMetas(12s);
  sim->RunFor(40s);
  for (const Program& meta : sim->metas()) Slow(meta.id(), holders[0]->id(), 400ms);
  RecoverAndKeep();
  sim->RunFor(20s);
  EXPECT_TRUE(repaired.empty());
  EXPECT_EQ(Holders("k"), holders);
}

TEST_P(NoRepair, ForAHolderWhoseRunTheNewOwnerHasYetToMeet) {
  Begin();
  Program &late = sim->nodes()[0], &owner = Owner("k");  // Client 0 writes to it.
  sim->Kill(late);
  sim->RunFor(15s);
  Cut(late, Standby("k"));
  sim->Start(late);
  sim->RunFor(1500ms);
  Put("k");
  ASSERT_TRUE(late.Holds(Latest("k").version));
  sim->Leave(owner);
  Until([&] { return !owner.running(); });
  sim->RunFor(1500ms);
  Heal();
  sim->RunFor(10s);
  EXPECT_TRUE(repaired.empty());
}

TEST_P(NoRepair, ForTheEvictionOfAReplicaThatAPutWroteInPlaceOfALostOne) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  Program& dying = UntilHalfCommitted("k");
  const Program* first = Holders("k").at(0);
  sim->Kill(dying);
  EXPECT_CODE(sim->Await(put), kOk);
  const std::vector<Program*> holders = Holders("k");
  Evict(*holders.at(holders[0] == first ? 1 : 0));
  ExpectNoMoreRepairs();
}

// The disk has the set as it was when the replica was saved.
TEST_P(NoRepair, AfterARestartOfANodeThatHasTheOtherReplicaOnItsDisk) {
  BeginWithAReplicaOnDisk();
  Evict(sim->nodes()[1]);
  ASSERT_EQ(Holders("k").size(), 1U);
  sim->RunFor(7s);
  Restart(sim->nodes()[1]);
  sim->StopToRestart(sim->nodes()[0]);
  sim->RunFor(2s);
  RestartMetas();
  sim->Resume(sim->nodes()[0]);
  ExpectNoMoreRepairs();
}

// Only kept memory has the set that has shrunk.
TEST_P(NoRepair, ButThereStillIsOneAfterACrashOfThatNode) {
  BeginWithAReplicaOnDisk();
  Evict(sim->nodes()[1]);
  ASSERT_EQ(Holders("k").size(), 1U);
  sim->RunFor(7s);
  RestartMetas();
  for (Program& node : sim->nodes()) Restart(node);
  sim->RunFor(30s);
  KNOWN_ISSUE(!repaired.contains(Latest("k").version));
}

// The disk's set names the run that lost power, which could be back at any moment for all the owner knows.
TEST_P(NoRepair, ForAnEvictionThatANewOwnerSeesJustAfterTheOtherHolderHasLostPower) {
  BeginWithAReplicaOnDisk(/*nodes=*/3);
  Program& holder = *Holders("k").at(0);
  Evict(*Holders("k").at(1));
  ASSERT_EQ(Holders("k").size(), 1U);
  sim->RunFor(7s);
  sim->Kill(Owner("k"));
  sim->RunFor(1500ms);
  sim->Kill(holder, /*lose_power=*/true);
  sim->RunFor(2s);
  sim->Start(holder);
  ExpectNoMoreRepairs();
  EXPECT_EQ(Holders("k").size(), 1U);
}

// What that node dropped was never of this run, so no replica set has missed it.
TEST_P(NoRepair, ForAnEvictionInATakeoverByANodeThatHadStartedFromAnOldDisk) {
  BeginWithAReplicaOnDisk();
  Program& evicting = sim->nodes()[0];
  sim->RunFor(7s);
  const auto old_disk = evicting.media;
  for (int i = 0; i < 3; ++i, sim->RunFor(30s)) Put("changing"), Remove("changing");
  sim->Kill(evicting);
  evicting.media = old_disk;
  sim->Start(evicting);
  sim->RunFor(20s);
  Put("new");
  sim->RunFor(1s);
  sim->Kill(Owner("new"));
  Evict(evicting);
  ASSERT_EQ(Holders("new").size(), 1U);
  sim->RunFor(20s);
  EXPECT_FALSE(repaired.contains(Latest("new").version));
}

TEST_P(NoRepair, NorDoesAReplicaReturnThatWasFoundDamagedAfterItsDisksLastLabel) {
  BeginWithAReplicaOnDisk();
  sim->RunFor(7s);
  Program& holder = sim->nodes()[0];
  sim->truth().history().TenuresOf("k").back().damaged_on.insert(holder.first_process);
  const Process* stopping = holder.process;
  sim->StopToRestart(holder);
  sim->RunFor(GetParam() * 50us);
  ASSERT_EQ(holder.process, stopping);
  holder.node->store().ReportDamage(Latest("k").version);
  sim->RunFor(2s);
  ASSERT_NE(holder.process, stopping);
  EXPECT_FALSE(holder.node->store().Find(Latest("k").version));
}

// To every process that is left, this is the same as if the node had evicted nothing.
TEST_P(NoRepair, ButThereStillIsOneIfANodeDiesBeforeItCanReportAnEviction) {
  Begin();
  Put("k");
  Program& holder = *Holders("k")[0];
  Evict(holder);
  sim->Kill(holder, /*lose_power=*/true);
  sim->RunFor(20s);
  EXPECT_EQ(repaired.size(), 1U);
}

// A known issue. The keeper cannot know yet that it has been cut off.
TEST_P(Story, ARepairStillTakesASpareWhoseKeeperHasOnlyJustBeenCutOff) {
  Begin({.nodes = 3, .node_memory = 4 << 20});
  for (int i = 0; i < 400; ++i) sim->Await(sim->Put(0, std::to_string(i), 20'000, 30s));
  sim->RunFor(2s);
  Program& keeper = sim->nodes()[0];
  bool cut = false;
  int taken = 0;
  const auto check = sim->on_replica;
  sim->on_replica = [&](Program& node, const node::ReplicaEvent& event) {
    if (event.kind == node::ReplicaEvent::kShed && &node != &keeper && keeper.Holds(event.version)) {
      if (!std::exchange(cut, true)) CutFromMetas(keeper);
      ++taken;
    }
    check(node, event);
  };
  sim->Drain(1, sim->nodes()[1], 10s, [](const Status&) {});
  Until([&] { return cut; });
  taken = 0;
  sim->RunFor(1s);
  KNOWN_ISSUE(taken == 0);
  sim->on_replica = check;
}

}  // namespace
}  // namespace rangewell::sim
