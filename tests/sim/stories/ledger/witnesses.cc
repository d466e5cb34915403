// Witnesses keep a log's latest tombstones, so what the ledger loses costs those keys and no others.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Witnesses : public Story {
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

  // The third node holds both keys too, in memory. The second knew of the remove, and has failed.
  void BeginWithAHeldDiskAndARemoveThatOnlyADiskKnows(int later_changes) {
    BeginWithAStoppedNode(3);
    MakeAbsent(sim->nodes()[2]);
    ASSERT_TRUE(Remove("removed").ok());
    if (later_changes > 0) LogTombstones(later_changes);
    sim->RunFor(7s);
    sim->Kill(sim->nodes()[1]);
    sim->ReplaceLedger({});
    RestartMetas();
    sim->Resume(sim->nodes()[2]);
    sim->RunFor(20s);
    sim->Start(first());
    Until([&] { return first().Doubts(kept); });
    sim->RunFor(5s);
  }

  void BeginWithARestoreAfterAWipe(int later_changes) {
    BeginWithAStoppedNode(3);
    for (int i = 1; i < 3; ++i) sim->Pause(sim->nodes()[i]);
    sim->RunFor(20s);
    LedgerService::Contents unwitnessed = sim->ledger().contents();
    sim->ReplaceLedger({});
    RestartMetas();
    for (int i = 1; i < 3; ++i) sim->Resume(sim->nodes()[i]);
    sim->RunFor(20s);
    ASSERT_TRUE(Remove("removed").ok());
    if (later_changes > 0) Remove("k");  // So that nothing sound is left to lose.
    for (int i = 0; i < later_changes; ++i) Remove("other " + std::to_string(i));
    sim->ReplaceLedger(std::move(unwitnessed));
    if (GetParam() > 2) RestartMetas();
    sim->RunFor(20s);
  }

  // The third node followed one history, and the second's disk tells of another. Then the first starts.
  void BeginWithTwoLostHistories(bool with_a_remove) {
    BeginWithAStoppedNode(3);
    if (with_a_remove) {  // It must reach that disk's label.
      for (Medium& medium : sim->nodes()[1].media) medium.one_write_fails_in = 0;
    }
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
    sim->RunFor(30s);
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

  void Return() {
    StartFirst();
    EXPECT_CODE(Read("removed", 1, 20s), kMiss);
    EXPECT_FALSE(first().Holds(removed));
  }

  // And not because a repair has brought it back.
  bool ServesTheOtherKey() { return first().Holds(kept) && !first().Doubts(kept) && !copied_back; }
  Program& first() { return sim->nodes()[0]; }

  Version removed, kept;
  bool copied_back = false;
};

INSTANTIATE_TEST_SUITE_P(, Witnesses, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Witnesses, OneLostWriteCostsAnAbsentNodeOnlyThatKey) {
  BeginWithASleeper();
  const LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  for (int times = 0; times < 2; ++times) GoBackTo(before);
  Return();
  EXPECT_TRUE(ServesTheOtherKey());
}

TEST_P(Witnesses, SoItDoesInALongLogOfWhichTheLedgerHasTheRest) {
  BeginWithASleeper();
  LogTombstones(93 + GetParam());  // With one seed, the next tombstone completes a batch.
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  sim->ReplaceLedger(std::move(before));
  RestartMetas();
  sim->RunFor(10s);
  Return();
  EXPECT_TRUE(ServesTheOtherKey());
}

TEST_P(Witnesses, SoItDoesIfTheBackupIsOlderThanAllThatTheyRemember) {
  BeginWithASleeper();
  LedgerService::Contents before = sim->ledger().contents();
  for (int i = 0; i < 18; ++i) RestartMetas(), sim->RunFor(7s);
  ASSERT_TRUE(Remove("removed").ok());
  sim->ReplaceLedger(std::move(before));
  if (GetParam() > 2) RestartMetas();
  sim->RunFor(40s);
  Return();
  if (first().InDoubt()) AcceptTheRiskFor("k");  // It has slept through epochs that nobody remembers.
  EXPECT_TRUE(ServesTheOtherKey());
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
  EXPECT_TRUE(ServesTheOtherKey());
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
  EXPECT_TRUE(ServesTheOtherKey());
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
  EXPECT_TRUE(ServesTheOtherKey());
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
  ExcuseDrop(first(), "k");
  Return();
  Restart(sim->nodes()[5]);
}

TEST_P(Witnesses, TwoHistoriesWithoutAChangeCostADiskNothingAfterAWipe) {
  BeginWithTwoLostHistories(/*with_a_remove=*/false);
  EXPECT_TRUE(first().Doubts(kept));
}

// A known issue. Only the later history's tombstones are logged again.
TEST_P(Witnesses, ButOneRemoveInTheEarlierOfThemStillEmptiesIt) {
  BeginWithTwoLostHistories(/*with_a_remove=*/true);
  EXPECT_FALSE(first().Doubts(kept));
  EXPECT_TRUE(copied_back);
}

TEST_P(Witnesses, ALostRemoveThatTheyHadNoRoomForIsNotUndone) {
  BeginWithASleeper();
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").yes);
  LogTombstones(64);
  GoBackTo(std::move(before));
  ExcuseDrop(first(), "k");
  Return();
}

TEST_P(Witnesses, NorIsOneThatLeftNoTombstoneForAForgottenNode) {
  BeginWithASleeper();
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(sim->Forget("absent").ok());
  sim->RunFor(10s);
  ASSERT_TRUE(Remove("removed").yes);
  ASSERT_TRUE(Head("removed").tombstones().empty());
  GoBackTo(std::move(before));
  ExcuseDrop(first(), "k");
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
  MakeAbsent(first());
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(sim->Forget("absent").ok());
  sim->RunFor(10s);
  ASSERT_TRUE(Remove("removed").yes);
  ASSERT_TRUE(Head("removed").tombstones().empty());
  sim->Kill(sim->nodes()[1]), sim->nodes()[1].media = disks, sim->Start(sim->nodes()[1]);
  Until([&] { return Head("k").has_checkpoint(); });
  sim->RunFor(3s);
  GoBackTo(std::move(before));
  ExcuseDrop(first(), "k");
  Return();
}

TEST_P(Witnesses, OneThatComesAfterTheRepairCostsAbsentNodesOnlyWhatWasRemoved) {
  Begin({.nodes = 4, .metas = 1, .shards = 1, .dated_epochs = true});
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
  sim->RunFor(20s);
  if (GetParam() > 2) Put("meanwhile");
  sim->Resume(late);
  sim->RunFor(20s);
  Return();
  EXPECT_TRUE(ServesTheOtherKey());
}

TEST_P(Witnesses, AStoppedNodesDiskLosesOnlyWhatWasRemoved) {
  BeginWithAStoppedNode(3);
  LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(Remove("removed").ok());
  GoBackTo(std::move(before));
  Return();
  EXPECT_TRUE(ServesTheOtherKey());
}

TEST_P(Witnesses, ItUndoesNoRemoveThatTheyHadNoRoomFor) {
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

TEST_P(Witnesses, NorDoesADiskThatIsAlreadyHeldWhenThoseAreLost) {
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
  sim->Kill(first());
  first().media = std::move(disks);
  sim->Start(first());
  Until([&] { return first().Doubts(removed); });
  sim->RunFor(5s);

  sim->ReplaceLedger({});
  sim->RunFor(20s);
  EXPECT_TRUE(sim->Forget("witnesses").ok());
  sim->RunFor(10s);
  EXPECT_FALSE(first().Holds(removed));
  EXPECT_CODE(Read("removed", 1, 20s), kMiss);
}

TEST_P(Witnesses, AHeldDiskLosesOnlyThatKeyWhenAnotherDiskTellsOfALostRemove) {
  BeginWithAHeldDiskAndARemoveThatOnlyADiskKnows(/*later_changes=*/0);
  sim->Start(sim->nodes()[1]);
  sim->RunFor(30s);
  EXPECT_TRUE(first().Doubts(kept) && sim->nodes()[2].Doubts(kept));
  AcceptTheRiskFor("k");
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  EXPECT_CODE(Read("removed", 1, 20s), kMiss);
  for (Program& node : sim->nodes()) Until([&] { return !node.Holds(removed); });
}

// A known issue. The disk's label no longer says which key that was.
TEST_P(Witnesses, AHeldDiskIsStillEmptiedWhenAnotherDiskTellsOfManyLostChanges) {
  BeginWithAHeldDiskAndARemoveThatOnlyADiskKnows(/*later_changes=*/64);
  ExcuseDrop(first(), "k");
  sim->Start(sim->nodes()[1]);
  const auto dropped = [&](const Program& node) { return !node.node->store().Find(kept); };
  ASSERT_FALSE(dropped(sim->nodes()[2]));
  const auto either = [&] { return dropped(first()) || dropped(sim->nodes()[2]); };
  sim->RunUntil(either, 30s);  // The checker may end the run at the first node's drop.
  EXPECT_TRUE(either());
  sim.reset();
}

// The backup ends with entries that no node saw, so the history after the wipe does not go on from it.
TEST_P(Witnesses, RestoringAWipedLedgerCostsOnlyWhatWasRemovedMeanwhile) {
  BeginWithARestoreAfterAWipe(/*later_changes=*/0);
  Return();
  AcceptTheRiskFor("k");
  EXPECT_CODE(Read("k", 1, 20s), kOk);
  EXPECT_CODE(Read("removed", 1, 20s), kMiss);
  Until([&] { return ServesTheOtherKey(); });
}

TEST_P(Witnesses, NorDoesItUndoARemoveThatTheyHadNoRoomFor) {
  BeginWithARestoreAfterAWipe(/*later_changes=*/64);
  Return();
  EXPECT_FALSE(first().node->store().Find(removed));
}

TEST_P(Witnesses, ARunningServerVouchesForTheDiskOfItsOnlyNode) {
  BeginWithAStoppedNode(1);
  sim->ReplaceLedger({});
  sim->RunFor(GetParam() % 2 == 0 ? 2s : 60s);
  sim->Start(first());
  sim->RunFor(20s);
  EXPECT_CODE(Read("k"), kOk);
}

// Its last run may have been the only witness of a remove.
TEST_P(Witnesses, WithoutThatServerTheDiskIsHeld) {
  BeginWithAStoppedNode(3);
  sim->ReplaceLedger({});
  RestartMetas();
  sim->RunFor(20s);
  sim->Start(first());
  AcceptTheRiskFor("k");
  EXPECT_TRUE(ServesTheOtherKey());
}

TEST_P(Witnesses, ASecondWipeDoesNotCountTheRecalledBatchAsMissed) {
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
  EXPECT_TRUE(ServesTheOtherKey());
}

// The restored head has tombstones, so the repair ends a batch with some of those that came after the
// recalled one. The remove is among them, and no witness has that batch at the wipe.
TEST_P(Witnesses, ButWhatCameAfterThatBatchStillCounts) {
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
