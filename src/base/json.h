// The public API's reports as JSON, so that the program and the Python package show the same fields.
#pragma once

#include <nlohmann/json.hpp>

#include "rangewell/types.h"

namespace rangewell {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counters, reads, puts, lookups, renewals, requests, bytes_received,
                                   bytes_sent, retries, failed_checks, misses, busy, timeouts, views,
                                   shared_bytes_received, shared_bytes_sent)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeStatus, address, domain, up, draining, memory, used, object_bytes,
                                   replicas, relay_bytes, evictions, sheds, bytes_read, bytes_written,
                                   read_rate, write_rate, incoming, stranded, restarting, kept_replicas,
                                   kept_bytes, abandoned_replicas, disk, disk_used, unproved)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MetaStatus, address, up, shards, objects, under_replicated, single_copy,
                                   repairs, lookups)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NamespaceStatus, name, bytes, memory_bytes, quota, replicas, hits,
                                   evictions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TierStatus, name, capacity, bytes, hits, evictions, wait_p50_s, wait_p99_s,
                                   eviction_age_s, writes_per_day, writes_per_day_limit)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PoolStatus, pool_id, shards, replicas, serving, metas, nodes, awaited,
                                   namespaces, tiers, advice, halted)

inline void to_json(nlohmann::json& json,
                    const CapacityPlan& plan) {  // NOLINT(readability-identifier-naming)
  json = {{"memory", plan.memory},
          {"disk", plan.disk},
          {"hit_rate",
           {{"0.5", plan.at_half},
            {"1", plan.now},
            {"2", plan.at_twice},
            {"4", plan.at_four_times},
            {"unbounded", plan.unbounded}}}};
}

// Names come from other processes and need not be UTF-8.
inline std::string JsonText(const nlohmann::json& value) {
  return value.dump(2, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace rangewell
