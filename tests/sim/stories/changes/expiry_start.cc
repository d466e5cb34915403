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
  Call& BeginPutThroughAStall(Duration ttl, Duration stall) {
    Begin();
    Put("everywhere", /*replicas=*/4);
    PutOnAbsentNode("k");
    Remove(
        "everywhere");  // The first change to pass that node waits for the floor, before it is even prepared.
    sim->RunFor(10s);
    const Instant until = sim->now() + stall;
    sim->ledger().answer_delay = [this, until](Place) { return std::max<Duration>(until - sim->now(), 0s); };
    return BeginPut(ttl);
  }

  void PutThroughAStall(Duration ttl, Duration stall) {
    const Call& put = BeginPutThroughAStall(ttl, stall);
    const Instant until = sim->now() + stall;
    EXPECT_TRUE(sim->Await(put).yes);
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

TEST_P(ExpiryStart, NorIfTheShardChangesHandsMeanwhile) {
  PutThroughAStall(/*ttl=*/10s, /*stall=*/3s);
  ExpectLife(Latest("k").from + 10s - sim->now());
}

TEST_P(ExpiryStart, NorIfThatTakesLongerThanTheTtl) {
  PutThroughAStall(/*ttl=*/2s, /*stall=*/3s);
  ExpectLife(2s);
}

TEST_P(ExpiryStart, AHolderThatReturnsHavingOnlyPreparedFailsNoPut) {
  Begin({.nodes = 2});
  const Call& put = BeginPut(1h);
  Program& late = UntilHalfCommitted("k");
  Cut(late, Owner("k"));
  sim->network().ResetConnections(late.id(), 100);
  sim->RunFor(200ms);
  Heal();
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
}

// A reader may have seen it, and a remove have come since, so it is not stored anew.
TEST_P(ExpiryStart, APutWhoseObjectExpiresBeforeAllItsReplicasAreCompleteEndsAtOnce) {
  Begin();
  const Call& put = BeginPut(2s);
  sim->Pause(UntilHalfCommitted("k"));
  KNOWN_ISSUE(sim->Await(put).ok());
  EXPECT_CODE(put, kUnavailable);
  EXPECT_LT(put.end - put.start, 6s);
}

// A known issue.
TEST_P(Story, APutStillWaitsSecondsForANodeThatIsPausedInItsCommit) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  sim->Pause(UntilHalfCommitted("k"));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  KNOWN_ISSUE(put.end - put.start <= 2s);
}

TEST_P(ExpiryStart, AHolderThatTheNextOwnerCommitsGetsTheDateOfOneThatHadCommitted) {
  const Call& put = BeginPutThroughAStall(/*ttl=*/20s, /*stall=*/1200ms);
  UntilDecided("k");
  const std::vector<Program*> holders = NodesWith("k", node::Stage::kPrepared);
  Program& owner = Owner("k");
  Until([&] { return NodesWith("k", node::Stage::kPrepared).size() == 1; });
  Program* late = NodesWith("k", node::Stage::kPrepared)[0];
  Cut(*late, owner);
  sim->network().ResetConnections(owner.id(), 100);
  Slow(holders[holders[0] == late ? 1 : 0]->id(), Standby("k").id(), 100ms);
  sim->Kill(owner, /*lose_power=*/true);
  EXPECT_TRUE(sim->Await(put).yes);
  ExpectLife(Latest("k").from + 20s - sim->now());
}

// The holder that has died may have committed it, at any time.
TEST_P(ExpiryStart, APutWhoseDateNobodyKnowsIsNotAcknowledged) {
  const Call& put = BeginPutThroughAStall(/*ttl=*/60s, /*stall=*/3s);
  UntilDecided("k");
  Restart(*NodesWith("k", node::Stage::kPrepared)[0]);
  EXPECT_CODE(sim->Await(put), kUnavailable);
}

TEST_P(ExpiryStart, NorIsOneWhoseShardChangesHandsAgainBeforeTheWriterIsBack) {
  const Call& put = BeginPutThroughAStall(/*ttl=*/30s, /*stall=*/3s);
  UntilDecided("k");
  CutFromMetas(Client(0));
  Until([&] { return NodesWith("k", node::Stage::kPrepared).empty(); });
  RestartMetas();
  Heal();
  EXPECT_CODE(sim->Await(put), kUnavailable);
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
