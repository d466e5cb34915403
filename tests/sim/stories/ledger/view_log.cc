// The pool's log of views in the ledger: who writes it, who reads it, and what is kept of it.
#include "meta/log/ledger_keys.h"
#include "stories/ledger/lost_ledger.h"

namespace rangewell::sim {
namespace {

class StoredViewLog : public LostLedger {
 protected:
  int64_t CellsUnder(const std::string& prefix) {
    return std::ranges::count_if(sim->ledger().contents().cells,
                                 [&](const auto& cell) { return cell.first.starts_with(prefix); });
  }
  static bool HasLease(const Program& node) {
    return node.node->store().leases().CoverAll(node.process->Now());
  }

  void WriteEntries(uint64_t count) {
    Program& node = sim->nodes().back();
    for (const uint64_t first = Views().number(); Views().number() < first + count; sim->RunFor(1s)) {
      sim->Stop(node);
      Until([&] { return !node.running(); });
      sim->Start(node);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(, StoredViewLog, testing::Range(1, 5), testing::PrintToStringParamName());

// On even seeds a server sleeps through it all, and finds its next delta gone.
TEST_P(StoredViewLog, OnlyItsLastSnapshotAndTheDeltasSinceAreKept) {
  Begin({.nodes = 5, .shards = 2});
  Put("k", /*replicas=*/5);
  Put("removed", /*replicas=*/5);
  MakeAbsent(sim->nodes()[0]);
  ASSERT_TRUE(Remove("removed").yes);
  if (GetParam() % 2 == 0) sim->Pause(sim->metas()[1]);
  WriteEntries(600);
  sim->RunFor(60s);
  EXPECT_LT(CellsUnder(meta::keys::kViewDeltas), 256);
  EXPECT_EQ(CellsUnder(meta::keys::kViewSnapshots), 1);
  GetParam() % 2 == 0 ? sim->Resume(sim->metas()[1]) : RestartMetas();
  sim->RunFor(10s);
  sim->Resume(sim->nodes()[0]);
  Until([&] { return HasLease(sim->nodes()[0]); });
  for (const Program& meta : sim->metas()) EXPECT_TRUE(meta.meta->membership().confirmed());
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_CODE(Read("removed", 1), kMiss);
  EXPECT_FALSE(sim->on_call().IsNeeded());
}

TEST_P(StoredViewLog, ARuinedSnapshotHaltsThePoolAndCostsNothing) {
  Begin({.nodes = 5, .shards = 2});
  Put("k", /*replicas=*/5);
  WriteEntries(300);
  sim->RunFor(5s);
  LedgerService::Contents contents = sim->ledger().contents();
  const auto part = contents.cells.lower_bound(meta::keys::kViewSnapshots);
  ASSERT_TRUE(part->first.starts_with(meta::keys::kViewSnapshots));
  GetParam() % 2 == 0 ? void(contents.cells.erase(part)) : void(part->second.at(9) ^= 0x5a);
  sim->ledger().Replace(std::move(contents));
  Restart(sim->metas()[1]);
  Recover();
  EXPECT_CODE(Read("k", 1, 10s), kOk);
}

TEST_P(StoredViewLog, AServerThatRenewsButReadsNoEntryIsExpelledSoThatNodesCanJoin) {
  Begin();
  Until([&] { return Views().views().size() == 1; });
  sim->RunFor(8s);
  sim->ledger().ignores = [next = meta::keys::ViewDelta(Views().number() + 1),
                           readers = 0](const ledger::Scan& scan) mutable {
    return scan.begin == next && ++readers > 1;
  };
  const Program& node = sim->AddNode();
  EXPECT_TRUE(sim->RunUntil([&] { return HasLease(node); }, 15s));
  EXPECT_EQ(sim->Map().members_size(), 1);
  EXPECT_TRUE(Put("k", /*replicas=*/5).yes);
  sim->ledger().ignores = nullptr;
}

TEST_P(StoredViewLog, SoIsOneWhoseLargeWritesAreLost) {
  Begin({.shards = 1});
  Until([&] { return Views().views().size() == 1; });
  sim->RunFor(8s);
  PutOnAbsentNode("k");
  const std::string keeper = sim->Map().members(0).address();
  const Program& meta =
      GetParam() % 2 == 0 ? Owner("k") : *std::ranges::find(sim->metas(), keeper, &Program::address);
  sim->ledger().loses_write = [&](Place from, size_t bytes) { return from.id == meta.id() && bytes > 160; };
  const Program& node = sim->AddNode();
  EXPECT_CODE(sim->Await(sim->Remove(0, "k", 10s)), kOk);
  EXPECT_TRUE(sim->RunUntil([&] { return HasLease(node); }, 10s));
  sim->RunFor(20s);
  EXPECT_EQ(sim->Map().members_size(), 1);
  EXPECT_TRUE(Put("k").yes);
  sim->ledger().loses_write = nullptr;
  Until([&] { return sim->Map().members_size() == 2; });
}

// Each restart changes the keeper, and the shard moves only with two of them.
TEST_P(StoredViewLog, ASleeperThatAnswersTheRollCostsNoOtherNodeItsProof) {
  Begin({.metas = 20, .shards = 1});
  Put("k", /*replicas=*/3);
  Program& sleeper = PutOnAbsentNode("asleep");
  for (int i = 0; i < 20; ++i) {
    const std::string oldest = sim->Map().members(0).address();
    Program& meta = *std::ranges::find(sim->metas(), oldest, &Program::address);
    sim->Leave(meta);
    Until([&] { return !meta.running(); });
    sim->Start(meta);
    sim->RunFor(6s);
  }
  sim->ReplaceLedger({});
  Until([&] { return sim->on_call().IsNeeded(); });
  sim->RunFor(2s);
  sim->Resume(sleeper);
  sim->RunFor(5s);
  const Result<meta::RecoveryPlan> plan = sim->Recover();
  ASSERT_TRUE(plan.ok());
  EXPECT_LE(plan->unproved.size(), 1U) << plan->text;
  Attend();
}

TEST_P(StoredViewLog, AnIdlePoolWritesOnlyRenewalsAndThoseListNobody) {
  Begin({.nodes = 12, .metas = 3});
  Until([&] { return Views().views().size() == 1; });
  sim->RunFor(30s);
  int writes = 0;
  sim->ledger().on_commit = [&](Place, const ledger::Transaction& transaction) {
    ++writes;
    for (const ledger::Cell& cell : transaction.writes) {
      EXPECT_TRUE(cell.key.starts_with(meta::keys::kRenewals)) << cell.key;
      EXPECT_LT(cell.value.value_or("").size(), 32U);
    }
  };
  sim->RunFor(20s);
  sim->ledger().on_commit = nullptr;
  EXPECT_NEAR(writes, 3 * (20s / kRenewalInterval), 15);  // Clocks drift.
}

}  // namespace
}  // namespace rangewell::sim
