// A ledger that is filling up refuses those who fill it, and keeps nothing that belongs to no shard.
#include "base/limits.h"
#include "meta/cell_checksum.h"
#include "meta/ledger_keys.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr uint64_t kQuota = 4 * kMiB;

// How many of them were stored.
int Flood(Simulation& sim, int count) {
  std::vector<const Call*> puts;
  for (int i = 0; i < count; ++i, sim.RunFor(2ms))
    puts.push_back(&sim.Put(0, std::to_string(i) + std::string(900, 'x'), 1));
  return std::ranges::count_if(puts, [&](const Call* put) { return sim.Await(*put).yes; });
}

}  // namespace

TEST_P(Story, HistoryThatAnotherTenantMadeRefusesNoQuietWriter) {
  Begin({.shards = 1});
  Put("k");
  sim->ledger().space = {.quota = kQuota, .used = kQuota * 85 / 100};
  for (int i = 0; i < 5; ++i, sim->RunFor(1s)) EXPECT_TRUE(Put("k" + std::to_string(i)).yes);
  EXPECT_LT(Flood(*sim, 50), 5);
  sim->ledger().space = {};
}

TEST_P(Story, AFloodIsRefusedBeforeTheLedgerReportsIt) {
  Begin({.metas = 1, .shards = 1});
  sim->ledger().space = {.quota = kQuota / 2, .used = kQuota / 2 * 74 / 100};
  const int stored = Flood(*sim, 300);
  EXPECT_GT(stored, 50);
  EXPECT_LT(stored, 150);  // Each, with its deletion, takes over a thousandth of the quota.
  sim->ledger().space = {};
}

#if 0  // CONVERT
TEST_P(Story, RecordsOfShardsThatAnEarlierPoolHadAreSwept) {
  Begin();
  LedgerService::Contents backup = sim->ledger().contents();
  for (int i = 0; i < 2500; ++i)
    backup.cells[meta::keys::Records(sim->shape().shards + i % 300) + "other/" + std::to_string(i)] = "old";
  sim->RestoreLedger(std::move(backup));
  sim->RunFor(15s);
  Until([&] { return sim->ledger().contents().cells.size() < 50; });
}
#endif

#if 0  // CONVERT
TEST_P(Story, RecordsOfAnEarlierPoolKeepNoPutOutWhileTheyAreSwept) {
  Begin({.metas = 1, .shards = 1});
  LedgerService::Contents backup = sim->ledger().contents();
  for (int i = 0; i < 50'000; ++i) {
    const ledger::Cell cell =
        meta::CheckedCell(meta::keys::Records(0) + "other/" + std::to_string(i), wire::Record());
    backup.cells[cell.key] = *cell.value;
  }
  sim->RestoreLedger(std::move(backup));
  sim->RunFor(5s);  // The old pool is over.
  sim->ledger().fate = [](const ledger::Transaction&) { return LedgerService::Fate{.delay = 20ms}; };
  EXPECT_TRUE(Put("k").yes);
  EXPECT_GT(sim->ledger().contents().cells.size(), 40'000);
  Until([&] { return sim->ledger().contents().cells.size() < 50; });
}
#endif

#if 0  // CONVERT
TEST_P(Story, AShardWithMoreThanItsShareEvictsNothingFromALedgerThatHasRoom) {
  Begin({.shards = 256});
  sim->ledger().space = {.quota = kQuota / 64};  // A shard's share is less than one record.
  for (int i = 0; i < 80; ++i, sim->RunFor(50ms)) sim->Await(sim->Put(0, "k" + std::to_string(i), 1));
  EXPECT_EQ(sim->records().Keys().size(), 80);
  sim->ledger().space = {};
}
#endif

}  // namespace rangewell::sim
