// What ledger.h promises, held against both ledgers.
#include <gtest/gtest.h>

#include <atomic>

#include "fixtures.h"
#include "ledger/open.h"

namespace rangewell::ledger {
namespace {

using namespace std::string_literals;
constexpr std::nullopt_t kAbsent = std::nullopt;

class LedgerContract : public testing::TestWithParam<std::string> {
 protected:
  TempFolder folder_;
  std::unique_ptr<EtcdCluster> etcd_ = GetParam() == "etcd" ? std::make_unique<EtcdCluster>(1) : nullptr;
  std::string address_ = etcd_ ? etcd_->address() : NewSqlite(folder_ / "ledger.db");
  BlockingLedger ledger_{address_};
};

TEST_P(LedgerContract, WritesOnlyIfEveryGuardHolds) {
  ASSERT_EQ(ledger_.Apply({{{"a", kAbsent}}, {{"a", "1"}, {"b", "2"}}}).outcome, Outcome::kCommitted);
  const std::vector<std::vector<Cell>> failing = {
      {{"a", kAbsent}}, {{"a", "2"}}, {{"a", "11"}}, {{"none", "1"}}, {{"a", "1"}, {"b", "1"}}};
  for (const auto& guards : failing) {
    EXPECT_EQ(ledger_.Apply({guards, {{"b", kAbsent}, {"c", "3"}}}).outcome, Outcome::kRefused);
    EXPECT_EQ(ledger_.Apply({guards, {}}).outcome, Outcome::kRefused);
  }
  EXPECT_EQ(ledger_.Get("b"), "2");
  EXPECT_EQ(ledger_.Get("c"), kAbsent);

  const std::vector<Cell> holding = {{"a", "1"}, {"b", "2"}, {"c", kAbsent}};
  EXPECT_EQ(ledger_.Apply({holding, {}}).outcome, Outcome::kCommitted);
  EXPECT_EQ(ledger_.Apply({holding, {{"b", kAbsent}, {"c", "3"}}}).outcome, Outcome::kCommitted);
  EXPECT_EQ(ledger_.Get("b"), kAbsent);
  EXPECT_EQ(ledger_.Get("c"), "3");
  EXPECT_EQ(ledger_.Apply({{{"b", kAbsent}}, {}}).outcome, Outcome::kCommitted) << "deleted means absent";
}

TEST_P(LedgerContract, RevisionRisesWithChangesOnly) {
  const uint64_t empty = ledger_.Read({"a", "z"})->revision;
  const uint64_t written = ledger_.Apply({{}, {{"a", "1"}}}).revision;
  EXPECT_GT(written, empty);
  EXPECT_EQ(ledger_.Apply({{{"a", "2"}}, {{"a", "3"}}}).revision, written);
  EXPECT_EQ(ledger_.Apply({{}, {{"none", kAbsent}}}).revision, written);
  EXPECT_EQ(ledger_.Read({"x", "y"})->revision, written);
  EXPECT_GT(ledger_.Apply({{}, {{"a", kAbsent}}}).revision, written);
}

TEST_P(LedgerContract, ScansAnyBytesInOrderAndInPages) {
  Transaction full;
  for (size_t i = 0; i < kMaxCells; ++i) {
    const std::string key = "k\0"s + static_cast<char>(2 * i);
    full.guards.push_back({key, kAbsent});
    full.writes.push_back({key, "\0\xff\""s + key});
  }
  ASSERT_EQ(ledger_.Apply(full).outcome, Outcome::kCommitted);
  ASSERT_EQ(ledger_.Apply({{}, {{"j", "before"}, {"l", "after"}}}).outcome, Outcome::kCommitted);

  size_t seen = 0;
  for (Scan scan{"k", "l", 32}; seen < kMaxCells;) {
    const Page page = ledger_.Read(scan).value();
    ASSERT_EQ(page.cells.size(), 32u);
    for (const Cell& cell : page.cells) {
      EXPECT_EQ(cell.key, full.writes[seen].key);
      EXPECT_EQ(cell.value, full.writes[seen++].value);
    }
    EXPECT_EQ(page.more, seen < kMaxCells);
    scan.begin = page.cells.back().key + '\0';
  }
  EXPECT_EQ(ledger_.Read({"", "k"})->cells.size(), 1u);
  for (const std::string& end : {""s, "\0"s, "j"s}) EXPECT_TRUE(ledger_.Read({"j", end})->cells.empty());
}

TEST_P(LedgerContract, RivalsNeverBothWinASwap) {
  constexpr int kRivals = 4, kWinsEach = 25;
  ASSERT_EQ(ledger_.Apply({{}, {{"n", "0"}}}).outcome, Outcome::kCommitted);
  std::vector<std::jthread> rivals;
  for (int i = 0; i < kRivals; ++i) {
    rivals.emplace_back([&, urgent = i % 2 == 0] {
      BlockingLedger mine(address_);
      for (int wins = 0; wins < kWinsEach;) {
        const std::string seen = mine.Get("n").value();
        const Commit commit =
            mine.Apply({{{"n", seen}}, {{"n", std::to_string(std::stoi(seen) + 1)}}, urgent});
        ASSERT_NE(commit.outcome, Outcome::kUnknown);
        wins += commit.outcome == Outcome::kCommitted;
      }
    });
  }
  rivals.clear();
  EXPECT_EQ(ledger_.Get("n"), std::to_string(kRivals * kWinsEach));
}

TEST_P(LedgerContract, AnswersOnceAndNeverFromInsideTheCall) {
  std::atomic<int> answers = 0;
  ledger_.OnLoop([&](auto& ledger) {
    for (int i = 0; i < 100; ++i) ledger->Read({"a", "b"}, i * 20us, [&](const auto&) { ++answers; });
    EXPECT_EQ(answers, 0);
  });
  EXPECT_TRUE(Eventually([&] { return answers >= 100; }));
  ASSERT_TRUE(ledger_.Read({"a", "b"}));
  EXPECT_EQ(answers, 100);
}

TEST_P(LedgerContract, DestroyingItCancelsCallbacks) {
  auto captured = std::make_shared<int>(0);
  ledger_.OnLoop([&](auto& ledger) {
    for (int i = 0; i < 50; ++i)
      ledger->Apply({{}, {{"a", "1"}}}, i * 1ms, [captured](Commit) { ++*captured; });
    ledger.reset();
    EXPECT_EQ(captured.use_count(), 1);
  });
  ledger_.OnLoop([&](auto&) { EXPECT_EQ(*captured, 0); });
}

INSTANTIATE_TEST_SUITE_P(Both, LedgerContract, testing::Values("sqlite", "etcd"),
                         [](const auto& test) { return test.param; });

TEST(LedgerAddress, MistakesAreExplained) {
  io::LoopThreads threads(1, "test");
  for (const char* address :
       {"", "redis:x", "sqlite:", "etcd:", "etcd:host", "etcd:host:0", "etcd:a:1,", "etcd:http://a:1"}) {
    EXPECT_EQ(Open(*threads.loops()[0], address).status().code(), Code::kInvalid) << address;
  }
  EXPECT_EQ(Create("sqlite:/no/such/folder/x").code(), Code::kInvalid);
}

}  // namespace
}  // namespace rangewell::ledger
