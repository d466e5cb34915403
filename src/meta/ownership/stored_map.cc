#include "meta/ownership/stored_map.h"

#include "meta/log/cell_checksum.h"
#include "wire/pool_map.h"

namespace rangewell::meta {

ledger::Scan StoredMap::Scan() {
  ledger::Scan scan = keys::Under(keys::kWatched);
  scan.urgent = scan.with_identity = true;
  return scan;
}

StoredMap StoredMap::In(const ledger::Page& page) {
  StoredMap stored{.identity = page.identity, .fault = page.fault};
  for (const ledger::Cell& cell : page.cells) {
    if (cell.key == keys::kMap) stored.cell = cell;
    if (cell.key == keys::kMapStamp) stored.stamp = cell;
    if (cell.key == keys::kViewHead) stored.views = cell;
    if (cell.key == keys::kKnock) stored.knock = cell.value.value_or("");
  }
  if (wire::PoolMap map; ParseChecked(stored.cell, map) && map.shards_size() > 0) stored.map = std::move(map);
  return stored;
}

bool StoredMap::Is(const wire::PoolMap& other) const { return cell == CheckedCell(keys::kMap, other); }

// An earlier release has recorded only an id, or nothing.
bool StoredMap::IsACopy() const {
  if (map->has_ledger_lead()) return !identity.MayBe({map->ledger_id(), map->ledger_lead()});
  return map->ledger_id() != 0 && map->ledger_id() != identity.id;
}

std::string StoredMap::FaultFor(uint64_t pool_id) const {
  if (absent()) return fault.empty() ? "the ledger is empty" : fault;
  if (!map) return "the pool's map in the ledger is damaged";
  if (map->pool_id() != pool_id)
    return fmt::format("the ledger is that of the pool {:016x}, and not of {:016x}", map->pool_id(), pool_id);
  return IsACopy() ? "the ledger is a copy, or has been restored from a backup" : "";
}

// Versions repeat in a ledger that has gone back, so without the salt a change that was meant for one history
// could land on another.
void StoredMap::Replace(wire::PoolMap next, uint64_t random, ledger::Transaction& transaction) const {
  next.set_version(next.version() + 1);
  next.set_salt(random % (1 << wire::kSaltBits));
  if (!next.has_ledger_lead()) {
    next.set_ledger_id(identity.id);
    next.set_ledger_lead(identity.lead);
  }
  transaction.guards.push_back(stamp);
  transaction.writes.push_back(CheckedCell(keys::kMap, next));
  transaction.writes.push_back(
      {keys::kMapStamp, fmt::format("{:016x}.{}.{}", next.pool_id(), next.version(), next.salt())});
}

}  // namespace rangewell::meta
