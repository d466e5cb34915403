#pragma once

#include <optional>
#include <string>

#include "meta/ledger_keys.h"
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

}  // namespace rangewell::sim
