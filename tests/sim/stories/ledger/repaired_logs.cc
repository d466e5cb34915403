// What a repair of the log costs a node that was away.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, ANodeThatMissedNoLostChangeKeepsItsObjectsThroughATakeoverAndAWipe) {
  Begin({.shards = 1});
  Program& sleeper = PutOnAbsentNode("k");
  RestartMetas();
  sim->RunFor(10s);
  sim->ReplaceLedger({});
  sim->RunFor(15s);
  ASSERT_TRUE(Put("other").yes);

  const uint64_t repairs = Total(&meta::Stats::log_repairs);
  sim->Resume(sleeper);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_EQ(Total(&meta::Stats::log_repairs), repairs);
}

TEST_P(Story, ANodeThatMissedNoLostChangeKeepsItsObjectsThroughATakeoverAndARestore) {
  Begin({.shards = 1});
  ASSERT_TRUE(Put("first").yes);
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->AddNode();  // So that the sleeper's mark is of the backup's epoch, but later.
  sim->RunFor(8s);
  Program& sleeper = PutOnAbsentNode("k");
  RestartMetas();
  sim->RunFor(10s);
  sim->ReplaceLedger(backup);
  sim->RunFor(20s);
  ASSERT_TRUE(Put("other").yes);

  const uint64_t repairs = Total(&meta::Stats::log_repairs);
  sim->Resume(sleeper);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_EQ(Total(&meta::Stats::log_repairs), repairs);
}

TEST_P(Story, AShardThatANodeHadToDropIsRebuilt) {
  Begin({.nodes = 2, .shards = 1});
  Put("k");
  Put("removed");
  Program& sleeper = sim->nodes()[0];
  MakeAbsent(sleeper);
  ASSERT_TRUE(Remove("removed").yes);
  RestartMetas();  // So that each of these logs a tombstone. They are more than a witness keeps.
  for (int i = 0; i < 64; ++i) EXPECT_CODE(Remove(std::to_string(i)), kOk);
  sim->ReplaceLedger({});
  sim->RunFor(15s);

  ExcuseDrop(sleeper, "k");
  sim->Resume(sleeper);
  Until([&] { return Holders("k").size() == 1; });
  if (GetParam() % 2 == 0) RestartMetas();
  sim->RunFor(20s);
  EXPECT_EQ(Holders("k").size(), 2);
}

}  // namespace rangewell::sim
