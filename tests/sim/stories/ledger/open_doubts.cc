// Known issues. Each story records today's wrong behaviour, and fails once that is mended. journal/doubt.md
// has the rules that would mend them.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class OpenDoubt : public Story {
 protected:
  // Gives the only holder of "k", paused and absent.
  Program& PutOnASleeper() {
    Put("k", /*replicas=*/1);
    version = Latest("k").version;
    Program& sleeper = *Holders("k")[0];
    MakeAbsent(sleeper);
    return sleeper;
  }

  void RestartAllBut(const Program& sleeper) {
    for (Program& node : sim->nodes()) {
      if (&node != &sleeper) Restart(node);
    }
  }

  void ExpectWronglyListed(Program& sleeper) {
    sim->Resume(sleeper);
    sim->RunFor(20s);
    EXPECT_TRUE(sleeper.Holds(version));
    EXPECT_EQ(sim->metas()[0].meta->Describe().objects(), 1U);
    sim->RestoreLedger({});  // Before the checks read the key.
  }

  Version version;
};

INSTANTIATE_TEST_SUITE_P(, OpenDoubt, testing::Range(1, 3), testing::PrintToStringParamName());

TEST_P(OpenDoubt, AWipeThatThePoolNoticesStillUndoesARemoveWhoseWitnessesHaveRestarted) {
  Begin({.metas = 1, .shards = 1});
  Program& sleeper = PutOnASleeper();
  ASSERT_TRUE(Remove("k").yes);
  sim->ledger().Close();
  sim->RunFor(3s);  // Until the owner can hand out no more marks.
  RestartAllBut(sleeper);
  sim->ReplaceLedger({});
  sim->ledger().Reopen();
  sim->RunFor(20s);
  ExpectWronglyListed(sleeper);
}

// These epochs have no date, which is as if the date were behind.
TEST_P(OpenDoubt, AWrongDateStillUndoesARemoveThatIsMadeAfterARestore) {
  Begin({.metas = 1, .shards = 1, .dated_epochs = false});
  sim->RunFor(2s);
  const LedgerService::Contents backup = sim->ledger().contents();
  for (int i = 0; i < 4; ++i) RestartMetas(), sim->AwaitServing();
  Program& sleeper = PutOnASleeper();
  sim->Kill(sim->metas()[0]);
  RestartAllBut(sleeper);
  sim->ReplaceLedger(backup);
  RestartMetas();
  ASSERT_TRUE(Remove("k").ok());
  ExpectWronglyListed(sleeper);
}

TEST_P(OpenDoubt, OneLostWriteStillCostsAnAbsentNodeTheWholeShard) {
  Begin({.metas = 1, .shards = 1});
  Put("removed", /*replicas=*/4);
  Program& sleeper = PutOnAbsentNode("k");
  version = Latest("k").version;
  const LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  sim->ReplaceLedger(before);
  RestartMetas();
  ExcuseDrop(sleeper, "k");
  sim->RunFor(10s);
  sim->Resume(sleeper);
  sim->RunFor(10s);
  EXPECT_FALSE(sleeper.Holds(version));
}

}  // namespace
}  // namespace rangewell::sim
