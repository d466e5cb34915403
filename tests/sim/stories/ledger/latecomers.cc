// What a recovery costs a node that was away.
#include "stories/story.h"

namespace rangewell::sim {

// Even seeds have a takeover, which costs the node no proof.
TEST_P(Story, ANodeThatMissedNoLostChangeKeepsItsObjectsThroughATakeoverAndAWipe) {
  Begin({.shards = 1});
  Program& sleeper = PutOnAbsentNode("k");
  if (GetParam() % 2 == 0) RestartMetas();
  sim->RunFor(10s);
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(15s);
  ASSERT_TRUE(Put("other").yes);

  sim->Resume(sleeper);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_FALSE(sim->on_call().IsNeeded());
}

TEST_P(Story, ANodeThatMissedNoLostChangeKeepsItsObjectsThroughATakeoverAndARestore) {
  Begin({.shards = 1});
  ASSERT_TRUE(Put("first").yes);
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->AddNode();  // So that the sleeper's mark is of the backup's epoch, but later.
  sim->RunFor(8s);
  Program& sleeper = PutOnAbsentNode("k");
  if (GetParam() % 2 == 0) RestartMetas();
  sim->RunFor(10s);
  sim->ReplaceLedger(backup);
  Recover();
  sim->RunFor(20s);
  ASSERT_TRUE(Put("other").yes);

  sim->Resume(sleeper);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_FALSE(sim->on_call().IsNeeded());
}

TEST_P(Story, AShardThatANodeHadToDropIsRebuilt) {
  Begin({.nodes = 2, .shards = 1});
  Put("k");
  Put("removed");
  Program& sleeper = sim->nodes()[0];
  MakeAbsent(sleeper);
  ASSERT_TRUE(Remove("removed").yes);
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(15s);

  sim->Resume(sleeper);
  Until([&] { return sim->on_call().IsNeeded(); });
  sim->on_call().Attend(/*patient=*/false);
  Until([&] { return Holders("k").size() == 1; });
  if (GetParam() % 2 == 0) RestartMetas();
  sim->RunFor(20s);
  EXPECT_EQ(Holders("k").size(), 2);
}

}  // namespace rangewell::sim
