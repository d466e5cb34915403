// A remove says *true* of an object that would have come back, though the index has lost track of it.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class RemovingByReceipts : public Story {
 protected:
  // Only its receipts tell the new owner what the absent holder of "k" has.
  Program& BeginWithAnUnknownHolder(std::optional<Duration> ttl = {}) {
    Begin({.shards = 1});
    Program& holder = PutAndMakeAbsent(ttl);
    RestartMetas();
    sim->RunFor(20s);
    return holder;
  }

  Program& PutAndMakeAbsent(std::optional<Duration> ttl) {
    Call& put = sim->Put(0, "k", kSize, 30s, /*replicas=*/1);
    put.ttl = ttl;
    sim->Await(put);
    Program& holder = *Holders("k").at(0);
    MakeAbsent(holder);
    return holder;
  }

  void ExpectNothingToRemove() {
    const Call& remove = Remove("k");
    EXPECT_TRUE(remove.ok() && !remove.yes) << remove.ToString();
  }
};

INSTANTIATE_TEST_SUITE_P(, RemovingByReceipts, testing::Range(1, 4), testing::PrintToStringParamName());

TEST_P(RemovingByReceipts, OnlyTheFirstSaysTrue) {
  BeginWithAnUnknownHolder();
  EXPECT_TRUE(Remove("k").yes);
  ExpectNothingToRemove();
}

TEST_P(RemovingByReceipts, NoneDoesOnceTheObjectHasExpiredOrBeenCleared) {
  BeginWithAnUnknownHolder(GetParam() == 1 ? std::optional<Duration>(1min) : std::nullopt);
  if (GetParam() > 1) EXPECT_CODE(sim->Await(sim->Clear(0, 30s, GetParam() == 2 ? "" : "k")), kOk);
  sim->RunFor(1min);
  ExpectNothingToRemove();
}

// The remove has found the object by its receipt, and its second call is held up.
TEST_P(RemovingByReceipts, ItEndsAnObjectThatComesBackMeanwhile) {
  Program& holder = BeginWithAnUnknownHolder();
  const Version version = Latest("k").version;
  EXPECT_CODE(Read("k"), kMiss);
  for (Program& meta : sim->metas()) Slow(Client(0).id(), meta.id(), 400ms);
  const Call& remove = sim->Remove(0, "k", 30s);
  sim->RunFor(420ms);
  sim->Resume(holder);
  EXPECT_TRUE(sim->Await(remove).yes);
  sim->RunFor(3s);
  EXPECT_FALSE(holder.Holds(version));
}

TEST_P(RemovingByReceipts, AnAbortedPutDoesNotMakeAnExpiredObjectRemovable) {
  Begin({.shards = 1});
  PutAndMakeAbsent(1min);
  sim->Put(0, "k", kSize);
  Restart(UntilHalfPrepared("k"));
  Restart(Client(0));
  sim->RunFor(1min);
  ExpectNothingToRemove();
}

}  // namespace
}  // namespace rangewell::sim
