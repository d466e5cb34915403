// Reads that wait for a dead owner count as a queue, though they hold up no other read.
#include "stories/story.h"

namespace rangewell::sim {

// A known issue.
TEST_P(Story, ACachedReadIsStillBusyBesideManyThatWaitForADeadOwner) {
  Begin();
  Put("k");
  EXPECT_CODE(Read("k", 1), kOk);
  sim->Kill(Owner("missing"), /*lose_power=*/true);
  for (const Duration wait : {1100ms, 300ms}) {
    for (int i = 0; i < 60; ++i) sim->Read(1, {{"missing", {{0, 100'000}}}});
    sim->RunFor(wait);
  }
  EXPECT_CODE(Read("k", 1), kBusy);
}

}  // namespace rangewell::sim
