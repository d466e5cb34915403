// The ledger has one pool, and nodes have another. Where a running process knows which is later, that serves.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using RivalPools = Story;

INSTANTIATE_TEST_SUITE_P(, RivalPools, testing::Range(1, 5), testing::PrintToStringParamName());

// With even seeds the server that saw the new pool begin is gone afterwards.
TEST_P(RivalPools, ALateHolderDoesNotStopTheNewPoolThoughItHasHalfOfTheNodes) {
  Begin({.nodes = 2, .metas = 1, .replicas = 1, .shards = 1});
  Put("k", /*replicas=*/2);
  Program& holder = sim->nodes()[0];
  sim->Pause(holder);
  sim->ReplaceLedger({});
  RestartMetas(), Restart(sim->nodes()[1]);
  ASSERT_TRUE(Put("new").yes);
  sim->Resume(holder);
  sim->RunFor(20s);
  if (GetParam() % 2 == 0) RestartMetas(), sim->RunFor(20s);
  EXPECT_CODE(Read("new", 1, 10s), kOk);
  EXPECT_TRUE(holder.Holds(Latest("k").version));
  Restart(holder);
}

// One server dies with the pool that it had begun in the empty ledger, which never served.
TEST_P(RivalPools, ABackupFromJustAfterAWipeIsAsGoodAsAnotherWipe) {
  Begin({.shards = 1});
  Put("k");
  const uint64_t pool = sim->Map().pool_id();
  sim->ReplaceLedger({});
  RestartMetas();
  sim->RunFor(3s);
  ASSERT_NE(sim->Map().pool_id(), pool);
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->Kill(sim->metas()[1]);
  sim->RunFor(30s);
  ASSERT_EQ(sim->Map().pool_id(), pool);
  sim->ReplaceLedger(backup);
  sim->RunFor(30s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// The nodes heard the pool in the backup before they had any, and one of its servers never came back.
TEST_P(RivalPools, SoIsOneOfAPoolThatNodesHeardBeforeTheyJoinedTheirs) {
  Begin({.shards = 1});
  const uint64_t pool = sim->Map().pool_id();
  sim->ReplaceLedger({});
  RestartMetas();
  for (int i = 1; i < 4; ++i) Restart(sim->nodes()[i]);
  sim->RunFor(3s);
  ASSERT_NE(sim->Map().pool_id(), pool);
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->Kill(sim->metas()[1]);
  sim->RunFor(30s);
  ASSERT_EQ(sim->Map().pool_id(), pool);
  ASSERT_TRUE(Put("k").yes);
  sim->Kill(sim->nodes()[0]);
  sim->RunFor(20s);
  sim->ReplaceLedger(backup);
  sim->RunFor(30s);
  EXPECT_EQ(sim->Map().pool_id(), pool);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// It was replaced in its turn, before it had served, and one of its servers never came back.
TEST_P(RivalPools, ARestartingNodeKeepsItsObjectsThoughAPoolThatNeverServedIsRestored) {
  Begin({.shards = 1});
  LedgerService::Contents backup;
  for (const bool first : {true, false}) {
    sim->truth().PoolReplaced();
    sim->Found(meta::Ground::kReplace, [] {});
    sim->RunFor(first ? 5s : 30s);
    if (first) backup = sim->ledger().contents(), sim->Kill(sim->metas()[1]);
  }
  ASSERT_TRUE(Put("k", /*replicas=*/1).yes);
  const LedgerService::Contents latest = sim->ledger().contents();
  sim->ReplaceLedger(backup);
  sim->RunFor(5s);
  Program& holder = *Holders("k")[0];
  sim->StopToRestart(holder);
  Until([&] { return holder.paused(); });
  sim->Resume(holder);
  sim->RunFor(70s);
  sim->ReplaceLedger(latest);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// For a moment the two servers look as if they had copies of one ledger.
TEST_P(RivalPools, NodesDoNotWaitForAServerThatDiedBeforeItNoticedAWipe) {
  Begin();
  Put("k");
  sim->RunFor(GetParam() * 250ms);
  Cut(sim->metas()[0].id(), sim->ledger().place().id);
  sim->ReplaceLedger({});
  sim->RunFor(2s);
  sim->Kill(sim->metas()[0], /*lose_power=*/true);
  sim->RunFor(15s);
  EXPECT_CODE(Read("k", 1, 5s), kOk);
}

// A known issue. To the nodes, this looks like a server that has been given a wrong ledger.
TEST_P(RivalPools, ABackupOfAnEarlierPoolThatHadBeenWipedStillKeepsThePoolDown) {
  Begin({.shards = 1});
  sim->ReplaceLedger({});
  sim->RunFor(20s);
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->ReplaceLedger({});
  RestartMetas();
  for (Program& node : sim->nodes()) Restart(node);
  ASSERT_TRUE(Put("k").yes);
  sim->ReplaceLedger(backup);
  sim->RunFor(60s);
  EXPECT_FALSE(sim->Await(sim->Put(0, "new", kSize, 5s)).ok());
  for (Program& node : sim->nodes()) Restart(node);
}

// No node remembers the earlier pool.
TEST_P(RivalPools, AServerThatSawAPoolReplacedFoundsTheLaterOneAgainOverItsBackup) {
  Begin({.shards = 1});
  const uint64_t earlier = sim->Map().pool_id();
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->truth().PoolReplaced();
  sim->Found(meta::Ground::kReplace, [] {});
  Until([&] { return sim->Map().pool_id() != earlier; });
  sim->RunFor(30s);
  for (Program& node : sim->nodes()) Restart(node);
  ASSERT_TRUE(Put("k").yes);
  sim->ReplaceLedger(backup);
  sim->RunFor(30s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

}  // namespace
}  // namespace rangewell::sim
