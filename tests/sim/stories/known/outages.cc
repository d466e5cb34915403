// Known issues in which one fault costs more than it should.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class KnownOutage : public Story {};

INSTANTIATE_TEST_SUITE_P(, KnownOutage, testing::Range(1, 3), testing::PrintToStringParamName());

TEST_P(KnownOutage, ReadsStillStopIfOnlyExpelledServersAreLeftWithoutTheLedger) {
  Begin({.metas = 3});
  ASSERT_TRUE(Put("k").yes);
  for (const int meta : {0, 1}) Cut(sim->metas()[meta].id(), sim->ledger().place().id);
  Until([&] { return sim->Map().members_size() == 1; });
  sim->RunFor(5s);
  EXPECT_CODE(Read("k"), kOk);
  sim->Kill(sim->metas()[2]);
  sim->RunFor(15s);
  KNOWN_ISSUE(Read("k").ok());
}

TEST_P(KnownOutage, OneNodesBadLinksStillMoveEveryShardToOneServer) {
  Begin({.nodes = 8, .metas = 4, .shards = 16});
  for (const int meta : {1, 2, 3}) Cut(sim->nodes()[0], sim->metas()[meta]);
  sim->RunFor(1min);
  std::set<Program*> owners;
  for (int i = 0; i < 100; ++i) owners.insert(sim->OwnerOf(std::to_string(i)));
  KNOWN_ISSUE(owners.size() > 1);
}

TEST_P(KnownOutage, APutStillFailsWhileItsOwnerIsCutOffFromTheNodes) {
  Begin({.shards = 1});
  sim->RunFor(30s);
  for (const Program& node : sim->nodes()) Cut(node, Owner("k"));
  std::vector<const Call*> puts;
  for (int i = 0; i < 60; ++i, sim->RunFor(250ms)) puts.push_back(&sim->Put(0, std::to_string(i), 100, 30s));
  sim->AwaitCalls();
  KNOWN_ISSUE(std::ranges::all_of(puts, &Call::ok));
}

TEST_P(KnownOutage, OnlyCopiesAreStillUnavailableWhileTheirOwnerLosesTheirNodesLargePackets) {
  Begin({.nodes = 3, .shards = 8});
  for (int i = 0; i < 300; ++i) sim->Put(0, std::to_string(i), 10, 30s, /*replicas=*/1);
  sim->AwaitCalls();
  const Program& node = sim->nodes()[0];
  sim->network().narrow = {{node.id(), sim->metas()[0].id()}};
  RestartMetas();
  sim->RunFor(8s);
  std::vector<const Call*> stats(60);
  for (int i = 0; i < 60; ++i) stats[i] = &sim->Stat(1, std::to_string(i), 1s);
  sim->AwaitCalls();
  KNOWN_ISSUE(std::ranges::all_of(stats, &Call::ok));
  EXPECT_GT(std::ranges::count_if(stats, &Call::ok), 0);  // The other nodes' objects.
  sim->network().narrow = {};
}

TEST_P(KnownOutage, APutIsStillInvalidJustAfterARecoveryWhileNodesAreAway) {
  Begin({.nodes = 3});
  ASSERT_TRUE(Put("k", /*replicas=*/3).yes);
  sim->Pause(sim->nodes()[0]);
  sim->ReplaceLedger({});
  RestartMetas();
  RecoverAndKeep();
  sim->RunFor(20s);
  const Call& put = Put("new", /*replicas=*/3);
  KNOWN_ISSUE(put.status.code() == Code::kUnavailable);
  EXPECT_FALSE(put.ok());
}

}  // namespace
}  // namespace rangewell::sim
