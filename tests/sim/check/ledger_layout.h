#pragma once

#include <optional>
#include <string>

#include "meta/ledger_keys.h"

namespace rangewell::sim {

// The caller's key, if `cell` is the ledger's record of one.
inline std::optional<std::string> KeyOfRecord(const std::string& cell) {
  const std::string first = meta::keys::Records(0);
  if (!cell.starts_with(first.substr(0, first.find('0')))) return std::nullopt;
  return cell.substr(cell.find('/', first.size()) + 1);
}

}  // namespace rangewell::sim
