// Known issues that lose objects, or shut them out.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class KnownLoss : public Story {};

INSTANTIATE_TEST_SUITE_P(, KnownLoss, testing::Range(1, 3), testing::PrintToStringParamName());

TEST_P(KnownLoss, ARestartWithLessMemoryStillEvictsLastCopiesBesideAnEmptyNode) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = 8 * kMiB});
  for (int i = 0; i < 30; ++i) ASSERT_TRUE(Put(std::to_string(i)).yes);
  sim->AddNode();
  sim->AwaitServing();
  Program& node = sim->nodes()[0];
  node.memory = 4 * kMiB;
  sim->StopToRestart(node);
  Until([&] { return node.paused(); });
  sim->Resume(node);
  sim->RunFor(30s);
  int read = 0;
  for (int i = 0; i < 30; ++i) read += Read(std::to_string(i)).ok();
  KNOWN_ISSUE(read == 30);
  EXPECT_GT(read, 0);
}

// The ledger's volume is mounted only after `init` has run again, and the servers have started.
TEST_P(KnownLoss, ALedgerThatComesLateIsStillMarkedAsHaltedAfterARerunOfInit) {
  Begin();
  ASSERT_TRUE(Put("k").yes);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->RunFor(1s);
  LedgerService::Contents volume = sim->ledger().contents();
  sim->ReplaceLedger({});
  sim->Found(/*replace=*/false);
  sim->RunFor(1s);
  for (Program& meta : sim->metas()) sim->Start(meta);
  Until([&] { return sim->on_call().IsNeeded(); });
  sim->ReplaceLedger(std::move(volume));
  sim->RunFor(30s);
  RestartMetas();
  sim->RunFor(30s);
  KNOWN_ISSUE(!sim->on_call().IsNeeded());
}

}  // namespace
}  // namespace rangewell::sim
