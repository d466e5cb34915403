// Replicas that nothing proves are neither served nor dropped, until an operator says which.
#include "stories/ledger/lost_ledger.h"
#include "wire/absent_nodes.h"
#include "wire/figures.h"

namespace rangewell::sim {
namespace {

// The pools have one shard.
class Unproved : public LostLedger {
 protected:
  // Puts "k" and "other" on every node, and then makes one of them absent.
  void PutOnASleeper() {
    Put("k", /*replicas=*/4), Put("other", /*replicas=*/4);
    version = Latest("k").version, other = Latest("other").version;
    sleeper = &sim->nodes()[GetParam() % 4];
    MakeAbsent(*sleeper);
  }

  // The ledger goes back in place, and nobody is left who could tell.
  void LoseAllButTheSleeper(const LedgerService::Contents& ledger) {
    sim->Kill(sim->metas()[0]);
    for (Program& node : sim->nodes()) {
      if (&node != sleeper) Restart(node);
    }
    sim->ReplaceLedger(ledger);
    sim->Start(sim->metas()[0]);
    sim->RunFor(40s);
  }

  void BeginWithAHolder(PoolShape shape = {}) {
    shape.metas = 1, shape.shards = 1;
    Begin(shape);
    PutOnASleeper();
    sim->ReplaceLedger({});
    for (Program& node : sim->nodes()) {
      if (&node != sleeper) Restart(node);
    }
    Recover();
    sim->RunFor(40s);
    sim->Resume(*sleeper);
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
    Recover();
    EXPECT_CODE(Remove("k"), kOk);
    Heal();
    Until([&] { return sim->on_call().IsNeeded(); });
    sim->RunFor(2s);
    RecoverAndKeep();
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
    EXPECT_TRUE(StatusNamesTheCommand());
    RecoverAndDrop();
    EXPECT_CODE(Read("k", 0, 30s), kMiss);
  }
  bool StatusNamesTheCommand() {
    PoolStatus status;
    wire::TakeFigures(sim->metas()[0].meta->Describe(), status);
    status.advice.push_back(sim->metas()[0].meta->Describe().halted());
    return std::ranges::any_of(status.advice, [](const std::string& advice) {
      return advice.find("rangewell recover") != std::string::npos;
    });
  }

  Program* sleeper = nullptr;
  Version version, other;
};

INSTANTIATE_TEST_SUITE_P(, Unproved, testing::Range(1, 5), testing::PrintToStringParamName());

// The pool awaits no node, and the one that is kept has yet to hear of the order.
TEST_P(Unproved, ARemoveJustAfterAnOrderToKeepThemIsNotUndone) {
  BeginWithAHolder();
  ASSERT_TRUE(sim->Forget(std::string(wire::kAbsentNodes)).ok());
  sim->RunFor(30s);
  Slow(sim->metas()[0].id(), sleeper->id(), 300ms);
  ASSERT_TRUE(sim->Recover(meta::RecoveryOptions::kKeep).ok());
  sim->Pause(*sleeper);
  ASSERT_TRUE(sleeper->StaysOut());
  EXPECT_CODE(Remove("k"), kOk);
  Heal();
  sim->Resume(*sleeper);
  Until([&] { return Served(other); });
  EXPECT_FALSE(Has(version));
}

TEST_P(Unproved, AreMissesWhileTheirNodeRestartsAndStayOutAfterwards) {
  BeginWithAHolder();
  sim->StopToRestart(*sleeper);
  sim->RunFor(1s);
  EXPECT_CODE(Read("k"), kMiss);
  sim->Resume(*sleeper);
  ExpectHeld(version);
}

TEST_P(Unproved, ANodeWhoseRollNeverArrivesIsWaitedForOnlyOnce) {
  Begin({.shards = 256});
  Put("k", /*replicas=*/3);
  sim->RunFor(5s);
  for (const Program& meta : sim->metas()) sim->network().narrow.emplace(sim->nodes()[0].id(), meta.id());
  sim->ReplaceLedger({});
  sim->RunFor(3s);
  const Instant began = sim->now();
  const Result<meta::RecoveryPlan> plan = sim->Recover();
  ASSERT_TRUE(plan.ok() && plan->step == meta::RecoveryPlan::kReady);
  EXPECT_LT(sim->now() - began, 2 * 3s);  // One wait is 3 s.
  sim->network().narrow.clear();
  Attend();
}

TEST_P(Unproved, AWipeUndoesNoRemoveWhoseWitnessesHaveRestarted) {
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
  if (GetParam() % 2 == 0) Recover(), sim->RunFor(20s);
  sim->Resume(*sleeper);
  ExpectHeld(version);
  ExpectStillRemoved();
}

TEST_P(Unproved, NorDoesARestoreUndoOneThatIsMadeAfterIt) {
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

TEST_P(Unproved, NorIfEveryNodeOfTheLostHistoryReturns) {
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

TEST_P(Unproved, TheyAreProvedWhenTheLastWitnessIsBack) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  Program& witness = NodeOtherThan(*sleeper);
  sim->Kill(sim->metas()[0]);
  sim->Pause(witness), sim->Resume(*sleeper);
  sim->ReplaceLedger({});
  sim->RunFor(15s);
  sim->Start(sim->metas()[0]);
  ExpectHeld(version);
  ExpectAnOrderIsNeeded();
  if (GetParam() % 2 == 0) RestartMetas();
  sim->Resume(witness);
  sim->RunFor(5s);
  Recover();
  EXPECT_CODE(Remove("k"), kOk);
  ExpectNotServed(version);
  EXPECT_TRUE(Served(other));
  EXPECT_CODE(Read("other"), kOk);
  EXPECT_FALSE(StatusNamesTheCommand());
}

// With even seeds the log has ceased to leave it tombstones, and an order to keep still destroys nothing.
TEST_P(Unproved, AnOperatorCanHaveThemServedButForThoseReplacedMeanwhile) {
  BeginWithAHolder();
  EXPECT_TRUE(Put("k", /*replicas=*/3).yes);
  if (GetParam() % 2 == 0) {
    EXPECT_TRUE(sim->Forget("absent").ok());
  }
  ExpectHeld(other);
  RecoverAndKeep();
  ExpectNotServed(version);
  EXPECT_CODE(Read("other"), kOk);
}

TEST_P(Unproved, TheyStayOutThroughARestartThatKeepsMemory) {
  BeginWithAHolder({.drives = GetParam() % 2});
  sim->StopToRestart(*sleeper);
  sim->RunFor(2s);
  sim->Resume(*sleeper);
  ExpectHeld(version);
  RecoverAndKeep();
  Until([&] { return Served(version); });
}

TEST_P(Unproved, ANodeWhoseLeaseRunsIsProvedThoughAWitnessDiesWithTheLedger) {
  Begin({.metas = 1, .shards = 1});
  Put("k", /*replicas=*/4);
  sim->RunFor(12s);
  sim->Kill(sim->nodes()[GetParam() % 4]);
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(30s);
  EXPECT_FALSE(StatusNamesTheCommand());
  RestartMetas(15s);
  sim->RunFor(30s);
  EXPECT_FALSE(StatusNamesTheCommand());
  EXPECT_CODE(Read("k"), kOk);
}

// It alone has the last entry. With the later seeds the pool is first recovered for an empty node.
TEST_P(Unproved, AWitnessThatComesAfterTheRecoveryMakesNoFork) {
  Begin({.metas = 1, .shards = 1});
  Put("k", /*replicas=*/4), Put("other", /*replicas=*/4);
  Program& late = sim->nodes()[0];
  for (Program& node : sim->nodes()) {
    if (&node != &late) sim->Pause(node);
  }
  sim->RunFor(20s);
  sim->Pause(late);
  if (GetParam() <= 2) sim->Kill(sim->metas()[0]);
  sim->ReplaceLedger({});
  Attend();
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

TEST_P(Unproved, ForgettingTheAbsentAsTheyAreReleasedDropsNone) {
  BeginWithAHolder();
  Slow(sleeper->id(), sim->metas()[0].id(), 100ms);
  RecoverAndKeep();
  for (int i = 0; i < 200 && !Served(other); ++i, sim->RunFor(20ms)) EXPECT_TRUE(sim->Forget("absent").ok());
  Until([&] { return Served(other); });
}

TEST_P(Unproved, ThoseThatHaveBeenRebuiltCostNoObjectItsPlaceInAQuota) {
  Begin({.metas = 1, .shards = 1});
  for (int i = 0; i < 8; ++i) Put(std::to_string(i));
  sleeper = Holders("0")[0];
  MakeAbsent(*sleeper);
  Program& witness = sim->AddNode();
  sim->RunFor(20s);
  sim->Kill(witness);
  sim->ReplaceLedger({});
  RestartMetas();
  RecoverAndKeep();
  sim->RunFor(30s);
  bool set = false;
  Client(0).client->SetQuotaAsync(kNamespace, 16 * kSize + kSize / 2, 30s,
                                  [&](const Status& end) { set = end.ok(); });
  Until([&] { return set; });
  sim->Resume(*sleeper);
  sim->RunFor(15s);
  EXPECT_TRUE(sleeper->StaysOut());
  for (const Program& node : sim->nodes()) EXPECT_EQ(node.node ? node.node->stats().evictions : 0, 0U);
}

TEST_P(Unproved, ARemoveWaitsForANodeToWitnessIt) {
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
  Attend();
  ExpectNotServed(version);
}

// They return too soon for a new view, whose entry they would witness.
TEST_P(Unproved, ButOnlyUntilItsWitnessesAreBackFromABlink) {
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

// The stale node was its last view's only member.
TEST_P(Unproved, ANodeThatWasAloneInItsViewIsNotProvedWhileTheWitnessIsSilent) {
  Begin({.nodes = 2, .metas = 1, .shards = 1});
  Put("k");
  version = Latest("k").version;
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
  // Only the operator can know that the witness has served since, and does not confirm that none has.
  const Result<meta::RecoveryPlan> plan =
      sim->Recover(meta::RecoveryOptions::kAsk, {}, /*operators_word=*/false);
  ASSERT_TRUE(plan.ok());
  EXPECT_EQ(plan->step, meta::RecoveryPlan::kNeedsOrder);
  sim->Resume(witness);
  sim->RunFor(2s);
  Attend();
  ExpectNotServed(version);
}

// No node that answers the roll call knows the old epochs, and the servers that do are gone by then.
TEST_P(Unproved, ARemoveAfterAWipeHoldsThoughOnlyServersThatHaveRestartedKnewTheLostEpochs) {
  Begin({.nodes = 2, .shards = 1});
  EXPECT_FALSE(RemoveAfterAWipeIsUndone(/*servers_know_epochs=*/true));
}

TEST_P(Unproved, ARemoveAfterAWipeHoldsThoughNobodyKnewTheLostEpochs) {
  Begin({.nodes = 2, .shards = 1});
  EXPECT_FALSE(RemoveAfterAWipeIsUndone(/*servers_know_epochs=*/false));
}

TEST_P(Unproved, OrThoughTheOnlyServerThatKnewThemWasPaused) {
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
  Recover();
  EXPECT_CODE(Remove("k"), kOk);
  Heal(), sim->RunFor(20s);
  EXPECT_TRUE(StaysOutWith(away, version));
  RecoverAndKeep();
  sim->RunFor(20s);
  EXPECT_FALSE(away.Holds(version));
}

// With the later seeds no server sees it happen, but the copy is in another etcd cluster.
TEST_P(Unproved, ARestoreThatIsNoticedUndoesNoRemoveWhoseWitnessesHaveRestarted) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  const LedgerService::Contents backup = sim->ledger().contents();
  if (GetParam() == 2) sim->ReplaceLedger({}), Recover(), sim->RunFor(20s);
  ASSERT_TRUE(Remove("k").ok());
  sim->ledger().Close();
  sim->RunFor(3s);
  for (Program& node : sim->nodes()) {
    if (&node != sleeper) Restart(node);
  }
  sim->ReplaceLedger(backup);
  if (GetParam() > 2) RestartMetas(), ++sim->ledger().id;
  sim->ledger().Reopen();
  sim->Resume(*sleeper);
  ExpectNotServed(version);
  ExpectStillRemoved();
}

// The lost history's epoch has a number that the restored log has long passed.
TEST_P(Unproved, AForkIsNoticedAfterManyTakeovers) {
  Begin({.metas = 1, .shards = 1});
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  TakeOver(4);
  PutOnASleeper();
  LoseAllButTheSleeper(backup);
  ASSERT_TRUE(Remove("k").ok());
  TakeOver(GetParam() == 3 ? 280 : 30);
  if (GetParam() % 2 == 0) sim->ReplaceLedger({}), Recover(), sim->RunFor(20s);
  sim->Resume(*sleeper);
  ExpectHeld(version);
  ExpectStillRemoved();
}

// The pool has served an object that was removed, and nothing could show that until a witness returned.
TEST_P(Unproved, APoolThatFindsItsHistoryForkedStopsServing) {
  Begin({.metas = 1 + GetParam() % 2, .shards = 1});
  PutOnASleeper();
  const LedgerService::Contents backup = sim->ledger().contents();
  ASSERT_TRUE(Remove("k").yes);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  for (Program& node : sim->nodes()) sim->Pause(node);
  sim->ReplaceLedger(backup);
  for (Program& meta : sim->metas()) sim->Start(meta);
  sim->Resume(*sleeper);
  sim->scheduler().RunUntil([&] { return Served(version); }, 30s);
  ASSERT_TRUE(Served(version));
  sim->Resume(sim->nodes()[(GetParam() + 1) % 4]);
  sim->scheduler().RunUntil([&] { return !Served(version); }, kLeaseWait + 5s);
  EXPECT_TRUE(Halted());
  sim->scheduler().RunUntil([&] { return Served(version); }, 1min);
  EXPECT_FALSE(Served(version));
  sim.reset();  // The checks object to the time before the witness returned.
}

// The later seeds have more than a shard's log remembers.
TEST_P(Unproved, WithASoundLedgerAThousandTakeoversKeepNothingOut) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  TakeOver(GetParam() == 4 ? 1000 : GetParam() > 2 ? 280 : 30);
  sim->Resume(*sleeper);
  Until([&] { return Served(version); });
  EXPECT_FALSE(sim->on_call().IsNeeded());
}

// On odd seeds the ledger has gone back in place, while every witness was gone. To the pool both look alike.
TEST_P(Unproved, AHistoryThatTheLogHasForgottenProvesNothing) {
  const bool forks = GetParam() % 2 == 1;
  Begin({.metas = 1, .shards = 1});
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  TakeOver(4);
  PutOnASleeper();
  if (forks) {
    LoseAllButTheSleeper(backup);
    ASSERT_TRUE(Remove("k").ok());
  }
  TakeOver(1040);
  sleeper->supplanted = true;
  sim->Resume(*sleeper);
  ExpectHeld(version);
  EXPECT_FALSE(Halted());
  if (forks) return ExpectStillRemoved();
  KNOWN_ISSUE(Served(version));  // It has missed nothing, and yet needs an order.
  RecoverAndKeep();
  Until([&] { return Served(version); });
}

// The others' marks agree, just as if nothing had happened while they were away. Only the operator knows.
TEST_P(Unproved, AFullRollProvesNothingWithoutTheOperatorsWord) {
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
  const Result<meta::RecoveryPlan> plan =
      sim->Recover(meta::RecoveryOptions::kAsk, {}, /*operators_word=*/false);
  ASSERT_TRUE(plan.ok());
  EXPECT_EQ(plan->unproved.size(), 4U);
  ExpectHeld(version);
  sim->Start(newcomer);  // Its new run has no marks, so the roll is not full whatever the operator says.
  sim->RunFor(2s);
  EXPECT_EQ(ExpectAnOrderIsNeeded().unproved.size(), 4U);
  ExpectStillRemoved();
}

// It was up for a moment, and stored and served nothing. The others' marks are as if it had never come.
TEST_P(Unproved, AServerThatKnowsOfAWitnessThatNeverServedOverrulesTheOperator) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  for (Program& node : sim->nodes()) {
    if (!node.paused()) sim->Pause(node);
  }
  sim->RunFor(5s);
  Program& newcomer = sim->AddNode();
  ASSERT_TRUE(Remove("k").ok());
  sim->Kill(newcomer);
  sim->ReplaceLedger({});
  for (Program& node : sim->nodes()) sim->Resume(node);
  Until([&] { return Halted(); });
  sim->RunFor(5s);

  const meta::RecoveryPlan shown = ExpectAnOrderIsNeeded();
  EXPECT_EQ(shown.unproved.size(), 4U);
  EXPECT_TRUE(shown.text.find(newcomer.address) != std::string::npos) << shown.text;

  const auto dropped = sim->Recover(meta::RecoveryOptions::kDrop);
  EXPECT_TRUE(dropped.ok() && dropped->unproved.size() == 4);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 0, 30s), kMiss);
}

TEST_P(Unproved, ADrainOfAHolderSaysWhatIsInItsWay) {
  BeginWithAHolder();
  const Status refused = Drain();
  EXPECT_EQ(refused.code(), Code::kUnavailable);
  EXPECT_NE(refused.message().find("rangewell recover"), std::string::npos);
  RecoverAndKeep();
  Until([&] { return Served(other); });
  EXPECT_CODE(Remove("k"), kOk);  // They have a replica for every node, so they could not be moved.
  EXPECT_CODE(Remove("other"), kOk);
  EXPECT_TRUE(Drain().ok());
}

}  // namespace
}  // namespace rangewell::sim
