#include "meta/history_budget.h"

#include <utility>

namespace rangewell::meta {
namespace {

// The ledger's own report lags by less than this, so a flood is caught before it shows there.
constexpr Duration kPeriod = 1s;

// Shares of the quota. A namespace that has written less than kTrickle of late is refused last.
constexpr double kTrickle = 0.001;
constexpr double kFloodsUpTo = 0.85;
constexpr double kRefuseAllFrom = 0.9;
static_assert(ledger::Space::kCrowded < kFloodsUpTo && kRefuseAllFrom < ledger::Space::kNearlyFull);

}  // namespace

void HistoryBudget::Age(Time now) {
  if (now < period_ends_) return;
  periods_[1] = std::exchange(periods_[0], {});
  if (now >= period_ends_ + kPeriod) periods_[1].clear();
  period_ends_ = now + kPeriod;
}

void HistoryBudget::NoteWrite(std::string_view name_space, uint64_t bytes, Time now) {
  Age(now);
  periods_[0][std::string(name_space)] += bytes;
}

bool HistoryBudget::Admits(std::string_view name_space, const ledger::Space& space, int members, Time now) {
  Age(now);
  uint64_t bytes = 0;
  for (const auto& period : periods_) {
    if (const auto written = period.find(name_space); written != period.end()) bytes += written->second;
  }
  const double recent = static_cast<double>(bytes) * members / static_cast<double>(space.quota);
  const double used = space.share_used();
  if (recent < kTrickle) return used < kRefuseAllFrom;
  return used < ledger::Space::kCrowded && used + recent < kFloodsUpTo;
}

}  // namespace rangewell::meta
