// A repaired log vouches for no node that was away, until every node that could know better has been heard.
#include <unistd.h>

#include "stories/story.h"
#include "wire/figures.h"

namespace rangewell::sim {
namespace {

// The pools have one shard, and their epochs have no date, which is as if the date were wrong.
class HeldReplicas : public Story {
 protected:
  // Puts "k" and "other" on every node, and then makes one of them absent.
  void PutOnASleeper() {
    Put("k", /*replicas=*/4), Put("other", /*replicas=*/4);
    version = Latest("k").version, other = Latest("other").version;
    sleeper = &sim->nodes()[GetParam() % 4];
    MakeAbsent(*sleeper);
  }

  void LoseAllButTheSleeper(const LedgerService::Contents& ledger = {}) {
    sim->Kill(sim->metas()[0]);
    for (Program& node : sim->nodes()) {
      if (&node != sleeper) Restart(node);
    }
    sim->ReplaceLedger(ledger);
    if (ledger.cells.empty()) sim->Resume(*sleeper);  // Or the others would begin a new pool.
    sim->Start(sim->metas()[0]);
    sim->RunFor(40s);
  }

  void BeginWithAHolder(PoolShape shape = {}) {
    shape.metas = 1, shape.shards = 1;
    Begin(shape);
    PutOnASleeper();
    LoseAllButTheSleeper();
    ExpectHeld(version);
  }

  void TakeOver(int times) {
    for (int i = 0; i < times; ++i) RestartMetas(), sim->RunFor(7s);
  }

  // The holder is cut off, the other node loses its memory, and an operator accepts the risk in the end.
  bool RemoveAfterAWipeIsUndone(bool servers_know_epochs) {
    for (int i = 0; i < 6; ++i) RestartMetas(), sim->RunFor(8s);
    Put("k");
    version = Latest("k").version;
    Program &away = sim->nodes()[0], &emptied = sim->nodes()[1];
    CutFromMetas(away);
    sim->Kill(emptied);
    if (!servers_know_epochs) RestartMetas(), sim->RunFor(500ms);  // They have read only the map.
    sim->ReplaceLedger({});
    for (Program& meta : sim->metas()) sim->RunFor(500ms), Restart(meta);
    sim->RunFor(1s);
    sim->Start(emptied);
    EXPECT_CODE(Remove("k"), kOk);
    Heal();
    Until([&] { return away.InDoubt() || !away.Holds(version); });
    EXPECT_TRUE(!away.InDoubt() || sim->Forget("witnesses").ok());
    sim->RunFor(20s);
    return away.Holds(version);
  }

  Status Drain() {
    std::optional<Status> outcome;
    sim->Drain(0, *sleeper, 20s, [&](const Status& end) { outcome = end; });
    Until([&] { return outcome.has_value(); });
    return outcome.value_or(Status(Code::kTimeout, "the story has ended"));
  }

  bool Served(const Version& wanted) const {
    return sleeper->Holds(wanted) && sleeper->node->store().leases().CoverAll(sleeper->process->Now());
  }
  bool Has(const Version& wanted) const { return sleeper->node->store().Find(wanted).has_value(); }
  void ExpectNotServed(const Version& wanted) {
    EXPECT_FALSE(sim->RunUntil([&] { return Served(wanted); }, 30s));
  }
  void ExpectHeld(const Version& wanted) {
    ExpectNotServed(wanted);
    EXPECT_TRUE(Has(wanted));
  }
  void ExpectStillRemoved() {
    EXPECT_CODE(Read("k"), kMiss);
    EXPECT_CODE(Remove("k"), kOk);  // Again, since an operator accepts the risk as the story ends.
  }
  bool StatusNamesTheCommand() {
    PoolStatus status;
    wire::TakeFigures(sim->metas()[0].meta->Describe(), status);
    return std::ranges::any_of(status.advice, [](const std::string& advice) {
      return advice.find("rangewell forget witnesses") != std::string::npos;
    });
  }

  Program* sleeper = nullptr;
  Version version, other;
};

INSTANTIATE_TEST_SUITE_P(, HeldReplicas, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(HeldReplicas, AreMissesWhileTheirNodeRestartsAndAreHeldAfterwards) {
  BeginWithAHolder();
  sim->StopToRestart(*sleeper);
  sim->RunFor(1s);
  EXPECT_CODE(Read("k"), kMiss);
  sim->Resume(*sleeper);
  ExpectHeld(version);
}

TEST_P(HeldReplicas, AWipeUndoesNoRemoveWhoseWitnessesHaveRestarted) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  ASSERT_TRUE(Remove("k").yes);
  sim->ledger().Close();
  sim->RunFor(3s);  // Until the owner can hand out no more marks.
  for (Program& node : sim->nodes()) {
    if (&node != sleeper) Restart(node);
  }
  sim->ReplaceLedger({});
  sim->ledger().Reopen();
  if (GetParam() % 2 == 0) sim->RunFor(20s);
  sim->Resume(*sleeper);
  ExpectHeld(version);
  ExpectStillRemoved();
  EXPECT_TRUE(StatusNamesTheCommand());
}

TEST_P(HeldReplicas, AWrongDateUndoesNoRemoveThatIsMadeAfterARestore) {
  Begin({.metas = 1, .shards = 1});
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  TakeOver(4);
  PutOnASleeper();
  LoseAllButTheSleeper(backup);
  ASSERT_TRUE(Remove("k").ok());
  sim->Resume(*sleeper);
  ExpectHeld(version);
  ExpectStillRemoved();
}

TEST_P(HeldReplicas, NorIfEveryNodeOfTheLostHistoryReturns) {
  Begin({.metas = 1, .shards = 1});
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  TakeOver(4);
  PutOnASleeper();
  sim->Kill(sim->metas()[0]);
  for (Program& node : sim->nodes()) {
    if (!node.paused()) sim->Pause(node);
  }
  sim->ReplaceLedger(backup);
  sim->AddNode();
  sim->Start(sim->metas()[0]);
  ASSERT_TRUE(Remove("k").ok());
  for (Program& node : sim->nodes()) sim->Resume(node);
  ExpectHeld(version);
  ExpectStillRemoved();
}

TEST_P(HeldReplicas, TheyAreServedAgainWhenTheLastWitnessIsBackButForThoseRemovedMeanwhile) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  Program& witness = NodeOtherThan(*sleeper);
  sim->Kill(sim->metas()[0]);
  sim->Pause(witness), sim->Resume(*sleeper);
  sim->ReplaceLedger({});
  sim->RunFor(15s);
  sim->Start(sim->metas()[0]);
  ExpectHeld(version);
  EXPECT_CODE(Remove("k"), kOk);
  if (GetParam() % 2 == 0) RestartMetas();
  sim->Resume(witness);
  ExpectNotServed(version);
  EXPECT_TRUE(Served(other));
  EXPECT_CODE(Read("other"), kOk);
  EXPECT_FALSE(StatusNamesTheCommand());
}

TEST_P(HeldReplicas, AHolderServesNewObjectsAndAnOperatorCanHaveItServeTheOld) {
  BeginWithAHolder();
  EXPECT_TRUE(Put("k", /*replicas=*/4).yes);
  EXPECT_TRUE(Served(Latest("k").version));
  EXPECT_TRUE(sim->Forget("absent").ok());
  ExpectHeld(other);
  EXPECT_TRUE(sim->Forget("witnesses").ok());
  ExpectNotServed(version);
  EXPECT_CODE(Read("other"), kOk);
}

TEST_P(HeldReplicas, AHoldOutlastsARestartThatKeepsMemory) {
  BeginWithAHolder({.drives = GetParam() % 2});
  sim->StopToRestart(*sleeper);
  sim->RunFor(2s);
  sim->Resume(*sleeper);
  ExpectHeld(version);
  EXPECT_TRUE(sim->Forget("witnesses").ok());
  Until([&] { return Served(version); });
}

TEST_P(HeldReplicas, ANodeWhoseLeaseRunsHoldsNothingThoughAWitnessDiesWithTheLedger) {
  Begin({.metas = 1, .shards = 1});
  Put("k", /*replicas=*/4);
  sim->RunFor(12s);
  sim->Kill(sim->nodes()[GetParam() % 4]);
  sim->ReplaceLedger({});
  sim->RunFor(30s);
  EXPECT_FALSE(StatusNamesTheCommand());
  RestartMetas(15s);  // The gap is still open, but they have been synced since.
  sim->RunFor(30s);
  EXPECT_FALSE(StatusNamesTheCommand());
  EXPECT_CODE(Read("k"), kOk);
}

// It alone has the last entry. With the later seeds the log is first repaired for an empty node.
TEST_P(HeldReplicas, AWitnessThatComesAfterTheRepairMakesNoFork) {
  Begin({.metas = 1, .shards = 1, .dated_epochs = true});
  Put("k", /*replicas=*/4), Put("other", /*replicas=*/4);
  Program& late = sim->nodes()[0];
  for (Program& node : sim->nodes()) {
    if (&node != &late) sim->Pause(node);
  }
  sim->RunFor(20s);
  sim->Pause(late);
  if (GetParam() <= 2) sim->Kill(sim->metas()[0]);
  sim->ReplaceLedger({});
  sim->RunFor(12s);
  if (GetParam() > 2) sim->AddNode(), sim->RunFor(20s);
  for (Program& node : sim->nodes()) {
    if (&node != &late) sim->Resume(node);
  }
  sim->Start(sim->metas()[0]);
  sim->RunFor(20s);
  EXPECT_CODE(Remove("k"), kOk);
  sim->Resume(late);
  sim->RunFor(20s);
  EXPECT_FALSE(StatusNamesTheCommand());
  EXPECT_CODE(Read("other"), kOk);
  EXPECT_CODE(Read("k"), kMiss);
}

TEST_P(HeldReplicas, ForgettingTheAbsentAsTheyAreReleasedDropsNone) {
  BeginWithAHolder();
  Slow(sleeper->id(), sim->metas()[0].id(), 100ms);
  EXPECT_TRUE(sim->Forget("witnesses").ok());
  for (int i = 0; i < 200 && sleeper->InDoubt(); ++i, sim->RunFor(20ms))
    EXPECT_TRUE(sim->Forget("absent").ok());
  Until([&] { return Served(other); });
}

TEST_P(HeldReplicas, ThoseThatHaveBeenRebuiltCostNoObjectItsPlaceInAQuota) {
  Begin({.metas = 1, .shards = 1});
  for (int i = 0; i < 8; ++i) Put(std::to_string(i));
  sleeper = Holders("0")[0];
  MakeAbsent(*sleeper);
  Program& witness = sim->AddNode();
  sim->RunFor(20s);
  sim->Kill(witness);
  sim->ReplaceLedger({});
  RestartMetas();
  sim->RunFor(30s);
  bool set = false;
  Client(0).client->SetQuotaAsync(kNamespace, 16 * kSize + kSize / 2, 30s,
                                  [&](const Status& end) { set = end.ok(); });
  Until([&] { return set; });
  sim->Resume(*sleeper);
  sim->RunFor(15s);
  EXPECT_TRUE(sleeper->InDoubt());
  for (const Program& node : sim->nodes()) EXPECT_EQ(node.node ? node.node->stats().evictions : 0, 0U);
}

TEST_P(HeldReplicas, ARemoveWaitsForANodeToWitnessIt) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  for (Program& node : sim->nodes()) {
    if (!node.paused()) sim->Pause(node);
  }
  EXPECT_FALSE(Remove("k").ok());
  EXPECT_FALSE(Remove("k").ok());
  sim->Resume(NodeOtherThan(*sleeper));
  ASSERT_TRUE(Remove("k").ok());
  sim->Kill(sim->metas()[0]);
  sim->ReplaceLedger({});
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->Start(sim->metas()[0]);
  ExpectNotServed(version);
}

// They return too soon for a new view, whose entry they would witness.
TEST_P(HeldReplicas, ButOnlyUntilItsWitnessesAreBackFromABlink) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  sim->RunFor(30s);
  NextLogWrite("k", LedgerService::Mishap::kNone, 200ms);
  const Call& remove = sim->Remove(0, "k", 10s);
  sim->RunFor(100ms);
  for (Program& node : sim->nodes()) sim->Pause(node), sim->network().ResetConnections(node.id(), 100);
  sim->RunFor(500ms);
  ASSERT_FALSE(remove.ended());
  for (Program& node : sim->nodes()) {
    if (&node != sleeper) sim->Resume(node);
  }
  EXPECT_CODE(sim->Await(remove), kOk);
}

// The stale node was its last view's only member. The witness is enrolled only at its next heartbeat.
TEST_P(HeldReplicas, ARepairWaitsForAWitnessThatIsRunning) {
  Begin({.nodes = 2, .metas = 1, .shards = 1});
  Put("k");
  version = Latest("k").version;
  const uint64_t pool = sim->Map().pool_id();
  Program& witness = sim->nodes()[0];
  sleeper = &sim->nodes()[1];
  sim->StopToRestart(witness);
  sim->RunFor(8s);
  sim->StopToRestart(*sleeper);
  Until([&] { return sleeper->paused(); });
  sim->Resume(witness);
  ASSERT_TRUE(Remove("k").yes);
  sim->RunFor(2s);
  sim->Kill(sim->metas()[0]);
  sim->ReplaceLedger({});
  sim->Start(sim->metas()[0]);
  sim->Resume(*sleeper);
  sim->RunFor(3800ms);
  sim->Pause(witness);
  Until([&] { return sim->Map().pool_id() == pool; });
  sim->RunFor(900ms);
  sim->Resume(witness);
  ExpectNotServed(version);
}

// No node that the log is repaired from knows the old epochs, and the servers that do are gone by then.
TEST_P(HeldReplicas, ARemoveAfterAWipeHoldsThoughOnlyServersThatHaveRestartedKnewTheLostEpochs) {
  Begin({.nodes = 2, .shards = 1});
  EXPECT_FALSE(RemoveAfterAWipeIsUndone(/*servers_know_epochs=*/true));
}

// Only the date puts the remove's stamp after them.
TEST_P(HeldReplicas, ARemoveAfterAWipeHoldsThoughNobodyKnewTheLostEpochs) {
  Begin({.nodes = 2, .shards = 1, .dated_epochs = true});
  EXPECT_FALSE(RemoveAfterAWipeIsUndone(/*servers_know_epochs=*/false));
}

// A known issue: if the date is behind the lost epochs too, the put looks later than the remove.
TEST_P(HeldReplicas, ButWithAWrongDateAnOperatorWhoForgetsTheWitnessesStillUndoesIt) {
  Begin({.nodes = 2, .shards = 1});
  EXPECT_TRUE(RemoveAfterAWipeIsUndone(/*servers_know_epochs=*/false));
  sim.reset();
}

// A known issue. The server that knows them is back before the remove, but the log has its epoch by then.
TEST_P(HeldReplicas, ItIsAlsoUndoneIfTheOnlyServerThatKnewTheLostEpochsWasPausedThroughTheRepair) {
  Begin({.nodes = 2, .shards = 1});
  for (int i = 0; i < 6; ++i) RestartMetas(), sim->RunFor(8s);
  Put("k");
  version = Latest("k").version;
  Program &away = sim->nodes()[0], &emptied = sim->nodes()[1];
  CutFromMetas(away);
  sim->Kill(emptied);
  sim->Pause(sim->metas()[1]);
  Restart(sim->metas()[0]), sim->RunFor(500ms);
  sim->ReplaceLedger({}), sim->RunFor(500ms);
  Restart(sim->metas()[0]), sim->RunFor(1s);
  sim->Start(emptied), sim->RunFor(20s);
  sim->Resume(sim->metas()[1]), sim->RunFor(8s);
  EXPECT_CODE(Remove("k"), kOk);
  Heal(), sim->RunFor(20s);
  EXPECT_FALSE(away.Holds(version));
  EXPECT_TRUE(sim->Forget("witnesses").ok());
  sim->RunFor(20s);
  EXPECT_TRUE(away.Holds(version));
  sim.reset();
}

// A server of 217af9ec copies a view's unknown fields into marks, and then refuses the nodes that have those.
TEST_P(HeldReplicas, ARepairedLogStoresNoAddressesInItsViews) {
  Begin({.metas = 1, .spare_metas = 1, .shards = 1});
  sim->Start(sim->metas()[1]);
  Put("k");
  sim->RunFor(10s);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->ReplaceLedger({});
  sim->Start(sim->metas()[0]);
  Until([&] {
    return sim->ledger().contents().cells.contains(HeadCell("k")) && Head("k").addresses_of_views_size() > 0;
  });
  const wire::LogHead head = Head("k");
  for (const wire::View& view : head.views()) EXPECT_EQ(view.addresses_size(), 0);
}

// With the later seeds no server sees it happen, but the copy is in another etcd cluster.
TEST_P(HeldReplicas, ARestoreThatIsNoticedUndoesNoRemoveWhoseWitnessesHaveRestarted) {
  Begin({.metas = 1, .shards = 1});
  sim->ledger().id = 1;
  PutOnASleeper();
  const LedgerService::Contents backup = sim->ledger().contents();
  if (GetParam() == 2) sim->ReplaceLedger({}), sim->RunFor(20s);
  ASSERT_TRUE(Remove("k").ok());
  sim->ledger().Close();
  sim->RunFor(3s);
  for (Program& node : sim->nodes()) {
    if (&node != sleeper) Restart(node);
  }
  sim->ReplaceLedger(backup);
  if (GetParam() > 2) RestartMetas(), sim->ledger().id = 2;
  sim->ledger().Reopen();
  sim->Resume(*sleeper);
  ExpectNotServed(version);
  ExpectStillRemoved();
}

// The lost history's epoch has a number that the restored log has long passed.
TEST_P(HeldReplicas, AForkIsNoticedAfterManyTakeovers) {
  Begin({.metas = 1, .shards = 1});
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  TakeOver(4);
  PutOnASleeper();
  LoseAllButTheSleeper(backup);
  ASSERT_TRUE(Remove("k").ok());
  TakeOver(30);
  if (GetParam() % 2 == 0) sim->ReplaceLedger({}), sim->RunFor(20s);
  sim->Resume(*sleeper);
  ExpectHeld(version);
  ExpectStillRemoved();
}

// The later seeds have more than the log remembers.
TEST_P(HeldReplicas, WithASoundLedgerNoNumberOfTakeoversHoldsAnything) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  TakeOver(GetParam() > 2 ? 280 : 30);
  sim->Resume(*sleeper);
  Until([&] { return Served(version); });
  EXPECT_EQ(Total(&meta::Stats::log_repairs), 0U);
}

// A known issue. To the pool this looks like the story before it.
TEST_P(HeldReplicas, AForkIsStillMissedOnceTheHistoryHasOverflowed) {
  Begin({.metas = 1, .shards = 1});
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  TakeOver(4);
  PutOnASleeper();
  LoseAllButTheSleeper(backup);
  ASSERT_TRUE(Remove("k").ok());
  TakeOver(280);
  sim->Resume(*sleeper);
  EXPECT_TRUE(sim->RunUntil([&] { return Served(version); }));
  sim.reset();
}

// A known issue. The others' marks agree, just as if nothing had happened while they were away.
TEST_P(HeldReplicas, AWipeStillUndoesARemoveThatOnlyANewcomerWitnessed) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  for (Program& node : sim->nodes()) {
    if (!node.paused()) sim->Pause(node);
  }
  sim->RunFor(5s);
  Program& newcomer = sim->AddNode();
  ASSERT_TRUE(Remove("k").ok());
  sim->Kill(sim->metas()[0]), sim->Kill(newcomer);
  sim->ReplaceLedger({});
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->Start(sim->metas()[0]);
  EXPECT_TRUE(sim->RunUntil([&] { return Served(version); }));
  sim.reset();
}

TEST_P(HeldReplicas, KeptMemoryWithAHoldHasAFormatThatOlderReleasesRefuse) {
  BeginWithAHolder();
  for (Program* node : {sleeper, &NodeOtherThan(*sleeper)}) {
    char format = 0;
    sim->StopToRestart(*node, [&](node::KeptMemory& memory) {
      EXPECT_EQ(pread(memory.front().number(), &format, 1, 8), 1);
    });
    Until([&] { return node->paused(); });
    EXPECT_EQ(format, node == sleeper ? 2 : 1);
  }
}

TEST_P(HeldReplicas, ADrainOfAHolderSaysWhatIsInItsWay) {
  BeginWithAHolder();
  const Status refused = Drain();
  EXPECT_EQ(refused.code(), Code::kUnavailable);
  EXPECT_NE(refused.message().find("rangewell forget witnesses"), std::string::npos);
  EXPECT_TRUE(sim->Forget("witnesses").ok());
  Until([&] { return !sleeper->InDoubt(); });
  EXPECT_CODE(Remove("k"), kOk);  // They have a replica for every node, so they could not be moved.
  EXPECT_CODE(Remove("other"), kOk);
  EXPECT_TRUE(Drain().ok());
}

}  // namespace
}  // namespace rangewell::sim
