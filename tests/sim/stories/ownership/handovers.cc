// A meta server that is stopped cleanly, or that joins, moves shards without stalling their puts.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

// A handover takes about ten calls to the ledger. Waiting for a renewal or a timeout would take longer than
// this.
constexpr Duration kPause = 120ms;

// Puts a new key every 2 ms for `span`, and returns the longest wait.
Duration LongestPutDuring(Simulation& sim, Duration span, const std::function<void()>& event) {
  std::vector<const Call*> puts;
  for (Duration passed = 0s; passed < span; passed += 2ms, sim.RunFor(2ms)) {
    if (passed == 100ms) event();
    puts.push_back(&sim.Put(puts.size() % 2, "k" + std::to_string(sim.calls().size()), 100));
  }
  Duration longest = 0s;
  for (const Call* put : puts) {
    EXPECT_TRUE(sim.Await(*put).yes) << put->ToString();
    longest = std::max<Duration>(longest, put->end - put->start);
  }
  return longest;
}

}  // namespace

TEST_P(Story, ARestartedMetaServerStallsNoPut) {
  Begin({.metas = 3, .shards = 8});
  Program& meta = Owner("k");
  EXPECT_LT(LongestPutDuring(*sim, 400ms, [&] { sim->Leave(meta); }), kPause);
  EXPECT_FALSE(meta.running());
  EXPECT_LT(LongestPutDuring(*sim, 800ms, [&] { sim->Start(meta); }), kPause);
  EXPECT_EQ(&Owner("k"), &meta);
}

}  // namespace rangewell::sim
