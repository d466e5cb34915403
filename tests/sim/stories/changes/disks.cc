// A node that starts from a disk keeps its objects, and no disk brings back one that was removed or replaced.
#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"
#include "node/store/disk.h"
#include "stories/ledger/overflow.h"
#include "stories/story.h"
#include "wire/fields.h"

namespace rangewell::sim {
namespace {

using meta::Stats;

class Disks : public Story {
 protected:
  static constexpr Duration kLabelled = 7s;
  static constexpr Duration kCheckpointed = 30s;

  // Leaves "k" on one node's disk, and nowhere else.
  void BeginWithOneCopy(std::optional<int> drives = {}) {
    Begin({.nodes = 3,
           .shards = 1,
           .node_memory = 2 << 20,
           .drives = drives.value_or(1 + GetParam() % 2),
           .drift_ppm = 40'000});
    for (Program& node : sim->nodes()) {
      node.refitted = true;
      for (Medium& medium : node.media) medium.one_write_fails_in = 0;
    }
    sim->RunFor(12s);  // The first views are retired.
    Call& put = sim->Put(0, "k", kSize, 30s, /*replicas=*/1);
    put.ttl = ttl;
    sim->Await(put);
    holder = Holders("k").at(0);
    version = Latest("k").version;
    PutUntil([&] { return !holder->node->store().Peek(version); });
    ASSERT_TRUE(holder->Holds(version));
    sim->RunFor(kLabelled);
    backup = holder->media;
  }

  void PutUntil(const std::function<bool()>& enough) {
    while (!enough() && puts < 1000 && !sim->violations().any()) {
      Put("other " + std::to_string(puts++), /*replicas=*/1);
      sim->RunFor(100ms);
    }
    ASSERT_TRUE(enough());
  }

  void Lose(const std::string& key) {
    for (Program* node : Holders(key)) {
      sim->on_damage(*node, Latest(key).version);
      node->node->store().ReportDamage(Latest(key).version);
    }
  }

  // Odd seeds stall the drive that has "k", and even ones fail its reads.
  void Silence() {
    Medium& medium = holder->media[holder->CopyOf(version).medium];
    (GetParam() % 2 == 1 ? medium.stalled : medium.reads_fail) = true;
    for (const node::Holding& holding : holder->node->store().List()) {
      if (holder->node->store().Peek(holding.version)) continue;
      holder->found[holding.version] = holder->CopyOf(holding.version);
      sim->on_damage(*holder, holding.version);
    }
  }
  void EndSilence() {
    for (Medium& medium : holder->media) medium.stalled = medium.reads_fail = false;
  }
  uint64_t HeldDrives() const { return holder->node->store().disk_counters()->held_drives; }

  void AwaitMissForSilence() {
    const Instant silent_from = sim->now();
    while (Read("k").status.code() != Code::kMiss) ASSERT_LT(sim->now(), silent_from + 13s);
    EXPECT_GT(sim->now(), silent_from + 9s);
    sim->RunFor(1s);
    EXPECT_EQ(HeldDrives(), 1U);
  }

  // Long enough for the checkpoint to pass any label that does not hold it back.
  void ChangeOtherKeys() {
    for (int i = 0; i < 4; ++i) {
      EXPECT_CODE(Put("changing"), kOk);
      EXPECT_CODE(Remove("changing"), kOk);
      sim->RunFor(kCheckpointed);
    }
  }

  // The log turns over, and then again under new servers that never heard of the holder.
  void Overflow() {
    sim->RunFor(kCheckpointed);
    const Stamp checkpoint = wire::StampOf(Head("k").checkpoint());
    ChangeManyOtherKeys(*sim);
    ASSERT_GT(wire::StampOf(Head("k").base()), checkpoint);
    RestartMetas();
    ChangeManyOtherKeys(*sim);
  }

  // The first seeds change "k" before the log turns over, and the later ones when the index has forgotten it.
  void ExpectEndedThroughOverflows(const std::function<void()>& change) {
    BeginWithOneCopy();
    sim->Kill(*holder);
    GetParam() <= 2 ? sim->RunFor(kCheckpointed) : Overflow();
    change();
    Overflow();
    sim->Start(*holder);
    ExpectNeverServed(*holder);
  }

  // The pool forgets the key, and then forgets a second version too.
  void LoseAndReplace(const std::function<void()>& between) {
    Lose("k");
    sim->RunFor(100ms);
    between();
    EXPECT_TRUE(Put("k", /*replicas=*/1).yes);
    Lose("k");
    sim->RunFor(100ms);
  }

  // The holder restarts without its drives. With even seeds its machine has rebooted.
  void LeaveOut() {
    sim->Kill(*holder, /*lose_power=*/GetParam() % 2 == 0);
    backup = std::exchange(holder->media, {});
    sim->Start(*holder);
  }
  // Likewise, but at a new address, and with these drives.
  Program& LeaveOutAtANewAddress(size_t missing, size_t blank) {
    Program& moved = sim->AddNode();
    sim->Kill(moved);
    sim->Kill(*holder, /*lose_power=*/GetParam() % 2 == 0);
    backup = std::exchange(holder->media, {});
    moved.refitted = true;
    moved.missing_drives = missing;
    moved.media = std::vector<Medium>(blank);
    sim->Start(moved);
    sim->RunFor(1s);
    return moved;
  }
  size_t CountLeftOut() { return Owner("k").meta->Describe().drives_left_out_size(); }

  void StartFromBackup(Program& node) {
    sim->Kill(node, /*lose_power=*/GetParam() % 4 < 2);
    node.media = backup;
    sim->Start(node);
    ASSERT_TRUE(node.unjudged.contains(version));
  }

  void Forget(const std::string& address) {
    Client(0).client->ForgetAsync(address, {}, [](const auto& done) { EXPECT_TRUE(done.ok()); });
    sim->RunFor(kCheckpointed);
  }

  Status Drain(Program& node) {
    const auto outcome = std::make_shared<std::optional<Status>>();
    sim->Drain(0, node, 2min, [outcome](const Status& status) { *outcome = status; });
    Until([&] { return outcome->has_value(); });
    return outcome->value_or(Status(Code::kTimeout, ""));
  }

  void BeginWithAClone() {
    BeginWithOneCopy();
    Program& clone = NodeOtherThan(*holder);
    StartFromBackup(clone);
    ExpectServed(clone);
    sim->RunFor(kCheckpointed);
    Forget("absent");  // Or the drives that the clone replaced would be awaited.
  }

  // The other node has no disks. After `last`, odd seeds wipe the ledger, and even ones restore it.
  void LeaveOutAndForgetAnother(const std::function<void()>& last) {
    BeginWithOneCopy();
    PutUntil([&] { return holder->node->stats().disk_replicas > 2; });
    sim->RunFor(kLabelled);
    sim->Kill(*holder);
    backup = std::exchange(holder->media, {});
    sim->Start(*holder);
    sim->RunFor(kCheckpointed);
    Program& other = NodeOtherThan(*holder);
    sim->Kill(other);
    other.media.clear();
    sim->Start(other);
    sim->RunFor(kCheckpointed);
    const LedgerService::Contents before = sim->ledger().contents();
    sim->Kill(other, /*lose_power=*/true);
    sim->RunFor(kCheckpointed);
    Forget(other.address);
    last();
    sim->ReplaceLedger(GetParam() % 2 == 0 ? before : LedgerService::Contents());
    RestartMetas();
    RecoverAndKeep();
    sim->RunFor(kCheckpointed);
  }

  // The servers stop, and the log is made as release 217af9ec would have left it.
  void StopAsAnOlderRelease() {
    for (Program& meta : sim->metas()) sim->Kill(meta);
    sim->RunFor(1s);
    wire::LogHead head = Head("k");
    head.clear_drives();
    head.clear_generation();
    LedgerService::Contents contents = sim->ledger().contents();
    wire::NodeNames members;
    for (const meta::RunHash run : Views().latest().members) *members.add_nodes() = Views().Find(run)->name;
    head.add_views()->set_members(1);
    contents.cells[meta::keys::List(1, 1)] = *meta::CheckedCell(meta::keys::List(1, 1), members).value;
    contents.cells.at(HeadCell("k")) = *meta::CheckedCell(HeadCell("k"), head).value;
    sim->ledger().Replace(std::move(contents));
  }

  // While the holder runs without its drives, the ledger is wiped, and a witness is paused. Gives that.
  Program& LeaveOutThroughAWipe() {
    sim->Kill(*holder);
    backup = std::exchange(holder->media, std::vector<Medium>(1));
    holder->media[0].one_write_fails_in = 0;
    sim->Start(*holder);
    sim->RunFor(kCheckpointed);
    PutUntil([&] { return holder->node->stats().disk_replicas > 0; });
    sim->RunFor(kLabelled);
    Program& witness = NodeOtherThan(*holder);
    sim->Pause(witness);
    sim->ReplaceLedger({});
    RestartMetas();
    RecoverAndKeep();
    sim->RunFor(2 * kCheckpointed);
    EXPECT_FALSE(holder->StaysOut());
    return witness;
  }

  // It keeps its memory, and is left paused. `media` gets the disks that it had.
  void SwapDisks(Program& node, std::vector<Medium>& media) {
    const auto before = node.node->store().List();
    sim->StopToRestart(node, [&](node::KeptMemory&) { node.media.swap(media); });
    Until([&] { return node.paused(); });
    for (const node::Holding& held : before) {
      if (node.node->store().Find(held.version)) continue;
      sim->on_replica(node, {node::ReplicaEvent::kDamaged, held.key, held.version, {}});
      sim->on_lost_by_drive(node, {held.version});
    }
  }

  // Gives another node than the holder, which has "in memory" there. With even seeds it has no disks.
  Program& BeginWithKeptMemory() {
    BeginWithOneCopy();
    Program& node = NodeOtherThan(*holder);
    if (GetParam() % 2 == 0) {
      sim->Kill(node);
      node.media.clear();
      sim->Start(node);
      sim->RunFor(3s);
    }
    EXPECT_TRUE(Put("in memory", /*replicas=*/3).yes);
    return node;
  }

  // With the later seeds it restarts once more, before any owner has judged its disks.
  void ResumeFromBackup(Program& node) {
    SwapDisks(node, backup);
    ASSERT_TRUE(node.unjudged.contains(version));
    if (GetParam() > 2) {
      CutFromMetas(node);
      sim->Resume(node);
      sim->RunFor(2s);
      sim->StopToRestart(node);
      Until([&] { return node.paused(); });
      Heal();
    }
    sim->Resume(node);
  }

  // Restarts the holder with the backup as well as its own disks. Odd seeds put the backup first, and with
  // the later seeds it keeps its memory.
  void RestartBesideBackup() {
    const auto add_backup = [&] {
      auto& media = holder->media;
      media.insert(GetParam() % 2 == 1 ? media.begin() : media.end(), backup.begin(), backup.end());
    };
    if (GetParam() <= 2) return sim->Kill(*holder), add_backup(), sim->Start(*holder);
    sim->StopToRestart(*holder, [&](node::KeptMemory&) { add_backup(); });
    Until([&] { return holder->paused(); });
    sim->Resume(*holder);
  }

  static bool HasLease(Program& node) { return node.node->store().leases().CoverAll(node.process->Now()); }
  void AwaitLease(Program& node) {
    Until([&] { return HasLease(node); });
  }

  void ExpectServed(Program& node) {
    AwaitLease(node);
    EXPECT_CODE(Read("k", 0, 5s), kOk);
    EXPECT_TRUE(node.node->store().Find(version));
  }

  void ExpectNeverServed(Program& node) {
    AwaitLease(node);
    EXPECT_FALSE(node.node->store().Find(version));
  }

  std::optional<Duration> ttl;  // Of "k".
  Program* holder = nullptr;
  Version version;
  std::vector<Medium> backup;
  int puts = 0;
};

INSTANTIATE_TEST_SUITE_P(, Disks, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Disks, OutliveEveryKindOfRestart) {
  BeginWithOneCopy();
  Restart(*holder);
  Restart(*holder);
  ExpectServed(*holder);
  sim->Kill(*holder, /*lose_power=*/true);
  sim->Start(*holder);
  ExpectServed(*holder);
  sim->StopToRestart(*holder);
  Until([&] { return holder->paused(); });
  sim->Resume(*holder);
  ExpectServed(*holder);
}

TEST_P(Disks, AreAwaitedThroughChangesAndTakeovers) {
  BeginWithOneCopy();
  GetParam() % 4 < 2 ? sim->Stop(*holder) : sim->Kill(*holder, /*lose_power=*/true);
  for (int i = 0; i < 4; ++i) {
    sim->RunFor(kCheckpointed);
    EXPECT_CODE(Put("changing"), kOk);
    EXPECT_CODE(Remove("changing"), kOk);
    if (i == 1) RestartMetas();
  }
  sim->Start(*holder);
  ExpectServed(*holder);
}

TEST_P(Disks, OutliveALossOfPowerToTheWholePoolWithNoMissBetween) {
  BeginWithOneCopy();
  for (auto* group : {&sim->nodes(), &sim->metas()}) {
    for (Program& program : *group) sim->Kill(program, /*lose_power=*/true), sim->Start(program);
  }
  while (!HasLease(*holder)) ASSERT_NE(Read("k", 0, 100ms).status.code(), Code::kMiss);
  ExpectServed(*holder);
}

TEST_P(Disks, KeepAnObjectsExpiryThroughALossOfPower) {
  ttl = 30s;
  BeginWithOneCopy();
  StartFromBackup(*holder);
  ExpectServed(*holder);
  const bool down = GetParam() % 2 == 0;
  if (down) sim->Kill(*holder, /*lose_power=*/true);
  sim->RunFor(Latest("k").readable_until - sim->now());
  if (down) sim->Start(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, BringBackNothingThatWasCleared) {
  BeginWithOneCopy();
  if (GetParam() == 1) sim->Kill(*holder);
  if (GetParam() == 2) Lose("k"), sim->RunFor(100ms);
  EXPECT_CODE(sim->Await(sim->Clear(0)), kOk);
  if (GetParam() == 3) RestartMetas();
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, ARemoveDoesNotRelyOnAClearThatFails) {
  BeginWithOneCopy();
  Program& owner = Owner("k");
  Slow(owner.id(), holder->id(), 100ms);
  NextLogWrite("k", LedgerService::Mishap::kNone, 400ms);
  sim->Clear(1, 50ms);
  sim->RunFor(30ms);
  const Call& remove = sim->Remove(0, "k");
  sim->RunFor(200ms);
  EXPECT_FALSE(holder->Holds(version));
  EXPECT_FALSE(remove.ended());  // No tombstone is in the ledger yet, and the disk still names the version.
  EXPECT_CODE(sim->Await(remove), kOk);
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, MayBeMovedToAnotherNode) {
  BeginWithOneCopy();
  sim->Kill(*holder);
  StartFromBackup(NodeOtherThan(*holder));
  ExpectServed(NodeOtherThan(*holder));
}

TEST_P(Disks, ARemoveJustBeforeTheCrashHolds) {
  BeginWithOneCopy();
  EXPECT_TRUE(Remove("k").yes);
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, AClearWhileTheNodeIsAwayHolds) {
  BeginWithOneCopy();
  sim->Kill(*holder);
  EXPECT_CODE(sim->Await(sim->Clear(0)), kOk);
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
  EXPECT_EQ(holder->node->stats().replicas, 0U);
}

TEST_P(Disks, AnObjectExpiresOnTimeThroughACrash) {
  ttl = 90s;
  BeginWithOneCopy();
  StartFromBackup(*holder);
  ExpectServed(*holder);
  if (GetParam() % 4 < 2) sim->Kill(*holder, /*lose_power=*/true);
  sim->RunFor(100s);
  sim->Start(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, WhatWasDroppedBeforeALabelIsNotFound) {
  BeginWithOneCopy();
  LoseAndReplace([&] { sim->RunFor(kCheckpointed); });
  Restart(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, ARemoveHoldsThoughItsTombstoneIsYetToBeLoaded) {
  BeginWithOneCopy();
  EXPECT_TRUE(Remove("k").yes);
  for (int i = 0; i < 40; ++i) Put("changing"), Remove("changing");
  RestartMetas();
  StartFromBackup(*holder);
  sim->ledger().loses_read = [&] { return Head("k").history_size() > 0 && sim->dice().Percent(50); };
  ExpectNeverServed(*holder);
  sim->ledger().loses_read = [] { return false; };
}

TEST_P(Disks, ACloneIsServedBesideItsOriginalAndARemoveEndsBoth) {
  BeginWithOneCopy();
  Program& clone = NodeOtherThan(*holder);
  StartFromBackup(clone);
  ExpectServed(clone);
  EXPECT_TRUE(Remove("k").yes);
  EXPECT_FALSE(holder->Holds(version) || clone.Holds(version));
  StartFromBackup(clone);
  ExpectNeverServed(clone);
}

TEST_P(Disks, AStandbyKnowsOfADisksObjectsBeforeTheyAreServed) {
  BeginWithOneCopy();
  Lose("k");
  sim->RunFor(1s);
  Program& owner = Owner("k");
  Slow(owner.id(), Standby("k").id(), 1s);
  StartFromBackup(*holder);
  AwaitLease(*holder);
  const bool served = holder->node->store().Find(version).has_value();
  sim->Kill(owner, /*lose_power=*/true);
  Cut(owner.id());
  CutFromMetas(*holder);
  EXPECT_CODE(Remove("k"), kOk);
  EXPECT_FALSE(served && HasLease(*holder));
}

TEST_P(Disks, ARecentCopyBringsBackNoVersionThatWasLostAndReplaced) {
  BeginWithOneCopy();
  LoseAndReplace([] {});
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, NorIfItWasReplacedUnderTheNextOwner) {
  BeginWithOneCopy();
  LoseAndReplace([&] {
    sim->Pause(NodeOtherThan(*holder));  // It holds the checkpoint back.
    sim->RunFor(1s);
    sim->Kill(Owner("k"));
    sim->RunFor(20s);
  });
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, AnOldCopyIsRefusedOnceTheLogHasComeRound) {
  BeginWithOneCopy(/*drives=*/1);
  PutUntil([&] { return !holder->Holds(version); });
  const Stamp evicted = StampAt(Head("k").checkpoint().epoch(), Owner("k").loops.front()->Now());
  // A checkpoint moves only to pass some drop, and the eviction's was up to 100 ms before that stamp.
  ASSERT_TRUE(Remove("other " + std::to_string(puts - 1)).yes);
  Until([&] { return wire::StampOf(Head("k").checkpoint()) > evicted; });
  sim->RunFor(1s);
  const uint64_t tombstones = Total(&Stats::tombstones);
  LoseAndReplace([] {});
  EXPECT_EQ(Total(&Stats::tombstones), tombstones);
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, PutsNeedNoTombstonesSoonAfterATakeoverOrAReboot) {
  BeginWithOneCopy();
  sim->Kill(*holder, /*lose_power=*/true);
  RestartMetas();
  sim->Start(*holder);
  sim->RunFor(2 * kCheckpointed);
  EXPECT_EQ(Head("k").checkpoint().epoch(), Head("k").history().rbegin()->epoch());
  ExpectServed(*holder);
}

TEST_P(Disks, NoneUndoesARemoveThatTheLedgerHasLost) {
  BeginWithOneCopy();
  const LedgerService::Contents before = sim->ledger().contents();
  EXPECT_TRUE(Remove("k").yes);
  sim->RunFor(1s);
  sim->ReplaceLedger(GetParam() % 4 < 2 ? before : LedgerService::Contents());
  RestartMetas();
  StartFromBackup(*holder);
  EXPECT_FALSE(sim->RunUntil([&] { return HasLease(*holder); }, 30s));
  EXPECT_FALSE(Read("k", 0, 30s).ok());
  RecoverAndDrop();
  EXPECT_CODE(Read("k", 0, 30s), kMiss);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, ThoseOfAReplacedPoolAreEmptiedAndUsed) {
  BeginWithOneCopy();
  sim->Kill(*holder);
  sim->RestoreLedger(sim->ledger().contents());
  sim->RunFor(30s);
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
  EXPECT_EQ(holder->node->stats().replicas, 0U);
  PutUntil([&] { return holder->node->stats().demotions > 0; });
}

TEST_P(Disks, KeptMemoryBringsBackNothingFromAnOldCopy) {
  BeginWithOneCopy();
  LoseAndReplace([&] { sim->RunFor(kCheckpointed); });
  for (int i = 0; i < puts; ++i) Remove("other " + std::to_string(i));
  Put("in memory", /*replicas=*/3);
  sim->StopToRestart(*holder, [&](node::KeptMemory&) { std::ranges::copy(backup, holder->media.begin()); });
  Until([&] { return holder->paused(); });
  for (const node::Holding& found : holder->node->store().List()) {
    if (!holder->node->store().Peek(found.version)) holder->unjudged[found.version] = found.key;
  }
  ASSERT_TRUE(holder->unjudged.contains(version));
  sim->Resume(*holder);
  ExpectNeverServed(*holder);
  EXPECT_TRUE(holder->Holds(Latest("in memory").version));
}

TEST_P(Disks, MayBeMovedToANodeThatKeepsItsMemory) {
  Program& node = BeginWithKeptMemory();
  sim->Kill(*holder);
  backup = holder->media;
  sim->RunFor(kCheckpointed);
  ResumeFromBackup(node);
  ExpectServed(node);
  EXPECT_TRUE(node.Holds(Latest("in memory").version));
}

TEST_P(Disks, BringBackNothingRemovedBesideKeptMemory) {
  Program& node = BeginWithKeptMemory();
  EXPECT_TRUE(Remove("k").yes);
  ResumeFromBackup(node);
  ExpectNeverServed(node);
}

TEST_P(Disks, OneThatIsTooOldCostsNoKeptMemoryThoughTheCheckpointHasPassedThatToo) {
  Program& node = BeginWithKeptMemory();
  LoseAndReplace([&] { sim->RunFor(kCheckpointed); });
  ResumeFromBackup(node);
  sim->Pause(node);
  sim->RunFor(5s);
  Put("changing"), Remove("changing");
  sim->RunFor(kCheckpointed);
  sim->Resume(node);
  ExpectNeverServed(node);
  EXPECT_TRUE(node.Holds(Latest("in memory").version));
}

// The pool has no disks meanwhile, so a put of either key would have left no tombstone.
TEST_P(Disks, DoNotVouchForTheMemoryOfAForgottenNode) {
  BeginWithOneCopy();
  for (Program& node : sim->nodes()) sim->Kill(node), node.media.clear(), sim->Start(node);
  sim->RunFor(kCheckpointed);
  Client(0).client->ForgetAsync("absent", {}, [](const auto& done) { EXPECT_TRUE(done.ok()); });
  sim->RunFor(kCheckpointed);
  Put("in memory", /*replicas=*/3);
  Put("unchanged", /*replicas=*/3);
  const Version removed = Latest("in memory").version, unchanged = Latest("unchanged").version;
  SwapDisks(*holder, backup);
  sim->RunFor(kCheckpointed);
  Client(0).client->ForgetAsync(holder->address, {}, [](const auto& done) { EXPECT_TRUE(done.ok()); });
  sim->RunFor(kCheckpointed);
  EXPECT_TRUE(Remove("in memory").yes);
  sim->Resume(*holder);
  AwaitLease(*holder);
  EXPECT_FALSE(holder->node->store().Find(removed));
  EXPECT_FALSE(holder->node->store().Find(unchanged));
}

TEST_P(Disks, MayBeLeftOutOfOneStart) {
  BeginWithOneCopy();
  Put("in memory", /*replicas=*/3);
  backup.clear();
  SwapDisks(*holder, backup);
  sim->Resume(*holder);
  AwaitLease(*holder);
  ResumeFromBackup(*holder);
  ExpectServed(*holder);
}

// Each seed spoils one of the two slots, just after the checkpoint has moved.
TEST_P(Disks, OutliveTheLossOfEitherLabel) {
  BeginWithOneCopy(/*drives=*/1);
  const auto geometry = holder->node->store().disk()->tier().logs()[0]->geometry();
  for (int i = 0; i < 5; ++i) {
    sim->RunFor(kCheckpointed + i * 1s);
    const Stamp before = wire::StampOf(Head("k").checkpoint());
    Put("changing"), Remove("changing");
    Until([&] { return wire::StampOf(Head("k").checkpoint()) != before; });
    sim->Kill(*holder);
    holder->media[0].Write(geometry.EndOfLabel(GetParam() % 2) - storage::kBlockBytes,
                           std::vector<std::byte>(storage::kBlockBytes));
    backup = holder->media;
    StartFromBackup(*holder);
    ExpectServed(*holder);
  }
}

TEST_P(Disks, OutliveALastLabelThatWasNotWritten) {
  BeginWithOneCopy();
  for (Medium& medium : holder->media) medium.one_write_fails_in = 1;
  sim->StopToRestart(*holder);
  Until([&] { return holder->paused(); });
  for (Medium& medium : holder->media) medium.one_write_fails_in = 0;
  sim->Resume(*holder);
  ExpectServed(*holder);
}

// With the later seeds the node crashes once more, before any owner has judged them.
TEST_P(Disks, OfSeveralNodesAreEachJudgedByTheirOwnLabel) {
  BeginWithOneCopy(/*drives=*/1);
  LoseAndReplace([&] { sim->RunFor(kCheckpointed); });
  Program& node = NodeOtherThan(*holder);
  PutUntil([&] { return node.node->stats().demotions > 0; });
  sim->RunFor(kLabelled);
  const uint64_t saved = node.node->stats().disk_replicas;
  sim->Kill(node);
  backup.insert(backup.begin() + GetParam() % 2, node.media[0]);
  sim->RunFor(kCheckpointed);
  StartFromBackup(node);
  if (GetParam() > 2) {
    Until([&] { return Views().latest().voters.size() == 3; });
    CutFromMetas(node);
    sim->RunFor(kLabelled);
    Restart(node);
    Heal();
  }
  ExpectNeverServed(node);
  EXPECT_EQ(node.node->stats().disk_replicas, saved);
}

TEST_P(Disks, AnOldCopyCostsItsOriginalNothing) {
  BeginWithOneCopy();
  Put("changing"), Remove("changing");
  sim->RunFor(kCheckpointed);
  const uint64_t saved = holder->node->stats().disk_replicas;
  RestartBesideBackup();
  ExpectServed(*holder);
  EXPECT_EQ(holder->node->stats().disk_replicas, saved);
  sim->RunFor(kLabelled);
  Restart(*holder);
  ExpectServed(*holder);
}

TEST_P(Disks, AnOldCopyBringsNothingBackBesideItsOriginal) {
  BeginWithOneCopy();
  LoseAndReplace([&] { sim->RunFor(kCheckpointed); });
  RestartBesideBackup();
  ASSERT_TRUE(holder->unjudged.contains(version));
  ExpectNeverServed(*holder);
}

TEST_P(Disks, ARecentCopyBringsNothingBackBesideItsOriginal) {
  BeginWithOneCopy();
  EXPECT_TRUE(Remove("k").yes);
  RestartBesideBackup();
  ASSERT_TRUE(holder->unjudged.contains(version));
  ExpectNeverServed(*holder);
}

// With the later seeds only the ledger remembers it.
TEST_P(Disks, OneThatIsLeftOutIsAwaited) {
  BeginWithOneCopy();
  LeaveOut();
  if (GetParam() > 2) RestartMetas();
  ChangeOtherKeys();
  EXPECT_EQ(CountLeftOut(), backup.size());
  if (GetParam() > 2) RestartMetas(), ChangeOtherKeys();
  StartFromBackup(*holder);
  ExpectServed(*holder);
  Until([&] { return CountLeftOut() == 0; });
}

TEST_P(Disks, OneThatIsLeftOutMayReturnOnAnotherNodeOfAPoolThatHadNoneMeanwhile) {
  BeginWithOneCopy();
  LeaveOut();
  for (Program& node : sim->nodes()) sim->Kill(node), node.media.clear(), sim->Start(node);
  ChangeOtherKeys();
  StartFromBackup(NodeOtherThan(*holder));
  ExpectServed(NodeOtherThan(*holder));
}

TEST_P(Disks, OneThatWasLeftOutBringsBackNothingThatWasReplaced) {
  BeginWithOneCopy();
  LeaveOut();
  ChangeOtherKeys();
  if (GetParam() > 2) RestartMetas();
  EXPECT_TRUE(Put("k", /*replicas=*/1).yes);
  Lose("k");
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, OneThatIsLeftOutCanBeForgotten) {
  BeginWithOneCopy();
  LeaveOut();
  RestartMetas();
  sim->RunFor(kCheckpointed);
  Client(0).client->ForgetAsync("absent", {}, [](const auto& done) { EXPECT_TRUE(done.ok()); });
  sim->RunFor(kCheckpointed);
  const uint64_t tombstones = Total(&Stats::tombstones);
  EXPECT_TRUE(Put("k").yes);
  EXPECT_EQ(Total(&Stats::tombstones), tombstones);
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, ButItIsNotForgottenWithAnotherNode) {
  BeginWithOneCopy();
  LeaveOut();
  Program& other = NodeOtherThan(*holder);
  sim->Kill(other);
  sim->RunFor(kCheckpointed);
  Client(0).client->ForgetAsync(other.address, {}, [](const auto& done) { EXPECT_TRUE(done.ok()); });
  ChangeOtherKeys();
  EXPECT_EQ(CountLeftOut(), backup.size());
  StartFromBackup(*holder);
  ExpectServed(*holder);
}

// These two are known issues.
TEST_P(Disks, ButACopyThatIsTwentySecondsOldCanStillBeEmptied) {
  BeginWithOneCopy();
  sim->RunFor(18s);
  Put("changing"), Remove("changing");
  sim->RunFor(2s);
  StartFromBackup(*holder);
  AwaitLease(*holder);
  KNOWN_ISSUE(holder->node->store().Find(version));
}

TEST_P(Disks, PutsStillWaitForTheLedgerAfterATakeoverWhileOneIsLeftOut) {
  BeginWithOneCopy();
  LeaveOut();
  RestartMetas();
  sim->RunFor(2 * kCheckpointed);
  const uint64_t tombstones = Total(&Stats::tombstones);
  EXPECT_TRUE(Put("new").yes);
  KNOWN_ISSUE(Total(&Stats::tombstones) == tombstones);
}

TEST_P(Disks, ThoseOfANodeThatIsDownOutlastAnyChangesOfOtherKeys) {
  BeginWithOneCopy();
  sim->Kill(*holder, /*lose_power=*/GetParam() % 2 == 0);
  Overflow();
  sim->Start(*holder);
  ExpectServed(*holder);
  sim->RunFor(kCheckpointed);
  EXPECT_EQ(Head("k").receipt_cells_size(), 1);  // For its earlier run, which may yet be alive.
  ASSERT_TRUE(sim->Forget("absent").ok());
  EXPECT_EQ(Head("k").receipt_cells_size(), 0);
  Restart(*holder);
  ExpectServed(*holder);
}

// The run that had it leaves the log as soon as its successor has listed.
TEST_P(Disks, SoDoesOneThatIsLeftOutAfterAnOrderlyStop) {
  BeginWithOneCopy();
  sim->Stop(*holder);
  Until([&] { return !holder->running(); });
  LeaveOut();
  Overflow();
  StartFromBackup(*holder);
  ExpectServed(*holder);
}

TEST_P(Disks, SoDoesOneThatIsLeftOutAndItStaysNamed) {
  BeginWithOneCopy();
  LeaveOut();
  Overflow();
  EXPECT_EQ(CountLeftOut(), backup.size());
  const uint64_t tombstones = Total(&Stats::tombstones);
  EXPECT_TRUE(Put("new").yes);
  EXPECT_EQ(Total(&Stats::tombstones), tombstones);
  StartFromBackup(NodeOtherThan(*holder));
  ExpectServed(NodeOtherThan(*holder));
}

TEST_P(Disks, SoDoesOneThatIsHeldAndItCostsItsNodeNothingWhenItAnswers) {
  BeginWithOneCopy(/*drives=*/1);
  Silence();
  AwaitMissForSilence();
  Overflow();
  const std::vector<node::Holding> in_memory = holder->node->store().List();
  ASSERT_FALSE(in_memory.empty());
  if (GetParam() > 2) RestartMetas();
  EndSilence();
  Until([&] { return HeldDrives() == 0; });
  ExpectServed(*holder);
  for (const node::Holding& kept : in_memory) EXPECT_TRUE(holder->Holds(kept.version)) << kept.key;
}

// No index has what its node has kept, so only the node can say that this is not behind.
TEST_P(Disks, OneThatIsFarBehindCostsKeptMemoryNothingUnderNewServers) {
  BeginWithOneCopy();
  LeaveOut();
  Overflow();
  EXPECT_TRUE(Put("in memory", /*replicas=*/3).yes);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  SwapDisks(*holder, backup);
  for (Program& node : sim->nodes()) {
    if (&node != holder) sim->Kill(node);
  }
  for (Program& meta : sim->metas()) sim->Start(meta);
  sim->Resume(*holder);
  ExpectServed(*holder);
  EXPECT_TRUE(holder->Holds(Latest("in memory").version));
}

TEST_P(Disks, ButNoneBringsBackWhatWasRemovedMeanwhile) {
  ExpectEndedThroughOverflows([&] { EXPECT_CODE(Remove("k"), kOk); });
}

TEST_P(Disks, NorWhatWasReplacedMeanwhile) {
  ExpectEndedThroughOverflows([&] {
    EXPECT_TRUE(Put("k").yes);
    Lose("k");
  });
}

TEST_P(Disks, NorWhatWasClearedMeanwhile) {
  ExpectEndedThroughOverflows([&] { EXPECT_CODE(sim->Await(sim->Clear(0, 30s)), kOk); });
}

// The receipt is for the key's next version, which is on another node.
TEST_P(Disks, NorDoesAnOldCopyOfOneWhoseKeyHasAReceipt) {
  BeginWithOneCopy();
  EXPECT_TRUE(Remove("k").yes);
  ChangeManyOtherKeys(*sim);
  EXPECT_TRUE(Put("k", /*replicas=*/1).yes);
  Program& away = *Holders("k").at(0);
  MakeAbsent(away);
  Overflow();
  ASSERT_GT(Head("k").receipt_cells_size(), 0);
  Program& other = NodeOtherThan(away);
  StartFromBackup(other);
  AwaitLease(other);
  EXPECT_FALSE(other.Holds(version));
  sim->Resume(away);
  AwaitLease(away);
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(Disks, OneThatIsLeftOutIsAwaitedBesideItsClone) {
  BeginWithAClone();
  LeaveOut();
  ChangeOtherKeys();
  RestartMetas();
  ChangeOtherKeys();
  EXPECT_EQ(CountLeftOut(), backup.size());
  StartFromBackup(*holder);
  ExpectServed(*holder);
}

TEST_P(Disks, OneThatIsLeftOutCanBeForgottenBesideItsClone) {
  BeginWithAClone();
  LeaveOut();
  sim->RunFor(kCheckpointed);
  EXPECT_EQ(CountLeftOut(), backup.size());
  Forget("absent");
  EXPECT_EQ(CountLeftOut(), 0U);
}

// It cannot be told from an old copy of a drive that has moved. With the later seeds the clone is down by
// then. With the first, an operator has ended the receipts of the run that crashed.
TEST_P(Disks, AnOriginalThatNeverRanBesideItsCloneKeepsOnlyWhatHasAReceipt) {
  BeginWithOneCopy();
  sim->Kill(*holder);
  backup = std::exchange(holder->media, {});
  sim->RunFor(kLease);
  Program& clone = NodeOtherThan(*holder);
  sim->Kill(clone);
  std::ranges::copy(backup, std::back_inserter(clone.media));
  sim->Start(clone);
  ExpectServed(clone);
  sim->RunFor(kCheckpointed);
  if (GetParam() == 1) EXPECT_TRUE(sim->Forget("absent").ok());
  sim->Start(*holder);
  ChangeOtherKeys();
  if (GetParam() > 2) sim->Kill(clone), sim->RunFor(5s);
  StartFromBackup(*holder);
  GetParam() > 1 ? ExpectServed(*holder) : ExpectNeverServed(*holder);
  EXPECT_CODE(Read("k", 0, 5s), kOk);
}

TEST_P(Disks, OneThatHasMovedIsNotTakenForAClone) {
  BeginWithOneCopy();
  sim->Kill(*holder, /*lose_power=*/GetParam() % 2 == 0);
  sim->RunFor(kLease);
  Program& other = NodeOtherThan(*holder);
  sim->Kill(other);
  std::ranges::copy(std::exchange(holder->media, {}), std::back_inserter(other.media));
  sim->Start(other);
  ExpectServed(other);
  sim->RunFor(kCheckpointed);
  sim->Start(*holder);
  sim->RunFor(kCheckpointed);
  EXPECT_EQ(CountLeftOut(), 0U);
}

TEST_P(Disks, OneThatIsLeftOutOutlivesTheLedgerThoughAnotherNodeWasForgotten) {
  LeaveOutAndForgetAnother([] {});
  StartFromBackup(*holder);
  RecoverAndKeep();
  sim->RunFor(5s);
  ExpectServed(*holder);
}

TEST_P(Disks, NorDoesItThenBringBackWhatWasRemoved) {
  LeaveOutAndForgetAnother([&] { EXPECT_CODE(Remove("k"), kOk); });
  StartFromBackup(*holder);
  ExpectNeverServed(*holder);
  sim->RunFor(kCheckpointed);
  EXPECT_GT(holder->node->store().disk_counters()->held_replicas, 0U);
  EXPECT_CODE(Read("k", 0, 30s), kMiss);
}

TEST_P(Disks, NorIsItThenDroppedWhileAWitnessIsAway) {
  LeaveOutAndForgetAnother([&] { sim->Kill(*holder); });
  holder->media = backup;
  sim->Start(*holder);
  RecoverAndKeep();
  sim->RunFor(5s);
  ExpectServed(*holder);
}

TEST_P(Disks, AWipeAndThenARestoreCostOneThatMissedNoChangeNothing) {
  BeginWithOneCopy();
  for (int i = 0; i < 75; ++i) {
    const std::string key = "removed " + std::to_string(i);
    Put(key), Remove(key);
  }
  sim->RunFor(kCheckpointed);
  const LedgerService::Contents before = sim->ledger().contents();
  ASSERT_TRUE(holder->Holds(version));
  sim->Stop(*holder);
  sim->RunFor(kCheckpointed);
  sim->ReplaceLedger({});
  Recover();
  sim->RunFor(kCheckpointed);
  RestartMetas();
  sim->RunFor(kCheckpointed);
  sim->ReplaceLedger(before);
  RestartMetas();
  Recover();
  sim->RunFor(kCheckpointed);
  sim->Start(*holder);
  RecoverAndKeep();
  sim->RunFor(5s);
  ExpectServed(*holder);
}

// Its node makes a new file where it should be mounted.
TEST_P(Disks, OneThatIsMissingAtAnUpgradeIsAwaited) {
  BeginWithOneCopy();
  StopAsAnOlderRelease();
  sim->Kill(*holder);
  backup = std::exchange(holder->media, std::vector<Medium>(1));
  sim->Start(*holder);
  RestartMetas();
  ChangeOtherKeys();
  EXPECT_EQ(CountLeftOut(), 1U);
  StartFromBackup(*holder);
  ExpectServed(*holder);
}

TEST_P(Disks, SoIsOneWhoseNodeKeepsItsMemoryThroughTheUpgrade) {
  BeginWithOneCopy();
  StopAsAnOlderRelease();
  backup = std::vector<Medium>(1);
  SwapDisks(*holder, backup);
  sim->Resume(*holder);
  RestartMetas();
  ChangeOtherKeys();
  EXPECT_EQ(CountLeftOut(), 1U);
  StartFromBackup(*holder);
  ExpectServed(*holder);
}

// A known issue. With the later seeds, which are the control, none is added.
TEST_P(Disks, ButOneThatIsAddedAtAnUpgradeStillMakesThePoolAwaitAnother) {
  const bool added = GetParam() <= 2;
  BeginWithOneCopy();
  StopAsAnOlderRelease();
  sim->Kill(*holder);
  if (added) holder->media.emplace_back().one_write_fails_in = 0;
  sim->Start(*holder);
  RestartMetas();
  ChangeOtherKeys();
  ExpectServed(*holder);
  if (added) {
    KNOWN_ISSUE(CountLeftOut() == 0);
    KNOWN_ISSUE(Drain(*holder).ok());
    Forget("absent");
  } else {
    EXPECT_EQ(CountLeftOut(), 0U);
  }
  EXPECT_TRUE(Drain(*holder).ok());
}

// A known issue.
TEST_P(Disks, ButOneThatItsNodeIsNoLongerGivenAtAnUpgradeIsStillEmptied) {
  BeginWithOneCopy();
  StopAsAnOlderRelease();
  LeaveOut();
  RestartMetas();
  ChangeOtherKeys();
  StartFromBackup(*holder);
  AwaitLease(*holder);
  KNOWN_ISSUE(holder->node->store().Find(version));
}

TEST_P(Disks, NoneIsAwaitedAfterAnUpgradeWithAllOfThem) {
  BeginWithOneCopy();
  StopAsAnOlderRelease();
  if (GetParam() > 2) Restart(*holder);
  RestartMetas();
  sim->RunFor(2 * kCheckpointed);
  EXPECT_EQ(CountLeftOut(), 0U);
  EXPECT_EQ(Head("k").checkpoint().epoch(), Head("k").history().rbegin()->epoch());
}

TEST_P(Disks, OneThatIsUnprovedStaysOutAloneUntilItIsKept) {
  BeginWithOneCopy();
  Program& witness = LeaveOutThroughAWipe();
  const std::vector<node::Holding> before = holder->node->store().List();
  const auto served = [&](const node::Holding& holding) { return holder->Holds(holding.version); };
  const size_t lasting = GetParam() > 2 ? before.size() : holder->node->stats().disk_replicas;
  RestartBesideBackup();
  sim->RunFor(kCheckpointed);
  EXPECT_EQ(std::ranges::count_if(before, served), lasting);
  EXPECT_GT(HeldDrives(), 0U);
  EXPECT_CODE(Read("k", 0, 30s), kMiss);
  sim->Resume(witness);
  sim->RunFor(2s);
  RecoverAndKeep();
  Until([&] { return HeldDrives() == 0; });
  ExpectServed(*holder);
}

TEST_P(Disks, ItThenBringsBackNothingRemoved) {
  BeginWithOneCopy();
  PutUntil([&] { return holder->node->stats().disk_replicas > 2; });
  sim->RunFor(kLabelled);
  LeaveOutThroughAWipe();
  RestartBesideBackup();
  sim->RunFor(kCheckpointed);
  const uint64_t replicas = holder->node->stats().replicas;
  EXPECT_TRUE(Owner("k").meta->UnprovedNodes().contains(holder->address));
  EXPECT_CODE(Remove("k"), kOk);
  RestartMetas();
  ChangeOtherKeys();
  EXPECT_GT(HeldDrives(), 0U);
  RecoverAndKeep();
  sim->RunFor(5s);
  EXPECT_EQ(HeldDrives(), 0U);
  EXPECT_GT(holder->node->stats().replicas, replicas);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, OneThatWasOutOnAnotherNodeStaysOutAlone) {
  Program& other = BeginWithKeptMemory();
  sim->RunFor(kCheckpointed);
  sim->Kill(*holder);
  sim->ReplaceLedger({});
  RestartMetas();
  RecoverAndKeep();
  sim->RunFor(kCheckpointed);
  sim->Start(*holder);
  sim->RunFor(kCheckpointed);
  ASSERT_TRUE(HeldDrives() > 0 && !other.StaysOut());
  sim->Kill(*holder);
  backup = std::exchange(holder->media, {});
  ResumeFromBackup(other);
  sim->RunFor(kCheckpointed);
  EXPECT_FALSE(other.node->store().Find(version));
  EXPECT_CODE(Read("in memory", 1), kOk);
}

TEST_P(Disks, OneThatIsServedAfterAWipeIsNotCalledHeldBesideAnEmptyOne) {
  BeginWithOneCopy();
  sim->Kill(*holder);
  sim->RunFor(kCheckpointed);
  sim->ReplaceLedger({});
  RestartMetas();
  Recover();
  sim->RunFor(kCheckpointed);
  holder->media.emplace_back();
  sim->Start(*holder);
  RecoverAndKeep();
  sim->RunFor(5s);
  ExpectServed(*holder);
  sim->RunFor(3s);
  EXPECT_EQ(HeldDrives(), 0U);
  EXPECT_FALSE(sim->on_call().IsNeeded());
}

TEST_P(Disks, OneThatWasDrainedIsNotAwaited) {
  BeginWithOneCopy();
  for (int i = 0; i < puts; ++i) Remove("other " + std::to_string(i));
  const auto drained = std::make_shared<bool>();
  sim->Drain(0, *holder, 2min, [drained](const Status& status) { *drained = status.ok(); });
  Until([&] { return *drained; });
  sim->RunFor(2s);
  LeaveOut();
  RestartMetas();
  sim->RunFor(2 * kCheckpointed);
  EXPECT_EQ(Head("k").checkpoint().epoch(), Head("k").history().rbegin()->epoch());
}

TEST_P(Disks, ADrainJustAfterALossOfPowerDoesNotCountOnTheEarlierRun) {
  BeginWithOneCopy();
  sim->Kill(*holder, /*lose_power=*/true);
  sim->Start(*holder);
  sim->RunFor(100ms);
  sim->Drain(0, *holder, 30s, [](const Status&) {});
  sim->RunFor(10s);
  EXPECT_TRUE(holder->node->store().draining());
  EXPECT_TRUE(Read("k").ok());
}

TEST_P(Disks, OneThatIsSilentForLessThanALeaseCausesNoMiss) {
  BeginWithOneCopy(/*drives=*/1);
  Silence();
  for (const Instant until = sim->now() + 7s; sim->now() < until;)
    ASSERT_NE(Read("k").status.code(), Code::kMiss);
  EndSilence();
  ExpectServed(*holder);
}

// Its node reports those replicas as lost, so only their receipts tell of them.
TEST_P(Disks, OnlyTheFirstRemoveSaysTrueOfWhatOnlyAHeldOneHas) {
  BeginWithOneCopy(/*drives=*/1);
  Silence();
  AwaitMissForSilence();
  if (GetParam() > 2) sim->RunFor(30s), RestartMetas(), sim->RunFor(20s);
  const Call& remove = Remove("k");
  EXPECT_CODE(remove, kOk);
  EXPECT_TRUE(remove.yes);
  EXPECT_FALSE(Remove("k").yes);
  EndSilence();
  Until([&] { return HeldDrives() == 0; });
  EXPECT_CODE(Read("k", 0, 15s), kMiss);
}

TEST_P(Disks, ASilentOneIsHeldAndThenServedAgainButForWhatWasChanged) {
  BeginWithOneCopy(/*drives=*/1);
  PutUntil([&] { return holder->node->stats().demotions >= 5; });
  std::vector<node::Holding> others = holder->node->store().List();
  std::erase_if(others, [&](const auto& each) {
    return each.version == version || holder->node->store().Peek(each.version);
  });
  Silence();
  AwaitMissForSilence();
  EXPECT_CODE(Remove(*KeyIn(kNamespace, others.at(0).key)), kOk);
  EXPECT_TRUE(Put(*KeyIn(kNamespace, others.at(1).key)).yes);
  if (GetParam() > 2) RestartMetas();
  ChangeOtherKeys();
  EndSilence();
  Until([&] { return HeldDrives() == 0; });
  ExpectServed(*holder);
  for (size_t i = 0; i < others.size(); ++i) EXPECT_EQ(holder->Holds(others[i].version), i >= 2) << i;

  const uint64_t demotions = holder->node->stats().demotions;
  PutUntil([&] { return holder->node->stats().demotions >= demotions + 10; });
  sim->RunFor(kLabelled);
  Restart(*holder);
  ExpectServed(*holder);
}

class HeldDisks : public Disks {
 protected:
  // The drive fails when many of its objects have no label, and some of those lie in the segment being
  // filled.
  void BeginAndHold() {
    BeginWithOneCopy(/*drives=*/1);
    node::Store& store = holder->node->store();
    while (store.disk_counters()->unlabelled < 25 || in_last_segment.empty()) {
      ASSERT_LT(puts, 1000);
      for (int i = 0; i < 10; ++i) Put("other " + std::to_string(puts++), /*replicas=*/1);
      sim->RunFor(50ms);
      in_last_segment = in_others = {};
      for (const node::Holding& each : store.List()) {
        const storage::DiskRef copy = store.Open(each.version, node::Store::kNoUse).on_disk;
        if (!copy) continue;
        const bool last = copy->fragments.back().sequence + 1 == copy->log.segments_begun();
        (last ? in_last_segment : in_others).push_back(each);
      }
    }
    holder->media[0].one_write_fails_in = 1;
    Silence();
    AwaitMissForSilence();
  }

  void RestartWithMemory(bool drive_is_sound) {
    sim->StopToRestart(*holder);
    Until([&] { return holder->paused(); });
    if (drive_is_sound) EndSilence(), holder->media[0].one_write_fails_in = 0;
    sim->Resume(*holder);
    sim->RunFor(40s);
  }

  std::vector<node::Holding> in_last_segment, in_others;  // Those that are only on the drive.
};

INSTANTIATE_TEST_SUITE_P(, HeldDisks, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(HeldDisks, OneKeepsWhatItHadSavedSinceItsLastLabelThroughRestarts) {
  BeginAndHold();
  const node::Holding removed = in_others.at(in_others.at(0).version == version ? 1 : 0);
  EXPECT_CODE(Remove(*KeyIn(kNamespace, removed.key)), kOk);
  if (GetParam() > 2) RestartWithMemory(/*drive_is_sound=*/false);
  RestartWithMemory(/*drive_is_sound=*/true);
  ExpectServed(*holder);
  for (const node::Holding& each : in_others)
    EXPECT_EQ(holder->Holds(each.version), each.version != removed.version) << each.key;
}

TEST_P(HeldDisks, ButItStillLosesItsLastSegment) {
  BeginAndHold();
  RestartWithMemory(/*drive_is_sound=*/true);
  ExpectServed(*holder);
  KNOWN_ISSUE(
      std::ranges::all_of(in_last_segment, [&](const auto& each) { return holder->Holds(each.version); }));
}

TEST_P(Disks, OneThatIsHeldIsAwaitedAfterItsNodeHasStopped) {
  BeginWithOneCopy(/*drives=*/1);
  Silence();
  AwaitMissForSilence();
  sim->Stop(*holder);
  sim->RunFor(1s);
  EXPECT_FALSE(holder->running());
  ChangeOtherKeys();
  EndSilence();
  sim->Start(*holder);
  ExpectServed(*holder);
}

TEST_P(Disks, OneThatAnswersWhileTheLedgerIsAwayStaysHeldAndStopsNoRead) {
  BeginWithOneCopy(/*drives=*/1);
  Put("in memory", /*replicas=*/3);
  Silence();
  AwaitMissForSilence();
  Cut(sim->ledger().place().id);
  sim->RunFor(5s);
  EndSilence();
  sim->RunFor(25s);
  EXPECT_CODE(Read("in memory"), kOk);
  Heal();
  Until([&] { return HeldDrives() == 0; });
  ExpectServed(*holder);
}

// The node's leases are still fresh, so it gives them up. That it then serves nothing is a known issue.
TEST_P(Disks, OneThatAnswersJustAsTheLedgerFailsStopsOnlyItsOwnNodesReads) {
  BeginWithOneCopy(/*drives=*/1);
  Put("in memory", /*replicas=*/3);
  Silence();
  AwaitMissForSilence();
  EndSilence();
  Until([&] { return !HasLease(*holder); });
  Cut(sim->ledger().place().id);
  CutFromMetas(*holder);
  sim->RunFor(2s);
  Heal();
  Cut(sim->ledger().place().id);
  sim->RunFor(25s);
  EXPECT_CODE(Read("in memory"), kOk);
  KNOWN_ISSUE(HasLease(*holder));
  Heal();
  ExpectServed(*holder);
}

// With odd seeds it opens within a lease. With the later seeds no owner knows what it has.
TEST_P(Disks, OneThatFailsToOpenDelaysNoStartAndCausesNoMissForALease) {
  BeginWithOneCopy(/*drives=*/1);
  Silence();
  const auto found = holder->found;
  const auto before = holder->node->store().List();
  sim->Kill(*holder);
  const Instant killed = sim->now();
  holder->media[0].stalled = true;
  holder->media[0].opens = false;
  if (GetParam() > 2) RestartMetas();
  sim->Start(*holder);
  holder->found = found;
  for (const node::Holding& held : before) holder->unjudged[held.version] = held.key;
  while (sim->now() < killed + 8s) ASSERT_NE(Read("k", 0, 200ms).status.code(), Code::kMiss);
  EXPECT_TRUE(HasLease(*holder));
  const Duration limit = GetParam() > 2 ? 16s : 13s;  // A cold takeover, and the earlier run's lease.
  while (GetParam() % 2 == 0 && Read("k").status.code() != Code::kMiss) ASSERT_LT(sim->now(), killed + limit);
  EndSilence();
  holder->media[0].opens = true;
  while (GetParam() % 2 == 1 && sim->now() < killed + 13s) ASSERT_NE(Read("k").status.code(), Code::kMiss);
  Until([&] { return HeldDrives() == 0; });
  ExpectServed(*holder);
}

TEST_P(Disks, ADrainWaitsForOneThatIsHeld) {
  BeginWithOneCopy(/*drives=*/1);
  Silence();
  AwaitMissForSilence();
  const auto in_memory = holder->node->store().List();
  const auto outcome = std::make_shared<std::optional<Status>>();
  sim->Drain(0, *holder, 2min, [outcome](const Status& status) { *outcome = status; });
  sim->RunFor(30s);
  EXPECT_FALSE(outcome->has_value());
  EXPECT_FALSE(holder->node->store().DrainIfEmpty());
  for (const node::Holding& moved : in_memory)
    holder->unjudged[moved.version] = moved.key;  // It may have them too.
  EndSilence();
  Until([&] { return outcome->has_value(); });
  EXPECT_TRUE(outcome->value_or(Status(Code::kTimeout, "")).ok());
  sim->Kill(*holder);
  EXPECT_CODE(Read("k"), kOk);
}

// With the later seeds its node has made a new file in its place.
TEST_P(Disks, ADrainFailsWhileOneOfItsNodesIsLeftOut) {
  BeginWithOneCopy();
  sim->Kill(*holder, /*lose_power=*/GetParam() % 2 == 0);
  backup = std::exchange(holder->media, std::vector<Medium>(GetParam() > 2 ? 1 : 0));
  sim->Start(*holder);
  AwaitLease(*holder);
  EXPECT_EQ(Drain(*holder).code(), Code::kUnavailable);
  sim->RunFor(kCheckpointed);
  RestartMetas();
  EXPECT_EQ(Drain(*holder).code(), Code::kUnavailable);
  StartFromBackup(*holder);
  ExpectServed(*holder);
  EXPECT_TRUE(Drain(*holder).ok());
  sim->Kill(*holder);
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(Disks, ButNotForAnotherNodesOrOneThatIsForgotten) {
  BeginWithOneCopy();
  Program& added = sim->AddNode();
  LeaveOut();
  sim->RunFor(kCheckpointed);
  if (GetParam() > 2) Forget("absent");
  EXPECT_TRUE(Drain(GetParam() > 2 ? *holder : added).ok());
}

TEST_P(Disks, ADrainAlsoFailsAtANewAddressIfItsNodeMissesOne) {
  BeginWithOneCopy();
  Program& moved = LeaveOutAtANewAddress(/*missing=*/1, /*blank=*/GetParam() % 2);
  EXPECT_EQ(Drain(moved).code(), Code::kUnavailable);
  sim->RunFor(kCheckpointed);
  RestartMetas();
  EXPECT_EQ(Drain(moved).code(), Code::kUnavailable);
  if (GetParam() > 2) {
    Forget("absent");
    EXPECT_TRUE(Drain(moved).ok());
    return;
  }
  StartFromBackup(moved);  // It still misses one, but the pool awaits none.
  ExpectServed(moved);
  EXPECT_TRUE(Drain(moved).ok());
  sim->Kill(moved);
  EXPECT_CODE(Read("k"), kOk);
}

// A known issue. The drives of the node that is down may be the one that it misses.
TEST_P(Disks, OneThatWasNeverThereStillFailsADrainWhileAnotherNodeIsDown) {
  BeginWithOneCopy();
  Program& added = sim->AddNode();
  sim->Kill(added);
  added.missing_drives = 1;
  sim->Start(added);
  sim->RunFor(kCheckpointed);
  sim->Kill(*holder);
  sim->RunFor(kCheckpointed);
  KNOWN_ISSUE(Drain(added).ok());
  sim->Start(*holder);
  ExpectServed(*holder);
  EXPECT_TRUE(Drain(added).ok());
}

// A known issue. To the pool it looks like a new host's node, beside a host that is down.
TEST_P(Disks, ADrainStillLeavesOneBehindIfItsNodeHasStartedTwiceAtANewAddress) {
  BeginWithOneCopy();
  Program& moved = LeaveOutAtANewAddress(/*missing=*/0, /*blank=*/1);
  sim->RunFor(kCheckpointed);
  Restart(moved);
  sim->RunFor(kCheckpointed);
  KNOWN_ISSUE(!Drain(moved).ok());
}

// A known issue. With the later seeds, which are the control, it stays away.
TEST_P(Disks, OneThatIsBackDuringAHaltStillMakesItsNodesMemoryUnproved) {
  BeginWithOneCopy();
  LeaveOut();
  sim->RunFor(kCheckpointed);
  ASSERT_TRUE(Put("in memory", /*replicas=*/3).yes);
  ChangeOtherKeys();
  sim->ReplaceLedger({});
  Until([&] { return sim->on_call().IsNeeded(); });
  const bool back = GetParam() <= 2;
  if (!back) backup.clear();
  SwapDisks(*holder, backup);
  sim->Resume(*holder);
  sim->RunFor(2s);
  RecoverAndDrop();
  AwaitLease(*holder);
  const bool kept = holder->Holds(Latest("in memory").version);
  if (back) {
    KNOWN_ISSUE(kept);
  } else {
    EXPECT_TRUE(kept);
  }
}

// It has made a new file in that one's place, or is given no drive at all.
TEST_P(Disks, SoItDoesThereIfItsNodeMissesNone) {
  BeginWithOneCopy();
  Program& moved = LeaveOutAtANewAddress(/*missing=*/0, /*blank=*/GetParam() % 2);
  EXPECT_EQ(Drain(moved).code(), Code::kUnavailable);
  RestartMetas();
  EXPECT_EQ(Drain(moved).code(), Code::kUnavailable);
  StartFromBackup(moved);
  ExpectServed(moved);
  EXPECT_TRUE(Drain(moved).ok());
}

TEST_P(Disks, AndIfItHasBroughtOnlyItsOtherDriveThere) {
  BeginWithOneCopy(/*drives=*/2);
  const size_t other = 1 - holder->CopyOf(version).medium;
  Program& moved = LeaveOutAtANewAddress(/*missing=*/0, /*blank=*/0);
  sim->Kill(moved);
  moved.media = {backup[other]};
  sim->Start(moved);
  AwaitLease(moved);
  sim->RunFor(kCheckpointed);
  if (GetParam() > 2) RestartMetas();
  EXPECT_EQ(Drain(moved).code(), Code::kUnavailable);
  StartFromBackup(moved);
  ExpectServed(moved);
  EXPECT_TRUE(Drain(moved).ok());
}

TEST_P(Disks, ButNotForANodeThatHasRunBesideIt) {
  BeginWithOneCopy();
  Program& added = sim->AddNode();
  sim->RunFor(5s);
  sim->Kill(*holder, /*lose_power=*/GetParam() % 2 == 0);
  sim->RunFor(kCheckpointed);
  EXPECT_TRUE(Drain(added).ok());
}

// The new log does not name the drive. The later seeds have no wipe.
TEST_P(Disks, ADrainFailsBesideALeftOutDriveAfterAWipeToo) {
  const bool wiped = GetParam() <= 2;
  BeginWithOneCopy();
  Program& moved = LeaveOutAtANewAddress(/*missing=*/GetParam() % 2, /*blank=*/1 - GetParam() % 2);
  sim->RunFor(kCheckpointed);
  if (wiped) sim->ReplaceLedger({}), Recover();
  sim->RunFor(kCheckpointed);
  EXPECT_FALSE(Drain(moved).ok());
  StartFromBackup(moved);
  if (wiped) RecoverAndKeep(), sim->RunFor(5s);
  ExpectServed(moved);
}

TEST_P(Disks, OneThatComesBackCostsItsFellowNothing) {
  BeginWithOneCopy(/*drives=*/2);
  PutUntil([&] { return holder->node->stats().demotions >= 30; });
  sim->RunFor(kLabelled);
  Restart(*holder);
  AwaitLease(*holder);
  ChangeOtherKeys();
  const uint64_t saved = holder->node->stats().disk_replicas;
  Silence();
  AwaitMissForSilence();
  ASSERT_GT(holder->node->stats().disk_replicas, 0U);
  EndSilence();
  Until([&] { return HeldDrives() == 0; });
  ExpectServed(*holder);
  EXPECT_EQ(holder->node->stats().disk_replicas, saved);
}

// With the later seeds its object is removed meanwhile.
TEST_P(Disks, ASilentOneKeepsNoNodeFromStoppingOrStartingAndIsJudgedWhenItAnswers) {
  BeginWithOneCopy(/*drives=*/1);
  Silence();
  const auto found = holder->found;
  Put("in memory", /*replicas=*/3);
  const auto before = holder->node->store().List();
  sim->StopToRestart(*holder);
  Until([&] { return holder->paused(); });
  holder->found = found;
  for (const node::Holding& held : before) {
    if (!holder->node->store().Find(held.version)) holder->unjudged[held.version] = held.key;
  }
  sim->Resume(*holder);
  AwaitLease(*holder);
  EXPECT_TRUE(holder->Holds(Latest("in memory").version));
  if (GetParam() > 2) Remove("k");
  ChangeOtherKeys();
  EXPECT_EQ(HeldDrives(), 1U);
  EndSilence();
  Until([&] { return HeldDrives() == 0; });
  GetParam() > 2 ? ExpectNeverServed(*holder) : ExpectServed(*holder);
}

TEST_P(Disks, OneThatTakesNoLabelsLosesNothingInAnyRestart) {
  BeginWithOneCopy();
  for (Medium& medium : holder->media) medium.one_write_fails_in = 1;
  ChangeOtherKeys();
  if (GetParam() <= 2) {
    Restart(*holder);
  } else {
    sim->StopToRestart(*holder);
    Until([&] { return holder->paused(); });
    sim->Resume(*holder);
  }
  ExpectServed(*holder);
  for (Medium& medium : holder->media) medium.one_write_fails_in = 0;
}

// The node runs with no disk, and then with a spare one, whose labels it numbers from 1 again.
TEST_P(Disks, KeptMemoryTakesNoneForAnotherWhoseLabelHasTheSameNumber) {
  BeginWithOneCopy(/*drives=*/1);
  Put("in memory", /*replicas=*/3);
  const auto last_label = [&] { return holder->node->store().disk()->tier().logs()[0]->labelled(); };
  const uint64_t number = last_label();
  std::vector<Medium> first, spare(1);
  spare[0].one_write_fails_in = 0;
  SwapDisks(*holder, first);
  sim->Resume(*holder);
  AwaitLease(*holder);
  EXPECT_CODE(Remove("k"), kOk);
  SwapDisks(*holder, spare);
  sim->Resume(*holder);
  Until([&] { return last_label() == number; });
  SwapDisks(*holder, first);
  ASSERT_TRUE(holder->unjudged.contains(version));
  sim->Resume(*holder);
  ExpectNeverServed(*holder);
}

TEST_P(Disks, ANodeThatStopsWithNothingOnThemLeavesAtOnce) {
  Begin({.nodes = 3, .shards = 1, .drives = 1});
  sim->RunFor(12s);
  Put("k", /*replicas=*/1);
  holder = Holders("k").at(0);
  holder->media[0].stalled = true;
  sim->Stop(*holder);
  sim->RunFor(1s);
  ASSERT_TRUE(holder->running());
  EXPECT_CODE(Read("k"), kMiss);
  holder->media[0].stalled = false;
  Until([&] { return !holder->running(); });
}

}  // namespace
}  // namespace rangewell::sim
