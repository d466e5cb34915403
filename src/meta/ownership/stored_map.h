// The PoolMap as the ledger holds it.
#pragma once

#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::meta {

struct StoredMap {
  // From a page of all that is watched.
  static StoredMap In(const ledger::Page& page) {
    StoredMap stored;
    for (const ledger::Cell& cell : page.cells) {
      if (cell.key == keys::kMap) stored.cell = cell;
      if (cell.key == keys::kMapStamp) stored.stamp = cell;
    }
    if (wire::PoolMap map; ParseChecked(stored.cell, map) && map.shards_size() > 0)
      stored.map = std::move(map);
    return stored;
  }

  static StoredMap Of(const wire::PoolMap& map) {
    return {map,
            CheckedCell(keys::kMap, map),
            {keys::kMapStamp, fmt::format("{:016x}.{}", map.pool_id(), map.version())}};
  }

  bool absent() const { return !cell.value && !stamp.value; }

  // Makes `transaction` replace this with `next`, unless someone else has replaced it first.
  void Replace(const wire::PoolMap& next, ledger::Transaction& transaction) const {
    const StoredMap replacement = Of(next);
    transaction.guards.push_back(stamp);
    transaction.writes.insert(transaction.writes.end(), {replacement.cell, replacement.stamp});
  }

  std::optional<wire::PoolMap> map = {};  // None if it is absent, or damaged beyond repair.
  ledger::Cell cell = {keys::kMap};
  ledger::Cell stamp = {keys::kMapStamp};
};

}  // namespace rangewell::meta
