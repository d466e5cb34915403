// Where everything is in the ledger.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <string>
#include <string_view>

#include "ledger/ledger.h"

namespace rangewell::meta::keys {

// Every meta server reads these a few times a second: the PoolMap, the view log's head, and each member's
// renewal and count of writes to logs.
inline const std::string kWatched = "rangewell/watched/";
inline const std::string kMap = kWatched + "map";
// It names the map's pool and version, and guards changes to it. Guarded by its own bytes, a map that was
// damaged on one etcd member would make that member judge a transaction otherwise than the rest.
inline const std::string kMapStamp = kWatched + "stamp";
// A random value, by which `rangewell recover` learns that the servers read the ledger that it was given.
inline const std::string kKnock = kWatched + "knock";
inline const std::string kViewHead = kWatched + "views";
inline const std::string kRenewals = kWatched + "beat/";
inline std::string Renewal(uint64_t member) { return fmt::format("{}{:016x}", kRenewals, member); }

// These two exist while the member does. The first guards its renewals, and never changes. The second guards
// its writes to logs, and counts them.
inline std::string Membership(uint64_t member) { return fmt::format("rangewell/member/{:016x}", member); }
inline std::string WriteCount(uint64_t member) { return fmt::format("{}writes/{:016x}", kWatched, member); }
inline const std::string kPresent = "present";

// A count is written twice over, so that a damaged one is never taken for a lower one.
inline std::string Count(uint64_t count) { return fmt::format("{0}.{0}", count); }
inline bool CountIsBelow(const std::string& value, uint64_t least) {
  const uint64_t count = std::strtoull(value.c_str(), nullptr, 10);
  return count < least && value == Count(count);
}

// The rest of the view log: see meta/views/view_cells.h.
inline const std::string kViewDeltas = "rangewell/views/delta/";
inline const std::string kViewSnapshots = "rangewell/views/snapshot/";
inline std::string ViewDelta(uint64_t entry) { return fmt::format("{}{:016x}", kViewDeltas, entry); }
inline std::string ViewSnapshot(uint64_t entry, uint64_t term, size_t part) {
  return fmt::format("{}{:016x}/{:016x}/{:04x}", kViewSnapshots, entry, term, part);
}

// The heads of the shards' logs, and the lists of nodes that they refer to.
inline const std::string kLogs = "rangewell/logs/";
inline const std::string kHeads = kLogs + "head/";
inline const std::string kLists = kLogs + "list/";
inline std::string Head(uint32_t shard) { return fmt::format("{}{:04x}", kHeads, shard); }
inline std::string List(uint64_t maker, uint64_t id) {
  return fmt::format("{}{:016x}/{:016x}", kLists, maker, id);
}
inline uint64_t MakerOfList(const std::string& key) {
  return std::strtoull(key.c_str() + kLists.size(), nullptr, 16);
}

inline const std::string kTombstones = "rangewell/tombstones/";
inline std::string Tombstones(uint32_t shard) { return fmt::format("{}{:04x}/", kTombstones, shard); }
inline std::string TombstoneBatch(uint32_t shard, uint64_t number) {
  return fmt::format("{}{:016x}", Tombstones(shard), number);
}

// They are read, and swept, with the tombstones.
inline std::string Receipts(uint32_t shard) { return Tombstones(shard) + "receipts/"; }
inline std::string ReceiptCell(uint32_t shard, uint32_t id) {
  return fmt::format("{}{:08x}", Receipts(shard), id);
}

// Of a renewal, a list, a batch or a cell of receipts.
inline uint64_t LastNumberOf(const std::string& key) {
  return std::strtoull(key.c_str() + key.rfind('/') + 1, nullptr, 16);
}

// What release 0.1 has left in a ledger, to be deleted.
inline const std::string kOldRecords = "rangewell/records/";
inline const std::string kOldRegistries = "rangewell/registry/";

// Everything under a prefix that ends in a slash.
inline ledger::Scan Under(const std::string& prefix) {
  return {.begin = prefix, .end = prefix.substr(0, prefix.size() - 1) + static_cast<char>('/' + 1)};
}

inline ledger::Scan Only(const std::string& key) { return {.begin = key, .end = key + '\0'}; }

// Takes away a member's right to renew and to write.
inline void Expel(uint64_t member, ledger::Transaction& transaction) {
  for (auto& key : {Renewal(member), Membership(member), WriteCount(member)})
    transaction.writes.push_back({key});
}

}  // namespace rangewell::meta::keys
