// Reads and stats whose callers would rather be told "unavailable" than wait for the pool to recover.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

// Enough for the owner's head start and a few round trips, and much less than any recovery.
constexpr Duration kAtOnce = 50ms;

const Call& FailingFast(Simulation& sim, Call& call, Duration within = kAtOnce) {
  call.fail_fast = true;
  sim.Await(call);
  EXPECT_LT(call.end - call.start, within) << call.ToString();
  return call;
}

const Call& StatFailingFast(Simulation& sim, const std::string& key, Duration within = kAtOnce) {
  return FailingFast(sim, sim.Stat(1, key, 5s), within);
}

const Call& ReadFailingFast(Simulation& sim, const std::string& key) {
  return FailingFast(sim, sim.Read(1, {{key, {{0, 1000}}}}, 5s));
}

}  // namespace

TEST_P(Story, FailingFastChangesNoAnswerOfAHealthyPool) {
  Begin();
  Put("k");
  EXPECT_CODE(ReadFailingFast(*sim, "k"), kOk);
  EXPECT_CODE(StatFailingFast(*sim, "absent"), kMiss);
}

TEST_P(Story, FailingFastWaitsForNoTakeoverAndStillFindsWhatExists) {
  Begin({.shards = 1});
  Put("k");
  GetParam() % 2 == 0 ? sim->Kill(Owner("k")) : sim->Pause(Owner("k"));
  const Call& patient = sim->Stat(1, "absent", 10s);
  EXPECT_CODE(ReadFailingFast(*sim, "absent"), kUnavailable);
  for (; !patient.ended(); sim->RunFor(30ms)) {
    EXPECT_FALSE(StatFailingFast(*sim, "absent").ok());
    EXPECT_CODE(StatFailingFast(*sim, "k"), kOk);
  }
  EXPECT_CODE(patient, kMiss);
  EXPECT_CODE(StatFailingFast(*sim, "absent"), kMiss);
}

TEST_P(Story, FailingFastWaitsOnlyOnceForMetaServersThatAreAllSilent) {
  Begin();
  EXPECT_CODE(StatFailingFast(*sim, "k"), kMiss);
  for (Program& meta : sim->metas()) sim->Pause(meta);
  EXPECT_CODE(StatFailingFast(*sim, "k", 600ms), kUnavailable);
  EXPECT_CODE(StatFailingFast(*sim, "k"), kUnavailable);
}

TEST_P(Story, FailingFastDoesNotWaitForALastCopyThatHasDied) {
  Begin();
  Put("k", /*replicas=*/1);
  EXPECT_CODE(ReadFailingFast(*sim, "k"), kOk);
  sim->Kill(*Holders("k")[0]);
  EXPECT_CODE(ReadFailingFast(*sim, "k"), kUnavailable);
  EXPECT_CODE(StatFailingFast(*sim, "k"), kUnavailable);
}

TEST_P(Story, FailingFastFindsAnObjectWhoseHolderIsBack) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Pause(holder);
  sim->RunFor(4s);
  EXPECT_CODE(ReadFailingFast(*sim, "k"), kUnavailable);
  sim->Resume(holder);
  sim->RunFor(1s);
  EXPECT_CODE(ReadFailingFast(*sim, "k"), kOk);
}

TEST_P(Story, FailingFastDoesNotGiveUpOnAnOutdatedMap) {
  Begin({.spare_metas = 1, .shards = 16});
  EXPECT_CODE(StatFailingFast(*sim, "k"), kMiss);
  sim->Start(sim->metas()[2]);
  sim->RunFor(15s);
  std::string key = "k";
  while (&Owner(key) != &sim->metas()[2]) key += "k";
  Put(key);
  EXPECT_CODE(StatFailingFast(*sim, key), kOk);
}

}  // namespace rangewell::sim
