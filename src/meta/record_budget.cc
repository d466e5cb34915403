#include "meta/record_budget.h"

#include <cmath>

#include "base/ids.h"
#include "meta/entry.h"

namespace rangewell::meta {
namespace {

// Shares of the ledger's quota. What the records leave is for the history of their changes.
constexpr double kForRecords = 0.6;
// Records that were written at different times leave half-empty pages between them, which no compaction
// frees. Unless some went in that case too, a ledger could stay crowded for good.
constexpr double kAimWhenIncompressible = 0.72;
static_assert(kForRecords < kAimWhenIncompressible && kAimWhenIncompressible < ledger::Space::kCrowded);
// Where the shard's sum lay that was written with a record. Measured on etcd.
constexpr double kGapPerRecord = 105;

}  // namespace

// Measured on etcd, which stores each in a B+tree whose pages are about nine tenths full.
uint64_t RecordBudget::CostOf(std::string_view key, size_t replicas) {
  return (key.size() + 8 * replicas + 140) * 9 / 8;
}

void RecordBudget::Add(Entry& entry) {
  const auto tenant = tenants_.try_emplace(std::string(NamespaceOf(entry.key))).first;
  std::list<Entry*>& order = tenant->second.by_last_use;
  entry.in_budget = {tenant, order.insert(order.end(), &entry)};
  ++records_;
  Resize(tenant, tenant->second.bytes + CostOf(entry.key, entry.replicas));
}

void RecordBudget::Remove(Entry& entry) {
  const auto [tenant, in_order] = entry.in_budget;
  tenant->second.by_last_use.erase(in_order);
  --records_;
  Resize(tenant, tenant->second.bytes - CostOf(entry.key, entry.replicas));
}

void RecordBudget::Resize(Tenants::iterator tenant, uint64_t bytes) {
  by_size_.erase({tenant->second.bytes, tenant->first});
  totals_.bytes += bytes - tenant->second.bytes;
  bytes_ += bytes - std::exchange(tenant->second.bytes, bytes);
  bytes > 0 ? void(by_size_.emplace(bytes, tenant->first)) : void(tenants_.erase(tenant));
}

void RecordBudget::NoteUse(Entry& entry) {
  if (entry.phase != Entry::kLive) return;
  std::list<Entry*>& order = entry.in_budget.tenant->second.by_last_use;
  order.splice(order.end(), order, entry.in_budget.in_order);
}

double RecordBudget::Budget() {
  const ledger::Space space = ledger_.space();
  if (space.quota_guessed) return HUGE_VAL;
  const auto quota = static_cast<double>(space.quota);
  // A group of records has one sum for each shard, so with a single shard there are few.
  const double gaps =
      space.keeps_gaps && shard_count_ > 1 ? kGapPerRecord * static_cast<double>(records_) : 0;
  const double filled = 1 - gaps / std::max(1.0, gaps + static_cast<double>(bytes_));
  const double share = filled * kForRecords * quota / static_cast<double>(shard_count_);
  // Keys need not fall evenly, so a shard may have more than its share while the ledger, or this server's
  // part of it, has room. SQLite does not say how much is in use.
  const bool room = (space.used > 0 && space.share_used() < kForRecords) ||
                    static_cast<double>(totals_.bytes) <= share * static_cast<double>(totals_.shards);
  const double usual = room ? HUGE_VAL : share;
  if (space.incompressible == 0) return usual;
  if (std::exchange(trial_, space.trial) != space.trial)
    lowered_ = static_cast<double>(bytes_) * kAimWhenIncompressible * quota /
               static_cast<double>(space.incompressible);
  return std::min(usual, lowered_);
}

Entry* RecordBudget::Victim() {
  if (static_cast<double>(bytes_) <= Budget()) return nullptr;
  return tenants_.find(by_size_.rbegin()->second)->second.by_last_use.front();
}

}  // namespace rangewell::meta
