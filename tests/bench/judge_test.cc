// Small records written by hand: each broken promise must be found, and its lawful twin must pass.
#include "check/judge.h"

#include <gmock/gmock.h>

#include "common/contents.h"
#include "workload/replica_logs.h"

namespace rangewell::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Every call is on one key, and lasts 10 ms unless the test says otherwise.
class JudgeTest : public testing::Test {
 protected:
  JudgeTest() { record_.workload.AddKey("k"); }

  OpId Put(double t, Code code = Code::kOk, bool stored = true) {
    record_.workload.Put(t, 0, 0, 1000);
    return Ended({.code = code, .changed = code == Code::kOk && stored});
  }
  OpId PutToldExists(double t) { return Put(t, Code::kOk, false); }
  OpId Remove(double t, Code code = Code::kOk, bool found = true) {
    record_.workload.Add(t, Kind::kRemove, 0, 0);
    return Ended({.code = code, .changed = code == Code::kOk && found});
  }
  OpId Read(double t, OpId source, Range range = {0, 100}) {
    record_.workload.Read(t, 0, 0, {&range, 1});
    return Ended({.code = Code::kOk, .source = source});
  }
  OpId FailedRead(double t, Code code) {
    const OpId id = Read(t, kNoOp);
    record_.outcomes[id].code = code;
    return id;
  }
  OpId Miss(double t) { return FailedRead(t, Code::kMiss); }
  OpId Stat(double t, std::vector<uint16_t> holders) {
    record_.workload.Add(t, Kind::kStat, 0, 0);
    Outcome outcome{.code = Code::kOk, .holder_count = static_cast<uint8_t>(holders.size())};
    std::ranges::copy(holders, outcome.holders.begin());
    return Ended(outcome);
  }
  void Node(double t, Action action, uint32_t node, double amount = 0) {
    record_.workload.faults.push_back(
        {.t = t, .action = action, .target = {Role::kNode, node}, .amount = amount});
  }
  void Log(double t, ReplicaEvent::Kind kind, uint32_t node, uint64_t version = 1) {
    if (!record_.replica_events) record_.replica_events.emplace();
    record_.replica_events->push_back({.t = t, .kind = kind, .node = node, .version = {.low = version}});
  }
  // On a pool that evicts all the time, with replicas on nodes 0 and 1.
  OpId LoggedPut(double t, uint64_t version = 1) {
    record_.evicting = {{0, 100}};
    for (const uint32_t node : {0, 1}) Log(t + 0.005, ReplicaEvent::kPublished, node, version);
    return Put(t);
  }
  // Its version appears at once, but its answer comes only at `end`.
  OpId SlowPut(double t, double end, uint64_t version = 1) {
    const OpId put = LoggedPut(t, version);
    record_.workload.ops[put].deadline = record_.outcomes[put].end = end;
    return put;
  }
  void EvictBoth(double t, uint64_t version = 1) {
    for (const uint32_t node : {0, 1}) Log(t, ReplicaEvent::kEvicted, node, version);
  }
  void Meta(double t, Action action, uint32_t meta) {
    record_.workload.faults.push_back({.t = t, .action = action, .target = {Role::kMeta, meta}});
  }
  // The node sheds something else to make room for a repair of version 1.
  void MakeRoom(double t, uint32_t node) {
    Log(t, ReplicaEvent::kShed, node, 99);
    record_.replica_events->back().repair = true;
    record_.replica_events->back().room_for = {.low = 1};
  }
  void Repair(double t, uint32_t node) {
    Log(t, ReplicaEvent::kPublished, node);
    record_.replica_events->back().repair = true;
  }
  OpId Settled(OpId id) {
    record_.workload.ops[id].label = record_.workload.AddLabel(kSettled);
    return id;
  }

  std::vector<Promise> Broken(Tolerances tolerances = {}) const {
    std::vector<Promise> promises;
    for (const Violation& violation : Judge(record_, tolerances).violations)
      promises.push_back(violation.promise);
    return promises;
  }
  Verdict ResponseTo(OpId read) const { return Judge(record_).verdicts[read]; }

  Record record_;

 private:
  OpId Ended(Outcome outcome) {
    outcome.start = record_.workload.ops.back().t;
    outcome.end = outcome.start + 0.01;
    record_.outcomes.push_back(outcome);
    return record_.outcomes.size() - 1;
  }
};

TEST_F(JudgeTest, AnOrdinaryLifePasses) {
  const OpId early = Miss(0), first = Put(1), hit = Read(2, first);
  PutToldExists(3), Stat(3.5, {0, 1}), Remove(4), Miss(5), Remove(6, Code::kOk, false), Read(8, Put(7));
  EXPECT_THAT(Broken(), IsEmpty());
  EXPECT_EQ(ResponseTo(early), Verdict::kMiss);
  EXPECT_EQ(ResponseTo(hit), Verdict::kHit);
}

TEST_F(JudgeTest, BytesOfNoPutOfARefusedPutOrOfAFuturePutAreWrong) {
  Put(0);
  for (const OpId source : {kNoOp, PutToldExists(1), Put(2, Code::kBusy), Put(9, Code::kTimeout)}) {
    EXPECT_EQ(ResponseTo(Read(3, source)), Verdict::kWrong);
  }
  EXPECT_THAT(Broken(), testing::Each(Promise::kRightBytes));
}

TEST_F(JudgeTest, ARemovedVersionMayBeReadOnlyUntilTheRemoveIsAcknowledged) {
  const OpId put = Put(0);
  Remove(1);
  EXPECT_EQ(ResponseTo(Read(1.009, put)), Verdict::kHit);
  EXPECT_EQ(ResponseTo(Read(1.011, put)), Verdict::kWrong);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kNotRetired));
  EXPECT_THAT(Broken({.clock_skew = 0.002}), IsEmpty());
}

TEST_F(JudgeTest, ARemoveThatTimedOutAllowsEitherOutcome) {
  const OpId put = Put(0);
  Remove(1, Code::kTimeout), Read(2, put), Miss(3);
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, ARemoveThatEndedBeforeThePutExcusesNoMiss) {
  Remove(0, Code::kTimeout), Put(1), Miss(2);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
}

TEST_F(JudgeTest, APutThatTimedOutMayLandLateButIsRetiredOnceSeen) {
  const OpId put = Put(0, Code::kTimeout);
  Remove(1, Code::kOk, false), Read(2, put), Remove(3);
  EXPECT_THAT(Broken(), IsEmpty());
  EXPECT_EQ(ResponseTo(Read(4, put)), Verdict::kWrong);
}

TEST_F(JudgeTest, AReplacedVersionNeverComesBack) {
  record_.evicting = {{0, 10}};
  const OpId old = Put(0);
  Put(1);
  EXPECT_THAT(Broken(), IsEmpty());
  EXPECT_EQ(ResponseTo(Read(2, old)), Verdict::kWrong);
}

TEST_F(JudgeTest, TwoVersionsCannotTakeTurns) {
  const OpId a = Put(0, Code::kTimeout), b = Put(0, Code::kTimeout);
  Read(1, a), Read(2, b);
  EXPECT_THAT(Broken(), IsEmpty());
  EXPECT_EQ(ResponseTo(Read(3, a)), Verdict::kWrong);
}

TEST_F(JudgeTest, OneByteIsRightIfTheLiveVersionHasItToo) {
  const OpId old = Put(0);
  Remove(1);
  const OpId live = Put(2);
  std::array<std::byte, 1000> a, b;
  Contents(record_.nonce, old).Fill(0, a);
  Contents(record_.nonce, live).Fill(0, b);
  int twins = 0;
  for (uint64_t offset = 0; offset < a.size(); ++offset) {
    const bool same = a[offset] == b[offset];
    twins += same;
    EXPECT_EQ(ResponseTo(Read(3, old, {offset, 1})), same ? Verdict::kHit : Verdict::kWrong);
  }
  EXPECT_GT(twins, 0);
}

TEST_F(JudgeTest, TheFirstPutWins) {
  Put(0), Put(0.001);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
}

TEST_F(JudgeTest, NothingExistsAfterARemove) {
  Put(0), Remove(1), PutToldExists(2), Stat(3, {0, 1}), Remove(4);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kNotRetired, Promise::kNotRetired, Promise::kNotRetired));
}

TEST_F(JudgeTest, EvictionExcusesAMissOnlyIfItHappenedMeanwhileAndTheObjectStaysGone) {
  const OpId put = Put(5), miss = Miss(7);
  record_.evicting = {{0, 4}, {8, 9}};
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
  record_.evicting = {{6, 6.5}};
  EXPECT_EQ(ResponseTo(miss), Verdict::kMiss);
  Read(8, put);
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
}

TEST_F(JudgeTest, ItTakesAsManyDeathsAsReplicasToLoseAnObject) {
  Node(0, Action::kRestart, 3);
  Put(1);
  const OpId miss = Miss(30);
  Node(2, Action::kKill, 0);
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
  Node(3, Action::kKill, 1);
  EXPECT_EQ(ResponseTo(miss), Verdict::kMiss);
  Stat(1.5, {0, 2});  // So they were not both its holders.
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
}

TEST_F(JudgeTest, SilentHoldersExcuseAMissOnlyAfterALeaseAndUntilTheyReturn) {
  Put(0);
  Node(1, Action::kPause, 0), Node(1, Action::kCut, 1), Node(20, Action::kResume, 0),
      Node(20, Action::kHeal, 1);
  EXPECT_EQ(ResponseTo(Miss(3)), Verdict::kFailure);
  EXPECT_EQ(ResponseTo(Miss(12)), Verdict::kMiss);
  EXPECT_EQ(ResponseTo(Miss(40)), Verdict::kFailure);
}

TEST_F(JudgeTest, WithLogsAMissNeedsEveryReplicaToHaveBeenEvicted) {
  LoggedPut(0);
  const OpId early = Miss(3), late = Miss(5);
  EXPECT_EQ(ResponseTo(late), Verdict::kFailure);
  Log(1, ReplicaEvent::kShed, 0);
  EXPECT_EQ(ResponseTo(late), Verdict::kFailure);
  Log(4, ReplicaEvent::kEvicted, 1);
  EXPECT_EQ(ResponseTo(late), Verdict::kMiss);
  EXPECT_EQ(ResponseTo(early), Verdict::kFailure);
}

TEST_F(JudgeTest, AReplicaThatWasDroppedForNoReasonIsALoss) {
  LoggedPut(0), Log(1, ReplicaEvent::kShed, 0), Log(2, ReplicaEvent::kDropped, 1);
  EXPECT_EQ(ResponseTo(Miss(3)), Verdict::kFailure);
}

TEST_F(JudgeTest, AKillAccountsOnlyForTheReplicasThatItsNodeHad) {
  Node(0, Action::kRestart, 1);
  LoggedPut(1), Log(2, ReplicaEvent::kShed, 0), Node(3, Action::kKill, 2);
  const OpId miss = Miss(30);
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
  Node(4, Action::kKill, 1);
  EXPECT_EQ(ResponseTo(miss), Verdict::kMiss);
  Log(3, ReplicaEvent::kPublished, 3);  // A repair.
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
}

TEST_F(JudgeTest, TheSilenceOfTheLastHolderExcusesAMissUntilItReturns) {
  LoggedPut(0), Log(1, ReplicaEvent::kShed, 0), Node(2, Action::kPause, 1), Node(20, Action::kResume, 1);
  EXPECT_EQ(ResponseTo(Miss(3)), Verdict::kFailure);
  EXPECT_EQ(ResponseTo(Miss(15)), Verdict::kMiss);
  EXPECT_EQ(ResponseTo(Miss(40)), Verdict::kFailure);
}

TEST_F(JudgeTest, NoSilenceIsLongEnoughToExcuseAMissAfterIt) {
  LoggedPut(0), Log(1, ReplicaEvent::kShed, 0), Node(2, Action::kPause, 1), Node(9000, Action::kResume, 1);
  EXPECT_EQ(ResponseTo(Miss(9020)), Verdict::kFailure);
}

TEST_F(JudgeTest, AHolderThatReturnsMayDropTheLastReplicaOnlyIfItWasReplaced) {
  LoggedPut(0), Log(1, ReplicaEvent::kShed, 0), Node(2, Action::kPause, 1), Node(20, Action::kResume, 1);
  Log(20.1, ReplicaEvent::kDropped, 1);
  const OpId miss = Miss(40);
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
  Put(15, Code::kTimeout);
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
  Log(15.005, ReplicaEvent::kPublished, 2, 2);
  EXPECT_EQ(ResponseTo(miss), Verdict::kMiss);
}

TEST_F(JudgeTest, ARelayMayServeAnObjectForALeaseAfterItsHoldersWereKilled) {
  const OpId put = LoggedPut(0), miss = Miss(3);
  Node(1, Action::kRestart, 0), Read(4, put);
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
  Node(2, Action::kRestart, 1);
  EXPECT_EQ(ResponseTo(miss), Verdict::kMiss);
  Read(13.1, put);
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
}

TEST_F(JudgeTest, ButNotIfThePoolSaidThatItHadNoRelay) {
  const OpId put = LoggedPut(0), miss = Miss(3);
  Node(1, Action::kRestart, 0), Node(2, Action::kRestart, 1), Read(4, put);
  record_.pool_samples = {{.t = 2}, {.t = 5}, {.t = 30, .relaying = 1}};
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
  record_.pool_samples[1].relaying = 1;
  EXPECT_EQ(ResponseTo(miss), Verdict::kMiss);
}

TEST_F(JudgeTest, TheEvictionOfAVersionThatAnotherPutMadeMeanwhileExcusesNoMiss) {
  const OpId slow = Put(0);
  record_.workload.ops[slow].deadline = record_.outcomes[slow].end = 4;
  LoggedPut(0.5), EvictBoth(1);
  for (const uint32_t node : {0, 1}) Log(3, ReplicaEvent::kPublished, node, 2);
  const OpId miss = Miss(6);
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
  EvictBoth(5, 2);
  EXPECT_EQ(ResponseTo(miss), Verdict::kMiss);
}

TEST_F(JudgeTest, TheEvictionOfOneVersionDoesNotExcuseTheLossOfTheNext) {
  LoggedPut(0), Log(1, ReplicaEvent::kEvicted, 0), Log(1, ReplicaEvent::kEvicted, 1), LoggedPut(2, 2);
  EXPECT_THAT(Broken(), IsEmpty());
  EXPECT_EQ(ResponseTo(Miss(3)), Verdict::kFailure);
}

TEST_F(JudgeTest, APutMayBeAnsweredAfterItsObjectWasEvictedAndStoredAgain) {
  SlowPut(0, 4), EvictBoth(1), Read(5, LoggedPut(2, 2));
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, ASlowPutsObjectMustBeGoneFromEveryNodeBeforeTheNextAppears) {
  SlowPut(0, 4), Log(1, ReplicaEvent::kShed, 0), LoggedPut(2, 2);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
  Log(2.008, ReplicaEvent::kEvicted, 1);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
  record_.replica_events->back().t = 1.5;
  EXPECT_THAT(Broken(), IsEmpty());
  record_.replica_events->back().kind = ReplicaEvent::kDropped;
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
}

TEST_F(JudgeTest, ASlowPutMayNotStoreOverOneThatOvertookIt) {
  SlowPut(0, 4), EvictBoth(1), LoggedPut(2, 2);
  for (const uint32_t node : {0, 1}) Log(3, ReplicaEvent::kPublished, node, 3);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept, Promise::kKept));  // One for each put.
}

TEST_F(JudgeTest, APutThatTimedOutMayNotReplaceALiveObject) {
  LoggedPut(0), Put(2, Code::kTimeout), Log(2.005, ReplicaEvent::kPublished, 2, 2);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
  Remove(1);
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, ASlowPutDidNotComeFirstIfItsBytesWereReadAfterTheOther) {
  const OpId slow = SlowPut(0, 4);
  EvictBoth(1), LoggedPut(2, 2), Read(3, slow);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
}

TEST_F(JudgeTest, TheEvictionOfAThirdPutsVersionDoesNotExcuseASlowPut) {
  const OpId slow = Put(0);
  record_.outcomes[slow].end = 4;
  LoggedPut(0.5), EvictBoth(1), LoggedPut(2, 2);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));  // No version can be the slow put's.
  for (const uint32_t node : {0, 1}) Log(1.5, ReplicaEvent::kPublished, node, 3);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));  // One can, and it was still there.
  EvictBoth(1.7, 3);
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, ThePutThatOvertookASlowOneMustBeKept) {
  SlowPut(0, 4), EvictBoth(1), LoggedPut(2, 2);
  const OpId miss = Miss(6);
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
  EvictBoth(5, 2);
  EXPECT_EQ(ResponseTo(miss), Verdict::kMiss);
}

TEST_F(JudgeTest, AReadThatNamesAVersionIsJudgedByThatVersion) {
  const OpId old = LoggedPut(0);
  Log(1, ReplicaEvent::kEvicted, 0), Log(1, ReplicaEvent::kEvicted, 1);
  const OpId live = LoggedPut(2, 2), miss = Miss(3);
  record_.outcomes[miss].named = old;
  EXPECT_EQ(ResponseTo(miss), Verdict::kMiss);
  record_.outcomes[miss].named = live;
  EXPECT_EQ(ResponseTo(miss), Verdict::kFailure);
}

TEST_F(JudgeTest, TwoNodesMayNotBothShedAnObject) {
  LoggedPut(0), Log(1, ReplicaEvent::kShed, 0);
  EXPECT_THAT(Broken(), IsEmpty());
  Log(1.001, ReplicaEvent::kShed, 1);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
}

TEST_F(JudgeTest, ASpareMayBeShedOnlyUntilItCanHaveHeardThatItIsTheLast) {
  LoggedPut(0), Node(1, Action::kKill, 0), Log(1.1, ReplicaEvent::kShed, 1);
  EXPECT_THAT(Broken(), IsEmpty());
  record_.replica_events->back().t = 20;
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
}

TEST_F(JudgeTest, AKeepersAnswerLastsOneSecondEvenIfTheSpareIsPaused) {
  LoggedPut(0), Node(0.5, Action::kPause, 1), Node(1, Action::kKill, 0), Node(1.5, Action::kResume, 1);
  Log(1.9, ReplicaEvent::kShed, 1);
  EXPECT_THAT(Broken(), IsEmpty());
  record_.workload.faults.back().t = record_.replica_events->back().t = 2.1;
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
}

TEST_F(JudgeTest, AShedIsNotJudgedIfAnotherLogMayHaveEndedBeforeIt) {
  LoggedPut(0), Node(1, Action::kKill, 0), Log(20, ReplicaEvent::kShed, 1);
  record_.logs_complete_until = 19.9;
  EXPECT_THAT(Broken(), IsEmpty());
  record_.logs_complete_until = 20.1;
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
}

TEST_F(JudgeTest, NoLossLetsARepairEvict) {
  LoggedPut(0), Node(1, Action::kKill, 1), MakeRoom(8, 2);
  EXPECT_THAT(Broken(), IsEmpty());
  record_.replica_events->back().kind = ReplicaEvent::kEvicted;
  EXPECT_THAT(Broken(), ElementsAre(Promise::kRepairsNeeded));
}

TEST_F(JudgeTest, NeitherAShedNorAFaultOfTheMetaServersLetsARepairShed) {
  LoggedPut(0), Log(1, ReplicaEvent::kShed, 1), Repair(15, 2);
  for (const uint32_t meta : {0, 1}) Meta(10, Action::kRestart, meta);
  EXPECT_THAT(Broken(), IsEmpty());  // It found free memory.
  MakeRoom(14, 2);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kRepairsNeeded));
  Node(11, Action::kKill, 1);  // It no longer had a replica to lose.
  EXPECT_THAT(Broken(), ElementsAre(Promise::kRepairsNeeded));
}

TEST_F(JudgeTest, ANodeThatDiesJustAfterAShedMayHaveItsReplicaRebuilt) {
  LoggedPut(0), Log(1, ReplicaEvent::kShed, 1), Node(1.1, Action::kKill, 1), MakeRoom(5, 2);
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, ALossExcusesOneCompleteRepair) {
  LoggedPut(0), Node(1, Action::kKill, 1), MakeRoom(3, 4), MakeRoom(5, 2), MakeRoom(5, 3), Repair(6, 2);
  EXPECT_THAT(Broken(), IsEmpty());
  Repair(7, 3);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kRepairsNeeded));
  Log(8, ReplicaEvent::kShed, 2), MakeRoom(9, 5);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kRepairsNeeded, Promise::kRepairsNeeded));
}

TEST_F(JudgeTest, ASilenceExcusesARepairOnlyIfItIsLongEnough) {
  LoggedPut(0), Node(1, Action::kPause, 1), Node(6, Action::kResume, 1), MakeRoom(5.5, 2);
  EXPECT_THAT(Broken(), IsEmpty());
  record_.workload.faults.back().t = 1.2;
  EXPECT_THAT(Broken(), ElementsAre(Promise::kRepairsNeeded));
}

TEST_F(JudgeTest, ASlowNodeExcusesNoRepairUnlessItLosesMostPackets) {
  LoggedPut(0), Node(1, Action::kThrottle, 1, 10), Node(1, Action::kStarve, 1, 0.05), MakeRoom(8, 2);
  Node(1, Action::kLose, 1, 2);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kRepairsNeeded));
  record_.workload.faults.back().amount = 80;
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, AReplicaThatIsHeldOnADriveHasNotBeenEvicted) {
  const nlohmann::json line = {{"event", "held"}, {"version", Version{1, 1}.ToString()}};
  SlowPut(0, 4), Log(1, ReplicaEvent::kShed, 0), LoggedPut(2, 2);
  Log(1.5, ReadReplicaEvent(line, 0, 0).kind, 1);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kKept));
}

TEST_F(JudgeTest, DamageADropAndAPutThatWasLeftShortEachExcuseARepair) {
  Put(0, Code::kUnavailable), Log(0.005, ReplicaEvent::kPublished, 0), MakeRoom(1, 1), Repair(2, 1);
  MakeRoom(5, 2);
  EXPECT_THAT(Broken(), ElementsAre(Promise::kRepairsNeeded));
  Log(4, ReplicaEvent::kDamaged, 0);
  EXPECT_THAT(Broken(), IsEmpty());
  record_.replica_events->back().kind = ReplicaEvent::kDropped;
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(JudgeTest, WithLogsReplicasAreCountedWhileThePoolEvicts) {
  LoggedPut(0), Stat(1, {0});
  EXPECT_THAT(Broken(), ElementsAre(Promise::kReplicated));
  Log(0.5, ReplicaEvent::kShed, 1);
  EXPECT_THAT(Broken(), IsEmpty());
  (*record_.replica_events)[1].t = 0.4;  // After the put was acknowledged.
  EXPECT_THAT(Broken(), ElementsAre(Promise::kReplicated));
}

TEST_F(JudgeTest, SickHoldersExcuseNoMissUnlessTheyLoseMostPackets) {
  Put(0);
  Node(1, Action::kThrottle, 0, 80), Node(1, Action::kStarve, 0, 0.05), Node(1, Action::kLose, 1, 2);
  Node(20, Action::kLose, 0, 100), Node(20, Action::kLose, 1, 100);
  Node(40, Action::kHeal, 0), Node(40, Action::kHeal, 1);
  EXPECT_EQ(ResponseTo(Miss(19)), Verdict::kFailure);
  EXPECT_EQ(ResponseTo(Miss(32)), Verdict::kMiss);
  EXPECT_EQ(ResponseTo(Miss(60)), Verdict::kFailure);
}

TEST_F(JudgeTest, ASickHolderMayBeLeftOutOfAListingUntilThePoolHasSettled) {
  Put(0), Node(1, Action::kStarve, 1, 0.05), Stat(5, {0}), Node(6, Action::kHeal, 1);
  EXPECT_THAT(Broken(), IsEmpty());
  Settled(Stat(30, {0}));
  EXPECT_THAT(Broken(), ElementsAre(Promise::kReplicated));
}

TEST_F(JudgeTest, AnAcknowledgementNeedsEveryReplica) {
  Put(0), Stat(1, {0});
  EXPECT_THAT(Broken(), ElementsAre(Promise::kReplicated));
}

TEST_F(JudgeTest, AfterTheFaultsCallsWorkAndReplicasAreBack) {
  const OpId put = Put(0);
  Node(1, Action::kKill, 0);
  FailedRead(2, Code::kUnavailable), Stat(5, {1}), Settled(Read(30, put));
  EXPECT_THAT(Broken(), IsEmpty());
  EXPECT_EQ(Judge(record_).survivors_read, 1);
  Settled(FailedRead(30, Code::kUnavailable)), Settled(Stat(30, {1}));
  EXPECT_THAT(Broken(), ElementsAre(Promise::kReplicated, Promise::kRecovers));
}

TEST_F(JudgeTest, CallsEndWithinFiftyMillisecondsOfTheirDeadline) {
  const OpId read = FailedRead(1, Code::kTimeout);
  record_.workload.ops[read].deadline = 0.25;
  record_.outcomes[read].end = 1.299;
  EXPECT_THAT(Broken(), IsEmpty());
  for (const double end : {1.301, kForever}) {
    record_.outcomes[read].end = end;
    EXPECT_THAT(Broken(), ElementsAre(Promise::kOnTime));
  }
}

TEST_F(JudgeTest, ACrashIsAViolation) {
  record_.crashes = {"node:1 ended by itself"};
  EXPECT_THAT(Broken(), ElementsAre(Promise::kServersLive));
}

}  // namespace
}  // namespace rangewell::bench
