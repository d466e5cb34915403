#include "node/control/stocks.h"

#include <algorithm>

#include "base/ids.h"
#include "wire/fields.h"
#include "wire/generation.h"
#include "wire/pool_mark.h"

namespace rangewell::node {
namespace {

bool IsAboveTheFloor(const kept::Control& control, const wire::Admissions& admissions) {
  const auto missed_nothing = [](const kept::Shard& shard) { return shard.current() || !shard.listed(); };
  return !control.doubted() && control.pool().generation().id() == admissions.parent() &&
         admissions.has_last_mark() && wire::Remembers(admissions.last_mark(), control.mark().position()) &&
         control.leased_under() >= admissions.last_mark().floor() &&
         std::ranges::all_of(control.shards(), missed_nothing);
}

}  // namespace

wire::Stock StockOf(const kept::Control& control, uint64_t replicas, uint64_t drive) {
  std::string state = std::to_string(control.pool().generation().id());
  for (const kept::Shard& shard : control.shards()) state += shard.last_lease().SerializeAsString();
  wire::Stock stock;
  stock.set_name(StableHash(state) ^ control.incarnation() ^ drive);
  *stock.mutable_generation() = control.pool().generation();
  stock.set_shard_count(control.shards_size());
  stock.set_replicas(replicas);
  stock.set_doubted(control.doubted());
  return stock;
}

bool IsIn(const kept::Control& control, const wire::Generation& generation) {
  return control.pool().generation().id() == generation.id() && !control.doubted();
}

Entry EntryOf(const wire::Stock& stock, const kept::Control& control, const wire::MetaHeartbeat& server) {
  if (wire::Contradicts(stock.generation(), server.generation())) return Entry::kNotYet;
  if (stock.generation().number() < server.generation().first_kept()) return Entry::kEmpty;
  const wire::Admissions& admissions = server.admissions();
  const auto among = [&](const auto& names) { return std::ranges::count(names, stock.name()) > 0; };
  if (stock.shard_count() == server.shard_count()) {
    if (among(admissions.proved()) || (stock.drive().empty() && IsAboveTheFloor(control, admissions)))
      return Entry::kProved;
    if (among(admissions.kept())) return Entry::kKeptByOrder;
  }
  return stock.replicas() == 0 || among(admissions.dropped()) ? Entry::kEmpty : Entry::kNotYet;
}

void Enter(kept::Control& control, const wire::Generation& generation, Entry entry) {
  const bool is_later = control.pool().generation().id() != generation.id();
  control.clear_doubted();
  *control.mutable_pool()->mutable_generation() = generation;
  if (is_later) {
    control.clear_mark();
    control.clear_stay();
    control.clear_leased_under();
  }
  for (kept::Shard& shard : *control.mutable_shards()) {
    shard.set_kept_by_order(entry == Entry::kKeptByOrder);
    if (!is_later) continue;
    shard.clear_mark();
    const Stamp start = wire::StartOf(generation);
    wire::SetStamp(shard.mutable_last_lease(), start);
    wire::SetStamp(shard.mutable_synced(), start);
    if (shard.has_memory_synced()) wire::SetStamp(shard.mutable_memory_synced(), start);
  }
}

}  // namespace rangewell::node
