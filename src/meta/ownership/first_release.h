// Release 0.1.0 can serve a ledger that a later one has used. It leaves the shards' logs as they were, so
// they look whole, though they lack every change that it made.
#pragma once

#include <algorithm>

#include "wire/messages.pb.h"

namespace rangewell::meta {

// Only its servers have no domain. The map names those that are members, and in order those that have left.
inline bool FirstReleaseHasServedSinceTheLogs(const wire::PoolMap& map) {
  if (map.version() == 1 || std::ranges::none_of(map.shards(), &wire::PoolMap::Shard::logged)) return false;
  const auto of_first_release = [](const wire::PoolMap::Member& member) { return member.domain().empty(); };
  if (!map.members().empty()) return std::ranges::all_of(map.members(), of_first_release);
  return !map.departed().empty() && of_first_release(*map.departed().rbegin());
}

}  // namespace rangewell::meta
