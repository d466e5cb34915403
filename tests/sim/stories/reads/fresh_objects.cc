// Reads of an object whose put has begun, and has not yet ended.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AReadWaitsForAPutThatIsNearlyDoneAndAStatDoesNot) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize);
  Until([&] { return !NodesWith("k", node::Stage::kFilling).empty(); });
  sim->Pause(Client(0));
  const Call& read = sim->Read(1, {{"k", {{0, 1000}}}}, 250ms);
  Call& hasty = sim->Read(1, {{"k", {{0, 1000}}}}, 250ms);
  hasty.fail_fast = true;
  const Call& stat = sim->Stat(1, "k");
  sim->RunFor(30ms);
  EXPECT_CODE(hasty, kMiss);
  EXPECT_CODE(stat, kMiss);
  sim->Resume(Client(0));
  EXPECT_CODE(sim->Await(read), kOk);
  EXPECT_TRUE(sim->Await(put).yes);

  Remove("k");
  const Call& of_removed = Read("k", 1);
  EXPECT_CODE(of_removed, kMiss);
  EXPECT_LT(of_removed.end - of_removed.start, 30ms);
}

TEST_P(Story, AReadOfAPutThatHasStalledIsAMissInHalfItsTime) {
  Begin();
  sim->Put(0, "k", kSize);
  Until([&] { return !NodesWith("k", node::Stage::kFilling).empty(); });
  sim->Pause(Client(0));
  for (const Duration timeout : {60ms, 250ms, 10000ms}) {
    const Call& read = Read("k", 1, timeout);
    EXPECT_CODE(read, kMiss);
    EXPECT_LT(read.end - read.start, std::min<Duration>(timeout / 2, 125ms) + 10ms);
  }
  sim->Resume(Client(0));
}

}  // namespace rangewell::sim
