#include "meta/record_budget.h"

#include <gtest/gtest.h>

#include <deque>

#include "meta/entry.h"

namespace rangewell::meta {
namespace {

// One shard, with 1,000 records that take half of the quota.
class RecordBudgetTest : public testing::Test, ledger::Ledger {
 protected:
  RecordBudgetTest() {
    for (int i = 0; i < 1000; ++i) {
      entries_.emplace_back().key = "n/" + std::to_string(1000 + i);
      budget_.Add(entries_.back());
    }
    space_.quota = 2000 * RecordBudget::CostOf(entries_[0].key, 0);
  }

  int EvictAll() {
    int count = 0;
    for (; Entry* victim = budget_.Victim(); ++count) budget_.Remove(*victim);
    return count;
  }

  const ledger::Ledger& as_ledger() const { return *this; }

  ledger::Space space_;

 private:
  void Apply(ledger::Transaction, Duration, std::function<void(ledger::Commit)>) override {}
  void Read(ledger::Scan, Duration, std::function<void(std::optional<ledger::Page>)>) override {}
  ledger::Space space() const override { return space_; }
  std::vector<std::string> addresses() const override { return {}; }

  std::deque<Entry> entries_;
  RecordBudget::Totals totals_;
  RecordBudget budget_{*this, 1, totals_};
};

TEST_F(RecordBudgetTest, HistoryEvictsNothing) {
  space_.used = space_.quota;
  EXPECT_EQ(EvictAll(), 0);
}

TEST_F(RecordBudgetTest, EachTrialEvictsOnlyItsExcess) {
  space_.used = space_.incompressible = space_.quota * 8 / 10;
  space_.trial = 1;
  EXPECT_NEAR(EvictAll(), 100, 1);
  EXPECT_EQ(EvictAll(), 0);
  space_.trial = 2;
  EXPECT_NEAR(EvictAll(), 90, 1);
}

TEST_F(RecordBudgetTest, AGuessedQuotaEvictsNothing) {
  space_.quota /= 2;
  space_.quota_guessed = true;
  EXPECT_EQ(EvictAll(), 0);
  space_.quota_guessed = false;
  EXPECT_NEAR(EvictAll(), 400, 1);
}

// By their own size they take half of the quota, but etcd would be over three quarters full.
TEST_F(RecordBudgetTest, TheGapsThatSumsLeaveCountAsRecords) {
  constexpr size_t kShards = 256;
  RecordBudget::Totals totals;
  RecordBudget budget(as_ledger(), kShards, totals);
  std::deque<Entry> entries(1000);
  for (Entry& entry : entries) {
    entry.key = "n/1000";
    budget.Add(entry);
  }
  space_.quota *= kShards;
  space_.used = space_.quota * 3 / 4;
  EXPECT_EQ(budget.Victim(), nullptr);
  space_.keeps_gaps = true;
  EXPECT_NE(budget.Victim(), nullptr);
  space_.used = space_.quota / 2;  // They have turned out to lie closer.
  EXPECT_EQ(budget.Victim(), nullptr);
}

}  // namespace
}  // namespace rangewell::meta
