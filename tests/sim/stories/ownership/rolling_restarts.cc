// Meta servers that restart in turn prolong no wait.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using RollingRestarts = Story;

INSTANTIATE_TEST_SUITE_P(, RollingRestarts, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(RollingRestarts, ARemoveWaitsOnlyForTheLeaseOfAHolderThatHasDied) {
  Begin({.metas = 5});
  Put("k");
  sim->RunFor(15s);
  sim->Kill(*Holders("k").at(0));
  const Call& remove = sim->Remove(0, "k", 15s);
  for (size_t turn = 0; turn < sim->metas().size(); ++turn) {
    Program& meta = sim->metas()[(turn + GetParam()) % sim->metas().size()];
    sim->RunFor(5s);
    sim->Leave(meta);
    Until([&] { return !meta.running(); });
    sim->Start(meta);
  }
  EXPECT_CODE(sim->Await(remove), kOk);
}

}  // namespace
}  // namespace rangewell::sim
