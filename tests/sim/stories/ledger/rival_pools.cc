// The ledger has one generation of the pool, and nodes have another.
#include "stories/ledger/lost_ledger.h"

namespace rangewell::sim {
namespace {

using RivalPools = LostLedger;

INSTANTIATE_TEST_SUITE_P(, RivalPools, testing::Range(1, 5), testing::PrintToStringParamName());

// With even seeds the server that saw the new pool begin is gone afterwards.
TEST_P(RivalPools, ALateHolderDoesNotStopTheNewPoolThoughItHasHalfOfTheNodes) {
  Begin({.nodes = 2, .metas = 1, .replicas = 1, .shards = 1});
  Put("k", /*replicas=*/2);
  Program& holder = sim->nodes()[0];
  sim->Pause(holder);
  sim->ReplaceLedger({});
  RestartMetas(), Restart(sim->nodes()[1]);
  Recover();
  ASSERT_TRUE(Put("new").yes);
  sim->Resume(holder);
  Attend();
  sim->RunFor(20s);
  if (GetParam() % 2 == 0) RestartMetas(), sim->RunFor(20s);
  EXPECT_CODE(Read("new", 1, 10s), kOk);
  EXPECT_TRUE(holder.Holds(Latest("k").version));
  Restart(holder);
}

// One server dies in the generation that is later restored.
TEST_P(RivalPools, ABackupFromJustAfterAWipeIsAsGoodAsAnotherWipe) {
  Begin({.shards = 1});
  Put("k");
  const uint64_t pool = sim->Map().pool_id();
  sim->ReplaceLedger({});
  RestartMetas();
  sim->RunFor(3s);
  Recover();
  Attend();
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->Kill(sim->metas()[1]);
  sim->RunFor(30s);
  ASSERT_EQ(sim->Map().pool_id(), pool);
  sim->ReplaceLedger(backup);
  sim->RunFor(30s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

// Most nodes are new to the generation in the backup, and one of its servers never comes back.
TEST_P(RivalPools, SoIsOneFromBeforeMostNodesJoined) {
  Begin({.shards = 1});
  const uint64_t pool = sim->Map().pool_id();
  sim->ReplaceLedger({});
  RestartMetas();
  for (int i = 1; i < 4; ++i) Restart(sim->nodes()[i]);
  sim->RunFor(3s);
  Recover();
  Attend();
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
    sim->truth().PoolReplaced(sim->Map().generation().number());
    sim->Found(/*replace=*/true);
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
  Recover();
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(RivalPools, NodesDoNotWaitForAServerThatDiedBeforeItNoticedAWipe) {
  Begin();
  sim->on_call().Attend(/*patient=*/false);
  Put("k");
  sim->RunFor(GetParam() * 250ms);
  Cut(sim->metas()[0].id(), sim->ledger().place().id);
  sim->ReplaceLedger({});
  sim->RunFor(2s);
  sim->Kill(sim->metas()[0], /*lose_power=*/true);
  sim->RunFor(15s);
  EXPECT_CODE(Read("k", 1, 5s), kOk);
}

TEST_P(RivalPools, ABackupOfAGenerationThatNobodyRemembersHaltsThePoolUntilItIsRecovered) {
  Begin({.shards = 1});
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(20s);
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->ReplaceLedger({});
  RestartMetas();
  for (Program& node : sim->nodes()) Restart(node);
  Recover();
  ASSERT_TRUE(Put("k").yes);
  sim->ReplaceLedger(backup);
  sim->RunFor(60s);
  EXPECT_FALSE(sim->Await(sim->Put(0, "new", kSize, 5s)).ok());
  Attend();
  EXPECT_CODE(Read("k", 1, 30s), kOk);
}

// No node remembers the earlier pool.
TEST_P(RivalPools, ABackupFromBeforeAReplacementCostsNothing) {
  Begin({.shards = 1});
  const uint64_t earlier = sim->Map().generation().id();
  const LedgerService::Contents backup = sim->ledger().contents();
  sim->truth().PoolReplaced(sim->Map().generation().number());
  sim->Found(/*replace=*/true);
  Until([&] { return sim->Map().generation().id() != earlier; });
  sim->RunFor(30s);
  for (Program& node : sim->nodes()) Restart(node);
  ASSERT_TRUE(Put("k").yes);
  sim->ReplaceLedger(backup);
  Recover();
  sim->RunFor(30s);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

}  // namespace
}  // namespace rangewell::sim
