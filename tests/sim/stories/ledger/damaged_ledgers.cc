// A ledger that gives back a damaged value, or lacks a cell, costs no object and brings none back.
#include "meta/log/ledger_keys.h"
#include "stories/ledger/lost_ledger.h"

namespace rangewell::sim {
namespace {

class DamagedLedger : public LostLedger {
 protected:
  void Damage(const std::string& cell, size_t offset, char bits) {
    LedgerService::Contents contents = sim->ledger().contents();
    contents.cells.at(cell).at(offset) ^= bits;
    sim->ledger().Replace(std::move(contents));
  }

  // The cells under the prefix vanish on even seeds, and on the others are damaged beyond repair.
  void Ruin(const std::string& prefix) {
    LedgerService::Contents contents = sim->ledger().contents();
    const auto chosen = [&](const auto& cell) { return cell.first.starts_with(prefix); };
    ASSERT_TRUE(std::ranges::any_of(contents.cells, chosen));
    for (auto& cell : contents.cells) {
      if (chosen(cell)) cell.second.at(GetParam() % cell.second.size()) ^= 0x5a;
    }
    if (GetParam() % 2 == 0) std::erase_if(contents.cells, chosen);
    sim->ledger().Replace(std::move(contents));
  }

  void RuinLogs() {
    Ruin(GetParam() > 6   ? meta::keys::kViewHead
         : GetParam() > 4 ? meta::keys::kViewDeltas
                          : meta::keys::kHeads);
  }

  // Node 1 sleeps through the remove of a key that client 1 has read from it, and wakes after `damage`.
  void ExpectRemoveToOutlast(const std::function<void()>& damage) {
    Begin({.shards = 1});
    for (const char* key : {"k", "removed"}) Put(key, /*replicas=*/4);
    Read("removed", 1);
    Program& sleeper = sim->nodes()[1];
    MakeAbsentAndUnknown(sleeper);
    ASSERT_TRUE(Remove("removed").yes);
    for (int i = 0; i < 70; ++i) Remove(std::to_string(i));  // These fill two batches.
    damage();
    Attend();
    RestartMetas(GetParam() % 4 < 2 ? 0s : 20s);
    sim->RunFor(GetParam() % 3 * 4s);
    sim->Resume(sleeper);
    for (int i = 0; i < 50; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("removed", 1, 100ms).ok());
    EXPECT_EQ(sim->on_call().recoveries(), 1U);
    EXPECT_CODE(Read("removed", 1), kMiss);
    EXPECT_CODE(Read("k", 1), kOk);
  }
};

INSTANTIATE_TEST_SUITE_P(, DamagedLedger, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(DamagedLedger, AFlippedBitInTheMapCostsNothing) {
  Begin();
  Put("k");
  const uint64_t pool = sim->Map().pool_id();
  for (Program& meta : sim->metas()) sim->Kill(meta);
  Damage(meta::keys::kMap, GetParam(), 2);  // Its control version, its length or the pool's id.
  RestartMetas();
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  EXPECT_EQ(sim->Map().pool_id(), pool);
}

TEST_P(DamagedLedger, AMapThatIsBeyondRepairHaltsThePoolAndCostsNothing) {
  Begin();
  Put("k");
  const uint64_t pool = sim->Map().pool_id();
  Damage(meta::keys::kMap, GetParam(), 0x5a);
  sim->RunFor(1s);
  RestartMetas();
  Recover();
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  EXPECT_EQ(sim->Map().pool_id(), pool);
}

TEST_P(DamagedLedger, AFlippedBitInACountOfWritesEndsNoPool) {
  Begin();
  Put("k");
  const wire::PoolMap map = sim->Map();
  for (const wire::Member& member : map.members())
    Damage(meta::keys::WriteCount(member.id()), GetParam() % 2 * 2, 1 << (GetParam() - 1) / 2);
  sim->RunFor(1s);
  EXPECT_TRUE(Put("new").ok());
  EXPECT_EQ(sim->Map().pool_id(), map.pool_id());
}

TEST_P(DamagedLedger, AFlippedBitInALogCostsNothing) {
  Begin();
  Put("k");
  Damage(HeadCell("k"), 7 * GetParam(), static_cast<char>(1 << (GetParam() - 1)));
  RestartMetas();
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  EXPECT_FALSE(Halted());
}

TEST_P(DamagedLedger, ARuinedLogCostsNothingAfterALongOutage) {
  Begin();
  for (const char* key : {"a", "b", "c"}) Put(key);
  RuinLogs();
  RestartMetas(20s);
  Recover();
  for (const char* key : {"a", "b", "c"}) EXPECT_CODE(Read(key, 1, 10s), kOk);
  EXPECT_FALSE(Put("a").yes);
  RestartMetas(20s);
  EXPECT_CODE(Read("a", 1, 10s), kOk);
}

TEST_P(DamagedLedger, ARuinedLogCostsNothingThoughTheHolderIsSilentAtTheTakeover) {
  Begin({.shards = 1});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  RuinLogs();
  sim->Pause(holder);
  RestartMetas();
  RecoverAndKeep();
  sim->RunFor(20s);
  sim->Resume(holder);
  RecoverAndKeep();
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(DamagedLedger, ARuinedLogUndoesNoRemove) {
  ExpectRemoveToOutlast([&] { RuinLogs(); });
}

TEST_P(DamagedLedger, ARuinedBatchOfTombstonesUndoesNoRemove) {
  ExpectRemoveToOutlast([&] { Ruin(meta::keys::TombstoneBatch(0, Head("k").first_batch())); });
}

TEST_P(DamagedLedger, ARuinedLogBringsNothingBackFromARepairThatItsOwnerNeverHeardOf) {
  Begin({.metas = 1, .network = {.link_bytes_per_second = 1'000'000}});
  sim->on_call().Attend(/*patient=*/false);
  Put("k");
  const Version version = Latest("k").version;
  sim->Drain(1, *Holders("k")[0], 100ms, [](const Status&) {});
  Until([&] { return !NodesWith("k", node::Stage::kFilling).empty(); });
  Program& target = *NodesWith("k", node::Stage::kFilling).at(0);
  CutFromMetas(target);
  sim->RunFor(500ms);  // The copy takes 200 ms.
  ASSERT_TRUE(target.Holds(version));
  EXPECT_TRUE(Remove("k").yes);
  RuinLogs();
  RestartMetas();
  sim->RunFor(4s);  // Until the node has hung up, or the order to drop the copy would still arrive.
  Heal();
  for (int i = 0; i < 40; ++i, sim->RunFor(500ms)) EXPECT_FALSE(Read("k", 1).ok());
}

}  // namespace
}  // namespace rangewell::sim
