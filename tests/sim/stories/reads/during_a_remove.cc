// Reads while a remove is under way.
#include "stories/story.h"

namespace rangewell::sim {

// A known issue.
TEST_P(Story, AReadIsStillUnavailableDuringARemoveThatIsOnlySlow) {
  Begin();
  Put("k");
  const auto delay = sim->network().Add(
      {.from = Holders("k").at(0)->id(), .to = Owner("k").id(), .delay = 500ms, .steady = true});
  sim->Remove(0, "k", 30s);
  Until([&] { return Holders("k").empty(); });
  const Call& read = Read("k", 1, 5s);
  KNOWN_ISSUE(read.status.code() == Code::kMiss);
  EXPECT_CODE(read, kUnavailable);
  sim->network().Remove(delay);
}

TEST_P(Story, AReadDoesNotWaitForARemoveThatAwaitsASilentHoldersLease) {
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

TEST_P(Story, ACachedReadIsNotBusyBesideManyOfAKeyThatIsBeingRemoved) {
  Begin();
  Put("sound", 1);
  Put("k");
  Program& paused = *Holders("k").at(Holders("k").at(0) == Holders("sound").at(0) ? 1 : 0);
  std::vector<const Call*> reads;
  const auto read_for = [&](Duration span) {
    for (; span > 0s; span -= 4ms) {
      reads.push_back(&sim->Read(1, {{"sound", {{0, 1000}}}}, 100ms));
      for (int i = 0; i < 3; ++i) sim->Read(1, {{"k", {{0, 1000}}}}, 100ms);
      sim->RunFor(4ms);
    }
  };
  read_for(700ms);
  sim->Pause(paused);
  const Call& remove = sim->Remove(0, "k", 30s);
  read_for(400ms);
  sim->Resume(paused);
  EXPECT_TRUE(sim->Await(remove).yes) << remove.ToString();
  for (const Call* read : reads) EXPECT_CODE(sim->Await(*read), kOk);
}

TEST_P(Story, NorIsItBusyInTheInstantInWhichThoseEnd) {
  Begin();
  Put("sound");
  int busy = 0;
  for (Duration pause = 30ms; pause < 100ms; pause += 5ms) {
    Put("k");
    sim->RunFor(2s);
    EXPECT_CODE(Read("sound", 1), kOk);
    Program& paused = *Holders("k").at(0);
    sim->Pause(paused);
    sim->Remove(0, "k", 30s);
    sim->RunFor(5ms);
    std::vector<const Call*> reads(100);
    for (const Call*& read : reads) read = &sim->Read(1, {{"k", {{0, 1000}}}}, 200ms);
    sim->RunFor(pause);
    sim->Resume(paused);
    Until([&] { return std::ranges::count_if(reads, &Call::ended) >= 20; });
    busy += sim->Await(sim->Read(1, {{"sound", {{0, 1000}}}}, 200ms)).status.code() == Code::kBusy ? 1 : 0;
  }
  EXPECT_EQ(busy, 0);
}

}  // namespace rangewell::sim
