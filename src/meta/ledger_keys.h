// Where everything is in the ledger.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <string>
#include <string_view>

#include "ledger/ledger.h"

namespace rangewell::meta::keys {

// Every meta server reads these a few times a second: the PoolMap, and each member's counts of beats and
// of record writes.
inline const std::string kWatched = "rangewell/watched/";
inline const std::string kMap = kWatched + "map";
// It names the map's pool and version, and guards changes to it. Guarded by its own bytes, a map that was
// damaged on one etcd member would make that member judge a transaction otherwise than the rest.
inline const std::string kMapStamp = kWatched + "stamp";
inline std::string Beat(uint64_t member) { return fmt::format("{}beat/{:016x}", kWatched, member); }

// These two exist while the member does. The first guards its beats, and never changes. The second guards
// its record writes, and counts them.
inline std::string Membership(uint64_t member) { return fmt::format("rangewell/member/{:016x}", member); }
inline std::string WriteCount(uint64_t member) { return fmt::format("{}writes/{:016x}", kWatched, member); }
inline const std::string kPresent = "present";

// A count is written twice over, so that a damaged one is never taken for a lower one.
inline std::string Count(uint64_t count) { return fmt::format("{0}.{0}", count); }
inline bool CountIsBelow(const std::string& value, uint64_t least) {
  const uint64_t count = std::strtoull(value.c_str(), nullptr, 10);
  return count < least && value == Count(count);
}

// Each member's wire::Registry. It outlives the member by a lease.
inline const std::string kRegistries = "rangewell/registry/";
inline std::string Registry(uint64_t member) { return fmt::format("{}{:016x}", kRegistries, member); }
inline uint64_t MemberOfRegistry(const std::string& key) {
  return std::strtoull(key.c_str() + kRegistries.size(), nullptr, 16);
}

inline const std::string kRecords = "rangewell/records/";
inline std::string Records(uint32_t shard) { return fmt::format("{}{:04x}/", kRecords, shard); }
inline std::string Sum(uint32_t shard) { return Records(shard); }  // No object's key is empty.

// Everything under a prefix that ends in a slash.
inline ledger::Scan Under(const std::string& prefix) {
  return {.begin = prefix, .end = prefix.substr(0, prefix.size() - 1) + static_cast<char>('/' + 1)};
}

inline ledger::Scan Only(const std::string& key) { return {.begin = key, .end = key + '\0'}; }

// Takes away a member's right to beat and to write.
inline void Expel(uint64_t member, ledger::Transaction& transaction) {
  for (auto& key : {Beat(member), Membership(member), WriteCount(member)})
    transaction.writes.push_back({key});
}

}  // namespace rangewell::meta::keys
