// A repaired log vouches for no node that was away, until every node that could know better has been heard.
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
  for (int i = 0; i < 4; ++i) RestartMetas(), sim->AwaitServing();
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
  for (int i = 0; i < 4; ++i) RestartMetas(), sim->AwaitServing();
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

// A known issue.
TEST_P(HeldReplicas, AWipeStillUndoesARemoveThatNoNodeWitnessed) {
  Begin({.metas = 1, .shards = 1});
  PutOnASleeper();
  for (Program& node : sim->nodes()) {
    if (!node.paused()) sim->Pause(node);
  }
  ASSERT_TRUE(Remove("k").ok());
  sim->Kill(sim->metas()[0]);
  sim->ReplaceLedger({});
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->Start(sim->metas()[0]);
  EXPECT_TRUE(sim->RunUntil([&] { return Served(version); }));
  sim.reset();
}

}  // namespace
}  // namespace rangewell::sim
