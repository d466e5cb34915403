// Nothing that came before an object's commit shortens its life.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class ExpiryStart : public Story {
 protected:
  Call& BeginPut(Duration ttl) {
    Call& put = sim->Put(0, "k", kSize, 30s);
    put.ttl = ttl;
    return put;
  }

  // The put needs a tombstone, for an earlier version on an absent node.
  void PutThroughAStall(Duration ttl, Duration stall) {
    Begin();
    PutOnAbsentNode("k");
    sim->RunFor(10s);
    const Instant until = sim->now() + stall;
    sim->ledger().answer_delay = [this, until](Place) { return std::max<Duration>(until - sim->now(), 0s); };
    EXPECT_TRUE(sim->Await(BeginPut(ttl)).yes);
    EXPECT_GE(sim->now(), until);
  }

  // Of an object whose put has just returned.
  void ExpectLife(Duration ttl) {
    sim->RunFor(ttl - 100ms);
    EXPECT_EQ(Holders("k").size(), 2);
    EXPECT_CODE(Read("k", 1), kOk);
    sim->RunFor(700ms);
    EXPECT_TRUE(Holders("k").empty());
    EXPECT_CODE(Read("k", 1), kMiss);
  }
};

INSTANTIATE_TEST_SUITE_P(, ExpiryStart, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(ExpiryStart, AWaitForTheLedgerDoesNotCount) {
  PutThroughAStall(/*ttl=*/1s, /*stall=*/1200ms);
  ExpectLife(1s);
}

// A known issue: the read should succeed.
TEST_P(ExpiryStart, ButItStillDoesIfTheShardChangesHandsMeanwhile) {
  PutThroughAStall(/*ttl=*/10s, /*stall=*/3s);
  sim->RunFor(9s);
  EXPECT_CODE(Read("k", 1), kMiss);
}

TEST_P(ExpiryStart, NorDoesAWaitForAHolderToPrepare) {
  Begin();
  const Call& put = BeginPut(1s);
  Program& slow = UntilHalfPrepared("k");
  sim->Pause(slow);
  sim->RunFor(1500ms);
  sim->Resume(slow);
  EXPECT_TRUE(sim->Await(put).yes);
  ExpectLife(1s);
}

}  // namespace
}  // namespace rangewell::sim
