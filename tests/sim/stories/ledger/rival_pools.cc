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
