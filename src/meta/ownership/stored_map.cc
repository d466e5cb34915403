#include "meta/ownership/stored_map.h"

#include <algorithm>

#include "meta/log/cell_checksum.h"
#include "wire/pool_map.h"

namespace rangewell::meta {
namespace {

ledger::Cell CellOf(const wire::PoolMap& map) {
  wire::MapCell stored;
  stored.set_control_version(wire::kControlVersion);
  *stored.mutable_map() = map;
  return CheckedCell(keys::kMap, stored);
}

}  // namespace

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
  wire::MapCell parsed;
  if (!ParseChecked(stored.cell, parsed)) return stored;
  stored.control_version = parsed.control_version();
  if (stored.control_version == 0 && !ParseChecked(stored.cell, *parsed.mutable_map())) return stored;
  if (!stored.OfLaterRelease() && parsed.map().shards_size() > 0)
    stored.map = std::move(*parsed.mutable_map());
  return stored;
}

bool StoredMap::Is(const wire::PoolMap& other) const { return cell == CellOf(other); }

// An earlier release has recorded only an id, or nothing.
bool StoredMap::IsACopy() const {
  if (map->has_ledger_lead()) return !identity.MayBe({map->ledger_id(), map->ledger_lead()});
  return map->ledger_id() != 0 && map->ledger_id() != identity.id;
}

std::string StoredMap::FaultFor(uint64_t pool_id) const {
  if (absent()) return fault.empty() ? "the ledger is empty" : fault;
  if (OfLaterRelease())
    return "a later release has upgraded the ledger, so this program must be upgraded too";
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
  transaction.writes.push_back(CellOf(next));
  transaction.writes.push_back(
      {keys::kMapStamp, fmt::format("{:016x}.{}.{}", next.pool_id(), next.version(), next.salt())});
  if (!map || !OfEarlierRelease()) return;
  // One that was only paused could otherwise keep its shards by renewing, with no need to read the map.
  for (const wire::Member& member : map->members()) {
    const ledger::Cell fence{keys::Membership(member.id())};
    if (transaction.writes.size() < ledger::kMaxCells && std::ranges::count(transaction.writes, fence) == 0)
      transaction.writes.push_back(fence);
  }
}

}  // namespace rangewell::meta
