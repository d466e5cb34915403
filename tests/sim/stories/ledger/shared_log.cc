// All namespaces share a shard's log.
#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"
#include "stories/ledger/overflow.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class SharedLog : public Story {
 protected:
  // The only holder of "k" is absent, and the log has room for one batch.
  void BeginWithASleeper() {
    Begin({.metas = 1, .shards = 1});
    sim->ledger().space.quota = 1000;
    Put("k", /*replicas=*/1);
    sleeper = Holders("k")[0];
    MakeAbsentAndUnknown(*sleeper);
  }

  // The same, but the servers that saw it go have had the time to write its receipts.
  void BeginWithAKnownSleeper() {
    Begin({.metas = 1, .shards = 1});
    sleeper = &PutOnAbsentNode("k");
    RestartMetas();
    sim->RunFor(15s);
  }

  // The log turns over, so that only receipts tell of the sleeper.
  void ForgetAllButTheReceipts() {
    BeginWithAKnownSleeper();
    ChangeManyOtherKeys(*sim);
    ASSERT_EQ(AbsentRuns("k"), 0);
    ASSERT_EQ(ReceiptCells().size(), 1U);
  }

  std::vector<std::string> ReceiptCells() {
    std::vector<std::string> cells;
    for (const auto& [key, value] : sim->ledger().contents().cells) {
      if (key.starts_with(meta::keys::Receipts(0))) cells.push_back(key);
    }
    return cells;
  }

  // While no server runs.
  void EditLedger(const std::function<void(LedgerService::Contents&)>& edit) {
    sim->Kill(sim->metas()[0]);
    sim->RunFor(1s);
    LedgerService::Contents contents = sim->ledger().contents();
    edit(contents);
    sim->ledger().Replace(std::move(contents));
    sim->Start(sim->metas()[0]);
    sim->RunFor(15s);
  }

  bool ReturnsWith(const Version& version) {
    sim->Resume(*sleeper);
    sim->RunFor(10s);
    return sleeper->Holds(version);
  }

  // Another namespace makes 200 calls, and then the holder returns.
  bool OutlastsCallsOf(const std::function<void(client::Engine&, int, std::function<void(bool)>)>& call) {
    Program& other = sim->StartTenant("other", nullptr);
    int succeeded = 0;
    for (int i = 0; i < 200; ++i, sim->RunFor(500ms)) {
      bool ended = false;
      other.process->After(
          0s, [&] { call(*other.client, i, [&](bool ok) { ended = true, succeeded += ok ? 1 : 0; }); });
      Until([&] { return ended; });
    }
    EXPECT_EQ(succeeded, 200);
    sim->Resume(*sleeper);
    sim->RunFor(10s);
    sim->ledger().space = {};
    return sleeper->Holds(Latest("k").version);
  }

  Program* sleeper = nullptr;
};

INSTANTIATE_TEST_SUITE_P(, SharedLog, testing::Range(1, 3), testing::PrintToStringParamName());

TEST_P(SharedLog, ATenantsLoopOfClearsCostsNoOtherAnObject) {
  BeginWithASleeper();
  EXPECT_TRUE(OutlastsCallsOf([](client::Engine& engine, int, const auto& done) {
    engine.ClearAsync({30s}, [done](const auto& result) { done(result.ok()); });
  }));
}

TEST_P(SharedLog, NorDoItsRemoves) {
  BeginWithAKnownSleeper();
  sim->ledger().space.quota = 1000;
  EXPECT_TRUE(OutlastsCallsOf([](client::Engine& engine, int i, const auto& done) {
    engine.RemoveAsync(std::to_string(i), 30s, [done](const auto& result) { done(result.ok()); });
  }));
  EXPECT_GT(Head("k").base().epoch(), 0U);
  EXPECT_TRUE(ReceiptCells().empty());
}

TEST_P(SharedLog, AChangeOfTheSleepersKeyIsKeptForGoodAndNoOtherIsLogged) {
  ForgetAllButTheReceipts();
  const Version version = Latest("k").version;
  if (GetParam() % 2 == 0) RestartMetas(), sim->RunFor(15s);
  const uint64_t tombstones = Total(&meta::Stats::tombstones);
  EXPECT_TRUE(Put("new").yes);
  EXPECT_CODE(Remove("k"), kOk);
  EXPECT_EQ(Total(&meta::Stats::tombstones), tombstones + 1);
  MakeAbsentAndUnknown(NodeOtherThan(*sleeper));
  ChangeManyOtherKeys(*sim);
  EXPECT_FALSE(ReturnsWith(version));
}

TEST_P(SharedLog, ANewOwnerLogsEveryChangeUntilItHasReadTheReceipts) {
  ForgetAllButTheReceipts();
  const Version version = Latest("k").version;
  RestartMetas();
  sim->ledger().ignores = [](const ledger::Scan& scan) {
    return scan.begin.starts_with(meta::keys::kTombstones);
  };
  EXPECT_CODE(Remove("k"), kOk);
  sim->ledger().ignores = nullptr;
  EXPECT_FALSE(ReturnsWith(version));
}

// Only another node has receipts. The server dies while the sleeper's inventory is on its way.
TEST_P(SharedLog, ANodeIsStillBehindAfterAnInventoryThatBrokeOff) {
  BeginWithASleeper();
  const Version version = Latest("k").version;
  EXPECT_CODE(Remove("k"), kOk);
  ChangeManyOtherKeys(*sim);
  PutOnAbsentNode("another's");
  ASSERT_FALSE(ReceiptCells().empty());
  Slow(sleeper->id(), sim->metas()[0].id(), 400ms);
  sim->Resume(*sleeper);
  Until([&] { return Views().latest().voters.size() == 3; });
  sim->RunFor(300ms);  // Its mark has arrived, and it has been asked to list.
  ASSERT_TRUE(sleeper->node->store().Find(version));
  sim->Kill(sim->metas()[0], /*lose_power=*/true);
  Heal();
  sim->Start(sim->metas()[0]);
  sim->RunFor(30s);
  EXPECT_FALSE(sleeper->node->store().Find(version));
}

// An older release passes them on, and logs nothing for their sake.
TEST_P(SharedLog, ReceiptsAreVoidOnceAnOwnerHasNotKeptThem) {
  ForgetAllButTheReceipts();
  EditLedger([&](LedgerService::Contents& contents) {
    wire::LogHead head = Head("k");
    head.set_receipts_kept_in(head.history(0).term());
    contents.cells.at(HeadCell("k")) = *meta::CheckedCell(HeadCell("k"), head).value;
  });
  EXPECT_TRUE(ReceiptCells().empty());
  const Version version = Latest("k").version;
  EXPECT_CODE(Remove("k"), kOk);
  EXPECT_FALSE(ReturnsWith(version));
}

// As when only one member of the ledger has lost it.
TEST_P(SharedLog, ACellOfReceiptsThatWasMissedCountsForNothingWhenItIsBack) {
  ForgetAllButTheReceipts();
  const Version version = Latest("k").version;
  const std::string cell = ReceiptCells().at(0);
  const std::string value = sim->ledger().contents().cells.at(cell);
  EditLedger([&](LedgerService::Contents& contents) {
    GetParam() % 2 == 0 ? void(contents.cells.erase(cell)) : void(contents.cells.at(cell) = "damaged");
  });
  EXPECT_CODE(Remove("k"), kOk);
  EditLedger([&](LedgerService::Contents& contents) { contents.cells[cell] = value; });
  EXPECT_FALSE(ReturnsWith(version));
}

// The sleeper's receipts fill two cells, and each seed loses another. The objects are another tenant's.
TEST_P(SharedLog, TheLossOfOneCellOfReceiptsUndoesNoClear) {
  Begin({.nodes = 2, .metas = 1, .shedding = false, .shards = 1});
  sleeper = &sim->nodes()[0];
  client::Engine& other = *sim->StartTenant("other", nullptr).client;
  for (size_t i = 1; i <= 1400; ++i) {
    other.PutAsync(std::to_string(i), {}, {}, [](const Result<bool>&) {});
    if (i % 100 == 0) Until([&] { return sleeper->node->stats().replicas == i; });
  }
  MakeAbsent(*sleeper);
  bool cleared = false;
  other.ClearAsync({30s}, [&](const auto& result) { cleared = result.ok(); });
  Until([&] { return cleared; });
  ASSERT_EQ(ReceiptCells().size(), 2U);
  EditLedger([&](LedgerService::Contents& contents) {
    contents.cells.erase(meta::keys::ReceiptCell(0, Head("k").receipt_cells(GetParam() % 2)));
  });
  ChangeManyOtherKeys(*sim);
  sim->Resume(*sleeper);
  sim->RunFor(10s);
  EXPECT_EQ(sleeper->node->stats().replicas, 0);
}

// Such a cell may rest on another for its namespace's receipt. With the even seed, another has been lost.
TEST_P(SharedLog, AnEarlierReleasesReceiptsCountUnlessACellIsLost) {
  BeginWithAKnownSleeper();
  const Version version = Latest("k").version;
  const bool lost = GetParam() % 2 == 0;
  EditLedger([&](LedgerService::Contents& contents) {
    const std::string cell = ReceiptCells().at(0);
    wire::Receipts stored;
    ASSERT_TRUE(meta::ParseChecked({cell, contents.cells.at(cell)}, stored));
    stored.clear_put_epochs(), stored.clear_put_times(), stored.clear_expires_ms();
    contents.cells[cell] = *meta::CheckedCell(cell, stored).value;
    wire::LogHead head;
    ASSERT_TRUE(meta::ParseChecked({HeadCell("k"), contents.cells.at(HeadCell("k"))}, head));
    if (lost) head.add_receipt_cells(head.receipt_cells(0) + 1);
    contents.cells[HeadCell("k")] = *meta::CheckedCell(HeadCell("k"), head).value;
  });
  EXPECT_EQ(ReceiptCells().size(), lost ? 0U : 1U);
  if (lost) return;
  ChangeManyOtherKeys(*sim);
  EXPECT_TRUE(ReturnsWith(version));
  EXPECT_TRUE(sim->RunUntil([&] { return ReceiptCells().empty(); }, 10s));
}

TEST_P(SharedLog, RemovesOfOneKeyTakeNoMoreRoomThanOne) {
  Begin({.metas = 1, .shards = 1});
  sim->ledger().space.quota = 1000;
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(Remove("k").ok());
  EXPECT_EQ(Head("k").tombstones_size(), 1);
  sim->ledger().space = {};
}

TEST_P(SharedLog, ForgettingANodeEndsItsReceipts) {
  ForgetAllButTheReceipts();
  RestartMetas();
  sim->RunFor(15s);
  EXPECT_TRUE(sim->Forget(GetParam() % 2 == 0 ? "absent" : sleeper->address).ok());
  sim->RunFor(1s);
  EXPECT_TRUE(ReceiptCells().empty());
  sim->Kill(*sleeper);
}

// A known issue. Every server that knew the sleeper's keys has died with it, so any change may be of one of
// them.
TEST_P(SharedLog, ButOtherKeysStillCostANodeThatWentTogetherWithEveryServer) {
  BeginWithASleeper();
  KNOWN_ISSUE(OutlastsCallsOf([](client::Engine& engine, int i, const auto& done) {
    engine.RemoveAsync(std::to_string(i), 30s, [done](const auto& result) { done(result.ok()); });
  }));
  KnownViolation("dropped the last sound replica of k");
}

// They are more than a shard works on at once.
TEST_P(SharedLog, AClearGetsItsTurnAmongManyNamespacesThatKeepClearing) {
  Begin({.metas = 1, .shards = 1});
  Put("k");
  std::function<void(Program&)> keep_clearing = [&](Program& tenant) {
    tenant.process->After(
        0s, [&] { tenant.client->ClearAsync({30s}, [&](const auto&) { keep_clearing(tenant); }); });
  };
  std::vector<Program*> tenants(100);
  for (int i = 0; Program * &tenant : tenants)
    keep_clearing(*(tenant = &sim->StartTenant("other" + std::to_string(i++), nullptr)));
  sim->RunFor(200ms);
  EXPECT_CODE(sim->Await(sim->Clear(0, 5s)), kOk);
  for (Program* tenant : tenants) sim->Kill(*tenant);
}

}  // namespace
}  // namespace rangewell::sim
