#pragma once

#include <optional>
#include <string>

#include "meta/record_sum.h"
#include "pool.h"

namespace rangewell::sim {

// The caller's key, if `cell` is the ledger's record of one in that namespace.
inline std::optional<std::string> KeyOfRecord(const std::string& cell,
                                              const std::string& name_space = kNamespace) {
  const std::string first = meta::keys::Records(0);
  if (!cell.starts_with(first.substr(0, first.find('0')))) return std::nullopt;
  const std::string qualified = cell.substr(first.size());
  if (!qualified.starts_with(name_space + "/")) return std::nullopt;
  return qualified.substr(name_space.size() + 1);
}

// None if that pool has written none.
inline std::optional<uint64_t> SumIn(const LedgerService::Contents& ledger, uint64_t pool_id,
                                     uint32_t shard) {
  const auto cell = ledger.cells.find(meta::keys::Sum(shard));
  wire::RecordSum sum;
  if (cell == ledger.cells.end() || !meta::ParseChecked({cell->first, cell->second}, sum) ||
      sum.pool_id() != pool_id)
    return std::nullopt;
  return sum.value();
}

}  // namespace rangewell::sim
