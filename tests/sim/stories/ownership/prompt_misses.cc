// After everything has crashed, what is lost becomes a miss as soon as its holders have been silent for a
// lease.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using PromptMisses = Story;

INSTANTIATE_TEST_SUITE_P(, PromptMisses, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(PromptMisses, TheTimeInWhichNoNodeRanCountsOnceTheHoldersHaveSuccessors) {
  Begin();
  Put("k");
  for (Program& node : sim->nodes()) sim->Kill(node);
  sim->RunFor(16s);
  for (Program& node : sim->nodes()) sim->Start(node);
  sim->RunFor(3s);
  EXPECT_CODE(sim->Await(sim->Stat(1, "k")), kMiss);
}

TEST_P(PromptMisses, SoDoesTheTimeInWhichNewServersGatherTheirNodes) {
  Begin();
  Put("k");
  sim->RunFor(5s);
  for (Program& node : sim->nodes()) sim->Kill(node);
  RestartMetas();
  for (Program& node : sim->nodes()) sim->Start(node);
  sim->RunFor(kTakeoverWait + kLeaseWait + 800ms);
  EXPECT_CODE(sim->Await(sim->Stat(1, "k", 100ms)), kMiss);
}

}  // namespace
}  // namespace rangewell::sim
