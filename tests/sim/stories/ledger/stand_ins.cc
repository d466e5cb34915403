// A pool that began while the ledger was not mounted has changed keys. Going back must not undo that.
#include "base/ids.h"
#include "node/restart/kept.pb.h"
#include "storage/disk/format.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class StandIn : public Story {
 protected:
  static constexpr uint32_t kShards = 2;

  // Leaves objects of both shards on the only disk of the only node.
  void BeginWithADisk() {
    Begin({.nodes = 1,
           .metas = 1,
           .spare_metas = 1,
           .replicas = 1,
           .shards = kShards,
           .node_memory = 2 << 20,
           .drives = 1});
    first().refitted = true;
    first().media[0].one_write_fails_in = 0;
    for (const std::string& key : {changed, beside, elsewhere}) Put(key), sim->RunFor(100ms);
    for (int i = 0; i < 20; ++i, sim->RunFor(100ms)) Put("filler " + std::to_string(i));
    sim->RunFor(7s);  // For the label.
  }

  static std::string KeyIn(uint32_t shard, std::string key) {
    while (ShardOf(StableHash(*QualifiedKey(kNamespace, key)), kShards) != shard) key += '+';
    return key;
  }

  // Every server fails, and the meta server starts again on the other ledger.
  void SwapLedgers() {
    for (Program& node : sim->nodes()) sim->Kill(node);
    sim->Kill(sim->metas()[0]);
    sim->ReplaceLedger(std::exchange(unmounted, sim->ledger().contents()));
    sim->Start(sim->metas()[0]);
  }

  void ChangeTheKey() {
    sim->RunFor(50s);
    ASSERT_TRUE(GetParam() % 2 == 0 ? Remove(changed).ok()
                                    : sim->Await(sim->Put(0, changed, kSize, 30s)).yes);
    sim->RunFor(7s);
  }

  // The other node's disk has no object. With the later seeds that node restarts in the new pool.
  void ChangeItWithoutItsNodeAndGoBack(const io::Callback& before = [] {}) {
    BeginWithADisk();
    Program& witness = sim->AddNode();
    witness.media[0].one_write_fails_in = 0;
    sim->RunFor(10s);
    before();
    SwapLedgers();
    sim->Start(witness);
    if (GetParam() > 2) sim->RunFor(40s), Restart(witness);
    ChangeTheKey();
    SwapLedgers();
    for (Program& node : sim->nodes()) sim->Start(node);
  }

  // The drive is left out until its node, back under its own ledger, restarts with kept memory.
  void ChangeWithoutTheDriveAndMountItLater(const io::Callback& change) {
    BeginWithADisk();
    sim->Kill(first());
    first().media.emplace_back().one_write_fails_in = 0;
    sim->Start(first());
    sim->RunFor(10s);
    SwapLedgers();
    const Medium left_out = first().media[0];
    first().media.erase(first().media.begin());
    sim->Start(first());
    change();
    SwapLedgers();
    sim->Start(first());
    sim->RunFor(20s);
    sim->StopToRestart(first(), [&](node::KeptMemory&) { first().media.push_back(left_out); });
    Until([&] { return first().paused(); });
    sim->Resume(first());
    sim->RunFor(10s);
  }

  // The latest label, as a release that knows no holds reads it.
  kept::Control StoredLabel() {
    const storage::Geometry geometry = storage::Geometry::For(storage::kMinDriveBytes, /*log_id=*/0);
    storage::Label latest;
    for (int slot = 0; slot < 2; ++slot) {
      storage::BlockBuffer frame(geometry.label_blocks);
      first().media.back().Read(geometry.EndOfLabel(slot) - frame.bytes().size(), frame.bytes());
      const auto label = storage::DecodeLabel(frame.bytes(), geometry);
      if (label && label->number > latest.number) latest = *label;
    }
    kept::Control control;
    EXPECT_TRUE(control.ParseFromString(latest.control));
    return control;
  }

  void ExpectOnlyItsShardHeld() {
    EXPECT_CODE(Read(elsewhere, 1, 30s), kOk);
    EXPECT_CODE(Read(changed, 1, 30s), kMiss);
    EXPECT_CODE(Read(beside, 1, 30s), kMiss);
    EXPECT_TRUE(sim->Await(sim->Put(1, changed, kSize, 30s)).yes);
    sim->RunFor(20s);
    EXPECT_TRUE(sim->Forget("witnesses").ok());
    Until([&] { return !first().InDoubt(); });
    EXPECT_CODE(Read(beside, 1, 30s), kOk);
    EXPECT_CODE(Read(changed, 1, 30s), kOk);
  }

  Program& first() { return sim->nodes()[0]; }

  const std::string changed = KeyIn(0, "changed"), beside = KeyIn(0, "beside"),
                    elsewhere = KeyIn(1, "elsewhere");
  LedgerService::Contents unmounted;
};

INSTANTIATE_TEST_SUITE_P(, StandIn, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(StandIn, ADriveThatIsMountedLaterHoldsOnlyTheShardThatChanged) {
  ChangeWithoutTheDriveAndMountItLater([&] { ChangeTheKey(); });
  ExpectOnlyItsShardHeld();
}

TEST_P(StandIn, AnOlderReleaseWouldServeNothingOfADriveThatIsHeldWhole) {
  ChangeWithoutTheDriveAndMountItLater([&] { ChangeTheKey(), Remove(elsewhere), sim->RunFor(7s); });
  ASSERT_EQ(first().node->store().disk_counters()->held_drives, 1U);
  const kept::Control label = StoredLabel();
  ASSERT_EQ(label.shards_size(), 2);
  EXPECT_TRUE(std::ranges::none_of(label.shards(), &kept::Shard::has_last_lease));
  EXPECT_TRUE(Remove(changed).ok() && Remove(elsewhere).ok());
  if (GetParam() > 2) Restart(first());
  sim->RunFor(20s);
  EXPECT_TRUE(sim->Forget("witnesses").ok());
  sim->RunFor(10s);
  EXPECT_CODE(Read(beside, 1, 30s), kOk);
}

// With the later seeds the drive is back only after the ledger.
TEST_P(StandIn, ADriveThatWasLeftOutBesideAnotherUndoesNoChange) {
  BeginWithADisk();
  sim->Kill(first());
  first().media.emplace_back().one_write_fails_in = 0;
  sim->Start(first());
  sim->RunFor(10s);
  SwapLedgers();
  const Medium left_out = first().media[0];
  first().media.erase(first().media.begin());
  sim->Start(first());
  ChangeTheKey();
  SwapLedgers();
  if (GetParam() > 2) sim->Start(first()), sim->RunFor(30s), sim->Kill(first());
  first().media.push_back(left_out);
  sim->Start(first());
  sim->RunFor(10s);
  ExpectOnlyItsShardHeld();
}

TEST_P(StandIn, NorDoesTheDiskOfANodeThatDidNotRunIfOneThatDidIsBack) {
  ChangeItWithoutItsNodeAndGoBack();
  ExpectOnlyItsShardHeld();
}

TEST_P(StandIn, NorIfTheServerThatStandsInWasTheFirstToStop) {
  ChangeItWithoutItsNodeAndGoBack([&] {
    sim->Start(sim->metas()[1]);
    sim->RunFor(10s);
    sim->Leave(sim->metas()[0]);
    sim->RunFor(20s);
    sim->Kill(sim->metas()[1]);
  });
  ExpectOnlyItsShardHeld();
}

TEST_P(StandIn, AnOlderReleaseFindsNoLeaseForAHeldShardAndThisOneStillDoes) {
  ChangeItWithoutItsNodeAndGoBack();
  Until([&] { return first().InDoubt(); });
  sim->RunFor(7s);
  const kept::Control label = StoredLabel();
  ASSERT_EQ(label.shards_size(), 2);
  EXPECT_FALSE(label.shards(0).has_last_lease());
  EXPECT_TRUE(label.shards(1).has_last_lease());
  Restart(first());
  ExpectOnlyItsShardHeld();
}

// A known issue. If the whole pool goes back to that release, it believes this lease, and serves the shard.
TEST_P(StandIn, ButItStillFindsOneAfterACrashAsTheHoldBegins) {
  ChangeItWithoutItsNodeAndGoBack();
  Until([&] { return first().InDoubt(); });
  sim->Kill(first());
  const kept::Control label = StoredLabel();
  ASSERT_EQ(label.shards_size(), 2);
  EXPECT_TRUE(label.shards(0).has_last_lease());
  sim->Start(first());
  ExpectOnlyItsShardHeld();
}

// A known issue. A crash just after the release leaves such a label too.
TEST_P(StandIn, ALabelFromDuringAHoldStillBeginsItAgain) {
  ChangeItWithoutItsNodeAndGoBack();
  sim->RunFor(20s);
  EXPECT_TRUE(sim->Await(sim->Put(1, changed, kSize, 30s)).yes);
  const std::vector<Medium> copy = first().media;
  EXPECT_TRUE(sim->Forget("witnesses").ok());
  Until([&] { return !first().InDoubt(); });
  sim->RunFor(3s);
  sim->Kill(first());
  first().media = copy;
  sim->Start(first());
  sim->RunFor(30s);
  EXPECT_TRUE(first().InDoubt());
  EXPECT_EQ(sim->violations().first(), "");
  sim.reset();
}

TEST_P(StandIn, ANodeTellsItsPoolOnlyOnce) {
  BeginWithADisk();
  SwapLedgers();
  sim->Start(first());
  ChangeTheKey();
  SwapLedgers();
  sim->Start(first());
  sim->RunFor(30s);
  ASSERT_EQ(Head(changed).gaps_size(), 1);
  const uint64_t epoch = Head(changed).gaps(0).epoch();
  RestartMetas(), Restart(first());
  sim->RunFor(30s);
  EXPECT_EQ(Head(changed).gaps().rbegin()->epoch(), epoch);
  EXPECT_EQ(Head(elsewhere).gaps_size(), 0);
}

}  // namespace
}  // namespace rangewell::sim
