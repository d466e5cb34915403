#include "meta/record_budget.h"

#include "base/ids.h"
#include "meta/entry.h"

namespace rangewell::meta {
namespace {

// These are shares of the ledger's quota. What the records leave is for the history of their changes.
constexpr double kForRecords = 0.6;
// As history fills the ledger, the namespace with the most records is refused first, and a new one last.
constexpr double kRefuseLargestFrom = 0.75;
constexpr double kRefuseAllFrom = 0.9;
static_assert(ledger::Space::kCompactFrom < kRefuseLargestFrom &&
              kRefuseAllFrom < ledger::Space::kNearlyFull);
// Records that were written at different times leave half-empty pages between them, which no compaction
// frees. Without a lower budget for that case, a ledger could refuse every put for good.
constexpr double kForRecordsWhenStuck = 0.2;
// A burst of history, which any tenant can make, must not pass for that.
constexpr Duration kStuckAfter = 20s;

}  // namespace

// Measured on etcd, which stores each in a B+tree whose pages are about nine tenths full.
uint64_t RecordBudget::CostOf(std::string_view key, size_t replicas) {
  return (key.size() + 8 * replicas + 140) * 9 / 8;
}

void RecordBudget::Add(Entry& entry) {
  const auto tenant = tenants_.try_emplace(std::string(NamespaceOf(entry.key))).first;
  std::list<Entry*>& order = tenant->second.by_last_use;
  entry.in_budget = {tenant, order.insert(order.end(), &entry)};
  Resize(tenant, tenant->second.bytes + CostOf(entry.key, entry.replicas));
}

void RecordBudget::Remove(Entry& entry) {
  const auto [tenant, in_order] = entry.in_budget;
  tenant->second.by_last_use.erase(in_order);
  Resize(tenant, tenant->second.bytes - CostOf(entry.key, entry.replicas));
}

void RecordBudget::Resize(Tenants::iterator tenant, uint64_t bytes) {
  by_size_.erase({tenant->second.bytes, tenant->first});
  bytes_ += bytes - std::exchange(tenant->second.bytes, bytes);
  bytes > 0 ? void(by_size_.emplace(bytes, tenant->first)) : void(tenants_.erase(tenant));
}

void RecordBudget::NoteUse(Entry& entry) {
  if (entry.phase != Entry::kLive) return;
  std::list<Entry*>& order = entry.in_budget.tenant->second.by_last_use;
  order.splice(order.end(), order, entry.in_budget.in_order);
}

bool RecordBudget::Admits(std::string_view key) const {
  const auto tenant = tenants_.find(NamespaceOf(key));
  const double share =
      tenant != tenants_.end() ? static_cast<double>(tenant->second.bytes) / static_cast<double>(bytes_) : 0;
  return ledger_.space().share_used() < kRefuseAllFrom - share * (kRefuseAllFrom - kRefuseLargestFrom);
}

double RecordBudget::Budget() const {
  const ledger::Space space = ledger_.space();
  const bool stuck = space.share_used() >= kRefuseLargestFrom && space.compacting_for > kStuckAfter;
  const double share = stuck ? kForRecordsWhenStuck : kForRecords;
  return share * static_cast<double>(space.quota) / static_cast<double>(shard_count_);
}

Entry* RecordBudget::Victim() const {
  if (static_cast<double>(bytes_) <= Budget()) return nullptr;
  return tenants_.find(by_size_.rbegin()->second)->second.by_last_use.front();
}

}  // namespace rangewell::meta
