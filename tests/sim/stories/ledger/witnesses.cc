// Witnesses show what the ledger has lost. A node that may have missed it stays out whole, until it is told.
#include "stories/ledger/lost_ledger.h"
#include "stories/messages.h"

namespace rangewell::sim {
namespace {

class Witnesses : public LostLedger {
 protected:
  void PutBoth(uint32_t replicas) {
    Put("removed", replicas);
    Put("k", replicas);
    removed = Latest("removed").version;
    kept = Latest("k").version;
  }

  // The first node has both keys, and is absent.
  void BeginWithASleeper() {
    Begin({.nodes = 6, .metas = 1, .shards = 1});
    PutBoth(6);
    MakeAbsent(first());
  }

  void EmptyAllButTheFirst() {
    for (Program& node : sim->nodes()) {
      if (&node != &first()) sim->Stop(node);
    }
    Until([&] { return std::ranges::count_if(sim->nodes(), &Program::running) == 1; });
    for (Program& node : sim->nodes()) sim->Start(node);
    sim->RunFor(15s);
  }

  // Only a forgotten node has "removed". A remove would log a tombstone, which nodes witness.
  void EndItWithoutATombstone() {
    ASSERT_TRUE(Put("removed", /*replicas=*/1).yes);
    Program& holder = *Holders("removed").at(0);
    sim->Stop(holder);
    Until([&] { return !holder.running(); });
    sim->Start(holder);
    sim->RunFor(3s);
    ASSERT_TRUE(Head("removed").tombstones().empty());
  }

  // The first node has both keys only on its disk, and has failed.
  void BeginWithAStoppedNode(int nodes) {
    Begin({.nodes = nodes, .metas = 1, .replicas = 1, .shards = 1, .node_memory = 2 << 20, .drives = 1});
    for (Medium& medium : first().media) medium.one_write_fails_in = 0;
    PutBoth(nodes);
    const auto in_memory = [&] {
      return first().node->store().Peek(kept) || first().node->store().Peek(removed);
    };
    for (int i = 0; i < 100 && in_memory(); ++i, sim->RunFor(100ms)) Put("other " + std::to_string(i), nodes);
    ASSERT_TRUE(first().Holds(kept) && first().Holds(removed) && !in_memory());
    sim->RunFor(7s);  // For the label.
    sim->Kill(first());
  }

  // The third node has both keys too, in memory. The second knew of the remove, and has failed.
  void BeginWithARemoveThatOnlyADiskKnows() {
    BeginWithAStoppedNode(3);
    MakeAbsent(sim->nodes()[2]);
    ASSERT_TRUE(Remove("removed").ok());
    sim->RunFor(7s);
    sim->Kill(sim->nodes()[1]);
    sim->ReplaceLedger({});
    RestartMetas();
    sim->Resume(sim->nodes()[2]);
    sim->Start(first());
    sim->RunFor(20s);
  }

  void BeginWithARestoreAfterAWipe(int later_changes) {
    BeginWithAStoppedNode(3);
    for (int i = 1; i < 3; ++i) sim->Pause(sim->nodes()[i]);
    sim->RunFor(20s);
    LedgerService::Contents unwitnessed = sim->ledger().contents();
    sim->ReplaceLedger({});
    RestartMetas();
    for (int i = 1; i < 3; ++i) sim->Resume(sim->nodes()[i]);
    RecoverAndKeep();
    sim->RunFor(20s);
    ASSERT_TRUE(Remove("removed").ok());
    if (later_changes > 0) Remove("k");  // So that nothing sound is left to lose.
    for (int i = 0; i < later_changes; ++i) Remove("other " + std::to_string(i));
    sim->ReplaceLedger(std::move(unwitnessed));
    if (GetParam() > 2) RestartMetas();
    RecoverAndKeep();
    sim->RunFor(20s);
  }

  // The third node followed one history, and the second's disk tells of another. Then the first starts.
  void BeginWithTwoLostHistories(bool with_a_remove) {
    BeginWithAStoppedNode(3);
    for (Medium& medium : sim->nodes()[1].media) medium.one_write_fails_in = 0;
    const LedgerService::Contents before = sim->ledger().contents();
    sim->Pause(sim->nodes()[2]);
    RestartMetas();
    sim->RunFor(30s);
    if (with_a_remove) Remove("never put"), sim->RunFor(7s);
    sim->Kill(sim->nodes()[1]);
    sim->ReplaceLedger(before);
    RestartMetas();
    sim->Resume(sim->nodes()[2]);
    sim->RunFor(30s);
    RestartMetas();  // So that this history has the later epoch.
    sim->RunFor(20s);
    sim->ReplaceLedger({});
    RestartMetas();
    sim->Start(sim->nodes()[1]);
    sim->Start(first());
    ExpectAnOrderIsNeeded();
    RecoverAndKeep();
    StartFirst();
  }

  // After a cold takeover, each of these logs a tombstone.
  void LogTombstones(int count) {
    RestartMetas();
    for (int i = 0; i < count; ++i) EXPECT_CODE(Remove("never put " + std::to_string(i)), kOk);
  }

  // Even seeds wipe the ledger instead. With the first two the servers go on running.
  void GoBackTo(LedgerService::Contents backup) {
    sim->ReplaceLedger(GetParam() % 2 == 0 ? LedgerService::Contents() : std::move(backup));
    if (GetParam() > 2) RestartMetas();
    Recover();
    sim->RunFor(40s);
  }

  void StartFirst() {
    sim->on_replica = [this, check = sim->on_replica](Program& node, const node::ReplicaEvent& event) {
      copied_back |=
          &node == &first() && event.kind == node::ReplicaEvent::kPublished && event.version == kept;
      check(node, event);
    };
    first().running() ? sim->Resume(first()) : sim->Start(first());
    sim->RunFor(20s);
  }

  // The log has lost the remove, so the first node's replicas can only be dropped together.
  void Return() {
    StartFirst();
    EXPECT_CODE(Read("removed", 1, 20s), kMiss);
    EXPECT_TRUE(StaysOutWith(first(), removed));
    EXPECT_TRUE(StaysOutWith(first(), kept) || copied_back);  // A repair may have given it another.
    EXPECT_EQ(ExpectAnOrderIsNeeded().unproved, std::vector{first().address});
    RecoverAndDrop();
    sim->RunFor(5s);
    EXPECT_FALSE(first().node->store().Find(removed));
    EXPECT_CODE(Read("removed", 1, 20s), kMiss);
  }

  // And not because a repair has brought it back.
  bool ServesTheOtherKey() { return first().Holds(kept) && !first().StaysOut() && !copied_back; }
  Program& first() { return sim->nodes()[0]; }

  Version removed, kept;
  bool copied_back = false;
};

INSTANTIATE_TEST_SUITE_P(, Witnesses, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Witnesses, OneLostWriteKeepsAnAbsentNodeOut) {
  BeginWithASleeper();
  const LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  for (int times = 0; times < 2; ++times) GoBackTo(before);
  Return();
}

TEST_P(Witnesses, SoItDoesInALongLogOfWhichTheLedgerHasTheRest) {
  BeginWithASleeper();
  LogTombstones(93 + GetParam());  // With one seed, the next tombstone completes a batch.
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  sim->ReplaceLedger(std::move(before));
  RestartMetas();
  Recover();
  sim->RunFor(10s);
  Return();
}

TEST_P(Witnesses, SoItDoesIfTheBackupIsOlderThanAllThatTheyRemember) {
  BeginWithASleeper();
  LedgerService::Contents before = sim->ledger().contents();
  for (int i = 0; i < 18; ++i) RestartMetas(), sim->RunFor(7s);
  ASSERT_TRUE(Remove("removed").ok());
  sim->ReplaceLedger(std::move(before));
  if (GetParam() > 2) RestartMetas();
  Recover();
  sim->RunFor(40s);
  Return();
}

TEST_P(Witnesses, SoItDoesIfAnEarlierOwnerPutItsTombstoneInABatch) {
  BeginWithASleeper();
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  LogTombstones(40);
  RestartMetas();
  sim->RunFor(10s);
  EXPECT_CODE(Remove("one more"), kOk);  // The witnesses then have only what this owner sends.
  for (int times = 0; times < 2; ++times) GoBackTo(before);
  Return();
}

TEST_P(Witnesses, SoItDoesIfEveryWitnessHasStartedSinceThatOwner) {
  BeginWithASleeper();
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  LogTombstones(40);
  RestartMetas();
  for (int i = 1; i < 6; ++i) sim->RunFor(5s), Restart(sim->nodes()[i]);
  sim->RunFor(20s);
  GoBackTo(std::move(before));
  Return();
}

TEST_P(Witnesses, SoItDoesIfTheNextOwnerDiesBeforeItHasReadThatBatch) {
  BeginWithASleeper();
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  LogTombstones(40);
  const uint64_t term = Head("k").history().rbegin()->term();
  RestartMetas();
  Slow(sim->metas()[0].id(), sim->ledger().place().id, 200ms);
  Until([&] { return Head("k").history().rbegin()->term() != term; });
  sim->RunFor(100ms);
  sim->Kill(sim->metas()[0], /*lose_power=*/true);
  sim->RunFor(1s);
  Heal();
  sim->Start(sim->metas()[0]);
  GoBackTo(std::move(before));
  Return();
}

// It is the last tombstone of the last batch but one.
TEST_P(Witnesses, ALostRemoveFromJustBeforeThatBatchIsNotUndone) {
  Begin({.nodes = 6, .metas = 1, .shards = 1});
  PutBoth(6);
  LedgerService::Contents before = sim->ledger().contents();
  MakeAbsent(sim->nodes()[5]);
  LogTombstones(31);
  sim->Pause(first());
  sim->RunFor(20s);
  ASSERT_TRUE(Remove("removed").yes);
  ASSERT_TRUE(Head("removed").tombstones().empty());
  LogTombstones(40);
  RestartMetas();
  sim->RunFor(10s);
  EXPECT_CODE(Remove("one more"), kOk);
  GoBackTo(std::move(before));
  Return();
  Restart(sim->nodes()[5]);
}

TEST_P(Witnesses, TwoHistoriesWithoutAChangeCostADiskNothingAfterAWipe) {
  BeginWithTwoLostHistories(/*with_a_remove=*/false);
  EXPECT_TRUE(ServesTheOtherKey());
}

TEST_P(Witnesses, NorDoesARemoveInTheEarlierOfThem) {
  BeginWithTwoLostHistories(/*with_a_remove=*/true);
  EXPECT_TRUE(ServesTheOtherKey());
}

TEST_P(Witnesses, ALostRemoveAmongManyIsNotUndone) {
  BeginWithASleeper();
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  LogTombstones(64);
  GoBackTo(std::move(before));
  Return();
}

TEST_P(Witnesses, NorIsOneThatLeftNoTombstoneForAForgottenNode) {
  BeginWithASleeper();
  EmptyAllButTheFirst();
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(sim->Forget("absent").ok());
  sim->RunFor(10s);
  EndItWithoutATombstone();
  GoBackTo(std::move(before));
  Return();
}

TEST_P(Witnesses, NorIfThePoolHasSinceGotItsFirstDisk) {
  Begin({.nodes = 6, .metas = 1, .shards = 1, .drives = 1});
  std::vector<Medium> disks;
  for (Program& node : sim->nodes()) {
    node.refitted = true;
    sim->Kill(node), disks = std::exchange(node.media, {}), sim->Start(node);
  }
  sim->RunFor(20s);
  ASSERT_TRUE(sim->Forget("absent").ok());
  Until([&] { return !Head("k").has_checkpoint(); });
  PutBoth(6);
  sim->RunFor(3s);
  const Time before_its_last_sync = Owner("k").process->Now() - 2 * kHeartbeatInterval;
  MakeAbsent(first());
  EmptyAllButTheFirst();
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(sim->Forget("absent").ok());
  sim->RunFor(10s);
  EndItWithoutATombstone();
  sim->Kill(sim->nodes()[1]), sim->nodes()[1].media = disks, sim->Start(sim->nodes()[1]);
  Until([&] { return Head("k").has_checkpoint(); });
  const Stamp checkpoint = wire::StampOf(Head("k").checkpoint());
  EXPECT_GT(checkpoint, StampAt(checkpoint.epoch, before_its_last_sync));
  sim->RunFor(3s);
  GoBackTo(std::move(before));
  Return();
}

TEST_P(Witnesses, NodesThatMissedTheOnlyWitnessAreNotProved) {
  Begin({.nodes = 4, .metas = 1, .shards = 1});
  PutBoth(4);
  sim->RunFor(12s);
  Program& late = sim->nodes()[3];
  for (int i = 0; i < 3; ++i) sim->Pause(sim->nodes()[i]);
  sim->RunFor(30s);
  ASSERT_TRUE(Remove("removed").yes);
  sim->Pause(late);
  sim->Kill(sim->metas()[0]);
  sim->ReplaceLedger({});
  sim->RunFor(12s);
  for (int i = 1; i < 3; ++i) sim->Resume(sim->nodes()[i]);
  sim->Start(sim->metas()[0]);
  EXPECT_EQ(ExpectAnOrderIsNeeded().unproved.size(), 2U);
  sim->Resume(late);
  sim->RunFor(5s);
  EXPECT_EQ(ExpectAnOrderIsNeeded().unproved.size(), 2U);  // It is proved, and shows that they are behind.
  RecoverAndDrop();
  if (GetParam() > 2) Put("meanwhile");
  Return();
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Witnesses, AStoppedNodesDiskStaysOutToo) {
  BeginWithAStoppedNode(3);
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").ok());
  GoBackTo(std::move(before));
  Return();
}

TEST_P(Witnesses, SoDoesACopyOfARunningNodesDisk) {
  BeginWithAStoppedNode(3);
  // This is a copy. The node runs meanwhile, so none is absent, and the tombstones raise no floor.
  std::vector<Medium> disks = first().media;
  sim->Start(first());
  sim->RunFor(2s);
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").ok());
  for (int i = 0; i < 64; ++i) sim->Await(sim->Put(0, "again", 100, 30s)), Remove("again");
  GoBackTo(std::move(before));
  sim->Kill(first());
  first().media = std::move(disks);
  Return();
}

TEST_P(Witnesses, ADiskThatIsOutStaysOutThroughAnotherLoss) {
  BeginWithAStoppedNode(3);
  sim->Start(first());
  Put("again");
  Remove("again");  // The checkpoint moves for this, and then rests for 15 s.
  sim->RunFor(7s);
  sim->Kill(first());
  std::vector<Medium> disks = first().media;
  sim->Start(first());
  sim->RunFor(2s);
  ASSERT_TRUE(Remove("removed").ok());
  for (int i = 0; i < 64; ++i) sim->Await(sim->Put(0, "again", 100, 30s)), Remove("again");
  LedgerService::Contents nearly_all = sim->ledger().contents();
  Remove("again");
  sim->ReplaceLedger(std::move(nearly_all));
  RestartMetas();
  Recover();
  sim->Kill(first());
  first().media = std::move(disks);
  sim->Start(first());
  Until([&] { return StaysOutWith(first(), removed); });
  sim->RunFor(5s);

  sim->ReplaceLedger({});
  sim->RunFor(20s);
  EXPECT_TRUE(StaysOutWith(first(), removed));
  RecoverAndDrop();
  sim->RunFor(10s);
  EXPECT_FALSE(first().Holds(removed));
  EXPECT_CODE(Read("removed", 1, 20s), kMiss);
}

TEST_P(Witnesses, NothingIsProvedOrDroppedWhenOnlyADiskTellsOfALostRemove) {
  BeginWithARemoveThatOnlyADiskKnows();
  ExpectAnOrderIsNeeded();
  sim->Start(sim->nodes()[1]);
  sim->RunFor(30s);
  EXPECT_EQ(ExpectAnOrderIsNeeded().unproved.size(), 3U);
  EXPECT_FALSE(Read("removed", 1, 5s).ok());
  for (const int node : {0, 2}) EXPECT_TRUE(sim->nodes()[node].node->store().Find(kept));
  const Result<meta::RecoveryPlan> plan =
      sim->Recover(meta::RecoveryOptions::kKeep, {sim->nodes()[1].address});
  ASSERT_TRUE(plan.ok());
  sim->RunFor(10s);
  RecoverAndDrop();
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  EXPECT_CODE(Read("removed", 1, 20s), kMiss);
  for (Program& node : sim->nodes()) Until([&] { return !node.Holds(removed); });
}

// The backup ends with entries that no node saw, so the history after the wipe does not go on from it.
TEST_P(Witnesses, RestoringAWipedLedgerUndoesNoRemove) {
  BeginWithARestoreAfterAWipe(/*later_changes=*/0);
  Return();
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  EXPECT_CODE(Read("removed", 1, 20s), kMiss);
}

TEST_P(Witnesses, NorDoesItUndoOneOfMany) {
  BeginWithARestoreAfterAWipe(/*later_changes=*/64);
  Return();
  EXPECT_FALSE(first().node->store().Find(removed));
}

TEST_P(Witnesses, TheDiskOfTheOnlyNodeIsKeptByOrder) {
  BeginWithAStoppedNode(1);
  sim->ReplaceLedger({});
  sim->RunFor(GetParam() % 2 == 0 ? 2s : 60s);
  sim->Start(first());
  sim->RunFor(2s);
  ExpectAnOrderIsNeeded();
  RecoverAndKeep();
  sim->RunFor(20s);
  EXPECT_CODE(Read("k"), kOk);
}

// Its last run may have been the only witness of a remove.
TEST_P(Witnesses, SoIsADiskThatComesLater) {
  BeginWithAStoppedNode(3);
  sim->ReplaceLedger({});
  RestartMetas();
  Recover();
  sim->RunFor(20s);
  sim->Start(first());
  Until([&] { return StaysOutWith(first(), kept); });
  RecoverAndKeep();
  sim->RunFor(5s);
  EXPECT_TRUE(ServesTheOtherKey());
}

// No label vouches for that disk, so nothing but its inventory tells the owner which keys need a tombstone.
TEST_P(Witnesses, ARemoveWhileAKeptDiskIsBeingListedIsNotUndone) {
  BeginWithAStoppedNode(1);
  for (int i = 0; i < 3; ++i) sim->AddNode();
  sim->RunFor(20s);
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(30s);
  ASSERT_TRUE(sim->Forget("absent").ok());
  sim->RunFor(60s);  // For a checkpoint, after which a key that is not in the index needs no tombstone.
  sim->Start(first());
  Until([&] { return StaysOutWith(first(), kept); });
  sim->RunFor(5s);

  Slow(first().id(), sim->metas()[0].id(), 400ms);
  const uint64_t inventories = Messages("inventory");
  RecoverAndKeep();
  Until([&] { return Messages("inventory") > inventories; });
  ASSERT_TRUE(Remove("removed").ok());
  sim->RunFor(5s);
  EXPECT_CODE(Read("removed"), kMiss);
  EXPECT_TRUE(ServesTheOtherKey());
}

TEST_P(Witnesses, ARemoveBeforeTwoWipesIsNotUndone) {
  Begin({.nodes = 6, .metas = 1, .shards = 1});
  PutBoth(6);
  MakeAbsent(sim->nodes()[5]);
  const bool many = GetParam() % 2 == 0;
  LogTombstones(many ? 62 : 10);
  sim->Resume(sim->nodes()[5]);
  sim->RunFor(5s);
  MakeAbsent(first());
  for (const char* key : {"removed", "one more"}) {
    ASSERT_TRUE(Remove(key).ok());
    GoBackTo({});
  }
  Return();
}

TEST_P(Witnesses, NorIsOneBeforeARestoreAndAWipe) {
  Begin({.nodes = 6, .metas = 1, .shards = 1});
  PutBoth(6);
  MakeAbsent(sim->nodes()[5]);
  LogTombstones(20);
  const LedgerService::Contents backup = sim->ledger().contents();
  LogTombstones(12);
  sim->Resume(sim->nodes()[5]);
  sim->RunFor(5s);
  MakeAbsent(first());
  ASSERT_TRUE(Remove("removed").ok());
  LogTombstones(15);
  GoBackTo(backup);
  LogTombstones(40);
  GoBackTo({});
  Return();
}

}  // namespace
}  // namespace rangewell::sim
