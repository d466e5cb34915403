// A read of a key that is being removed waits for the miss, unless that takes a lease.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AReadWaitsForARemoveThatIsOnlySlow) {
  Begin();
  Put("k");
  const auto delay = sim->network().Add(
      {.from = Holders("k").at(0)->id(), .to = Owner("k").id(), .delay = 500ms, .steady = true});
  sim->Remove(0, "k", 30s);
  Until([&] { return Holders("k").empty(); });
  EXPECT_CODE(Read("k", 1, 5s), kMiss);
  sim->network().Remove(delay);
}

TEST_P(Story, ButNotForARemoveThatAwaitsASilentHoldersLease) {
  Begin();
  Put("k");
  sim->Pause(*Holders("k").at(0));
  const Call& remove = sim->Remove(0, "k", 30s);
  sim->RunFor(4s);
  const Call& read = Read("k", 1, 5s);
  EXPECT_CODE(read, kUnavailable);
  EXPECT_LT(read.end - read.start, 1s);
  EXPECT_FALSE(remove.ended());
}

}  // namespace rangewell::sim
