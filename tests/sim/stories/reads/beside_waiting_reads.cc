// Reads that wait for a dead owner count as a queue, though they hold up no other read.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, ACachedReadIsNotBusyBesideManyThatWaitForADeadOwner) {
  Begin();
  Put("k");
  EXPECT_CODE(Read("k", 1), kOk);
  sim->Kill(Owner("missing"), /*lose_power=*/true);
  for (const Duration wait : {1100ms, 300ms}) {
    for (int i = 0; i < 60; ++i) sim->Read(1, {{"missing", {{0, 100'000}}}});
    sim->RunFor(wait);
  }
  EXPECT_CODE(Read("k", 1), kOk);
}

// Here the owner's port refuses, or else its successor puts the lookups off.
TEST_P(Story, NorIsItAtAnyMomentOfATakeover) {
  Begin();
  Put("k");
  EXPECT_CODE(Read("k", 1), kOk);
  sim->Kill(Owner("missing"), /*lose_power=*/GetParam() % 2 == 0);
  const Duration timeout = GetParam() <= 4 ? 1s : 200ms;
  for (int step = 0; step < 50; ++step) {
    for (int i = 0; i < 10; ++i) sim->Read(1, {{"missing", {{0, 100'000}}}}, timeout);
    sim->RunFor(100ms);
    EXPECT_CODE(Read("k", 1, timeout), kOk);
  }
}

}  // namespace rangewell::sim
