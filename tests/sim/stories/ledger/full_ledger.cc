// A ledger that is filling up refuses only changes that need a tombstone, and keeps nothing that is not
// needed.
#include "base/limits.h"
#include "meta/log/ledger_keys.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr uint64_t kQuota = 4 * kMiB;
constexpr uint64_t kTinyQuota = 16 * kKiB;  // One shard may then keep four batches of 32 tombstones.

// How many of them were stored.
int Flood(Simulation& sim, int count) {
  std::vector<const Call*> puts;
  for (int i = 0; i < count; ++i, sim.RunFor(2ms))
    puts.push_back(&sim.Put(0, std::to_string(sim.calls().size()) + std::string(900, 'x'), 1));
  return std::ranges::count_if(puts, [&](const Call* put) { return sim.Await(*put).yes; });
}

size_t CellsUnder(Simulation& sim, const std::string& prefix) {
  return std::ranges::count_if(sim.ledger().contents().cells,
                               [&](const auto& cell) { return cell.first.starts_with(prefix); });
}

}  // namespace

TEST_P(Story, AFullLedgerRefusesOnlyChangesThatNeedATombstone) {
  Begin({.shards = 1});
  PutOnAbsentNode("k");
  sim->ledger().space = {.quota = kQuota, .used = kQuota * 92 / 100};
  EXPECT_EQ(Flood(*sim, 50), 50);
  EXPECT_CODE(Put("k"), kBusy);
  EXPECT_CODE(Remove("k"), kBusy);
  sim->ledger().space.used = kQuota * 85 / 100;
  EXPECT_TRUE(Put("k").yes);
  sim->ledger().space = {};
}

TEST_P(Story, AFloodOfTombstonesIsRefusedBeforeTheLedgerReportsIt) {
  Begin({.metas = 1, .shards = 1});
  MakeAbsentAndUnknown(sim->nodes()[3]);
  sim->ledger().space = {.quota = kTinyQuota};
  const int stored = Flood(*sim, 400);
  EXPECT_GT(stored, 100);
  EXPECT_LT(stored, 250);
  sim->RunFor(kLeaseWait + 2s);  // By then the oldest may go.
  EXPECT_EQ(Flood(*sim, 20), 20);
  sim->ledger().space = {};
}

// It holds more than it can have receipts for.
TEST_P(Story, ANodeThatBecomesAbsentAfterAnOverflowStillGetsItsTombstones) {
  Begin({.metas = 1, .shards = 1});
  MakeAbsentAndUnknown(sim->nodes()[1]);
  sim->ledger().space = {.quota = kTinyQuota};
  for (int round = 0; round < 4; ++round, sim->RunFor(kLeaseWait + 2s)) EXPECT_EQ(Flood(*sim, 60), 60);
  ASSERT_GT(Head("k").passed(), 0);
  for (int i = 0; i < 20; ++i) sim->Await(sim->Put(0, "k" + std::to_string(i), 100, 30s, /*replicas=*/3));
  Program& later = sim->nodes()[0];
  MakeAbsent(later);
  EXPECT_TRUE(Remove("k0").yes);
  sim->RunFor(3s);
  EXPECT_EQ(AbsentRuns("k"), 1);
  for (int i = 1; i < 20; ++i) EXPECT_TRUE(Remove("k" + std::to_string(i)).yes);

  sim->Resume(later);
  Until([&] { return later.node->store().leases().CoverAll(later.process->Now()); });
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(Holders("k" + std::to_string(i)).empty()) << i;
  sim->ledger().space = {};
}

// On even seeds the owner that the node comes back to has only read what is left of the log.
TEST_P(Story, ALogThatOverflowsCostsOnlyTheAbsentNodeItsShardAndBringsNothingBack) {
  Begin({.metas = 1, .shards = 1});
  Put("everywhere", /*replicas=*/4);
  Put("removed", /*replicas=*/4);
  Read("removed", 1);
  Program& sleeper = sim->nodes()[1];
  MakeAbsentAndUnknown(sleeper);
  sim->ledger().space = {.quota = kTinyQuota};
  EXPECT_TRUE(Remove("removed").yes);
  for (int round = 0; round < 3; ++round, sim->RunFor(kLeaseWait + 2s)) EXPECT_EQ(Flood(*sim, 60), 60);
  EXPECT_LE(CellsUnder(*sim, meta::keys::kTombstones), 4);
  EXPECT_EQ(AbsentRuns("k"), 0);
  const uint64_t tombstones = Total(&meta::Stats::tombstones);
  EXPECT_EQ(Flood(*sim, 10), 10);
  EXPECT_EQ(Total(&meta::Stats::tombstones), tombstones);

  ExcuseDrop(sleeper, "everywhere");
  if (GetParam() % 2 == 0) RestartMetas();
  sim->Resume(sleeper);
  for (int i = 0; i < 200; ++i, sim->RunFor(20ms)) EXPECT_FALSE(Read("removed", 1, 50ms).ok());
  EXPECT_GE(Holders("everywhere").size(), 3);
  sim->ledger().space = {};
}

TEST_P(Story, ANodeKeepsItsObjectsForAsLongAsTheLogHasRoom) {
  Begin({.nodes = 3, .metas = 1, .shards = 1});
  Put("k", /*replicas=*/1);
  Program& sleeper = *Holders("k")[0];
  MakeAbsentAndUnknown(sleeper);
  EXPECT_EQ(Flood(*sim, 100), 100);
  sim->RunFor(GetParam() == 1 ? 30min : 30s);
  sim->Resume(sleeper);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(Story, TheLogsOfShardsThatAnEarlierPoolHadAreSwept) {
  Begin();
  LedgerService::Contents backup = sim->ledger().contents();
  for (int i = 0; i < 2500; ++i) {
    const uint32_t shard = sim->shape().shards + i % 300;
    backup.cells[meta::keys::Head(shard)] = backup.cells[meta::keys::TombstoneBatch(shard, i)] = "old";
  }
  sim->RestoreLedger(std::move(backup));
  sim->RunFor(15s);
  Until([&] { return sim->ledger().contents().cells.size() < 50; });
}

TEST_P(Story, ListsOfNodesAreSweptOnceNoLogRefersToThem) {
  Begin();
  Put("k", /*replicas=*/4);
  LedgerService::Contents contents = sim->ledger().contents();
  for (uint64_t id = 1; id <= 6; ++id) {
    for (const uint64_t maker : {sim->Map().members(0).id(), sim->Map().members(1).id()})
      contents.cells[meta::keys::List(maker, id ^ maker)] = "unused";
  }
  sim->ledger().Replace(std::move(contents));
  Restart(sim->metas()[GetParam() % 2]);
  ASSERT_GT(CellsUnder(*sim, meta::keys::kLists), 10);
  sim->RunFor(80s);
  EXPECT_EQ(CellsUnder(*sim, meta::keys::kLists), 0);
  RestartMetas();
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  EXPECT_FALSE(sim->on_call().IsNeeded());
}

TEST_P(Story, RecordsOfAnEarlierReleaseKeepNoPutOutWhileTheyAreSwept) {
  Begin({.metas = 1, .shards = 1});
  PutOnAbsentNode("k");
  LedgerService::Contents upgraded = sim->ledger().contents();
  for (int i = 0; i < 20'000; ++i)
    upgraded.cells[meta::keys::kOldRecords + "0000/other/" + std::to_string(i)] = "old";
  upgraded.cells[meta::keys::kOldRegistries + "1"] = "old";
  sim->ledger().Replace(std::move(upgraded));
  sim->ledger().fate = [](const ledger::Transaction&) { return LedgerService::Fate{.delay = 20ms}; };
  const auto cells = [&] { return sim->ledger().contents().cells.size(); };
  Until([&] { return cells() < 19'500; });
  EXPECT_TRUE(Put("k").yes);
  EXPECT_GT(cells(), 16'000);
  Until([&] { return cells() < 50; });
  sim->RunFor(1s);
  EXPECT_EQ(CellsUnder(*sim, meta::keys::kOldRecords) + CellsUnder(*sim, meta::keys::kOldRegistries), 0);
}

TEST_P(Story, OnlyRemovesAreLoggedWhileEveryNodeIsInTouch) {
  Begin();
  sim->RunFor(15s);  // The first views are retired.
  sim->ledger().space = {.quota = kTinyQuota};
  const uint64_t entries = Total(&meta::Stats::log_entries);
  EXPECT_EQ(Flood(*sim, 80), 80);
  EXPECT_TRUE(Put("k").yes && Remove("k").yes && Put("k").yes);
  sim->RunFor(15s);
  EXPECT_EQ(Total(&meta::Stats::log_entries), entries + 1);
  sim->ledger().space = {};
}

}  // namespace rangewell::sim
