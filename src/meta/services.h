// What all of a server's shards share.
#pragma once

#include <functional>

#include "base/budget.h"
#include "meta/feed.h"
#include "meta/membership.h"
#include "meta/record_budget.h"
#include "meta/record_loader.h"
#include "meta/record_log.h"
#include "meta/registry_reader.h"
#include "meta/repair_queue.h"
#include "meta/roster.h"
#include "meta/standby.h"
#include "meta/stats.h"
#include "meta/witnesses.h"
#include "wire/fair_queue.h"

namespace rangewell::meta {

struct Services {
  io::Loop& loop;
  const ledger::Ledger& ledger;
  Membership& membership;
  Roster& roster;
  RecordLog& records;
  RecordLoader& loader;
  RegistryReader& registries;
  Witnesses& witnesses;
  Feed& feed;
  Standby& standby;
  Stats& stats;
  uint32_t default_replicas = 0;  // These two follow the map.
  bool shedding = false;
  RecordBudget::Totals record_totals = {};
  // For the manifests that no stored bytes pay for: see Catalog::KeepManifest.
  Budget unbacked_manifests{64 * kMiB};
  RepairQueue repairs{loop};
  wire::FairQueue upkeep_turns{loop};
};

// Answers one call. It may be kept, and does nothing if the caller has gone.
using Respond = std::function<void(wire::Message)>;

}  // namespace rangewell::meta
