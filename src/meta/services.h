// What all of a server's shards share.
#pragma once

#include <set>

#include "base/budget.h"
#include "meta/index/begun_puts.h"
#include "meta/index/feed.h"
#include "meta/index/standby.h"
#include "meta/log/log_reader.h"
#include "meta/log/log_writer.h"
#include "meta/ownership/membership.h"
#include "meta/repair/repair_queue.h"
#include "meta/reuse/reuse.h"
#include "meta/roster.h"
#include "meta/stats.h"
#include "meta/views/grants.h"
#include "wire/fair_queue.h"

namespace rangewell::meta {

struct Services {
  io::Loop& loop;
  access::CredentialsPtr credentials;
  ledger::Ledger& ledger;
  Membership& membership;
  Roster& roster;
  Grants& grants;
  Stats& stats;
  std::function<void(NodeId)> heartbeat_soon;  // The shards have news for that node.
  Feed feed;
  std::shared_ptr<OpenEntries> open_entries;
  Reuse reuse;

  LogWriter writer{loop, ledger, membership};
  NodeLists lists{loop, roster, writer};
  LogReader reader{loop, ledger, membership, lists};
  Standby standby{loop, credentials, membership, roster, open_entries};
  uint32_t default_replicas = 0;  // These two follow the map.
  bool shedding = false;
  uint32_t last_attachment = 0;
  uint64_t entries_landed = 0;  // In any shard's log.
  std::set<uint64_t> marked{};  // The nodes that get every mark: those that are up with the least hashes.
  // For the manifests that no stored bytes pay for: see Catalog::KeepManifest.
  Budget unbacked_manifests{64 * kMiB};
  BegunPuts begun_puts{};
  ScanTurns tombstone_scans{};
  RepairQueue repairs{loop};
  // All the work that can pile up shares this, so that a lookup waits for one slice of each kind.
  enum Work : uint8_t { kPasses, kNodeStreams, kPacking };
  wire::FairQueue background{loop, /*slice=*/250us};
};

// Answers one call. It may be kept, and does nothing if the caller has gone.
using Respond = std::function<void(wire::Message)>;

}  // namespace rangewell::meta
