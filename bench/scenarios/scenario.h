// The open-loop scenarios. Each plans a workload for the one replay engine, and reads its own fields off the
// record, which may have been merged from several machines. docs/benchmarks.md describes them.
#pragma once

#include "check/findings.h"
#include "common/options.h"
#include "replay/replay.h"

namespace rangewell::bench {

// What the command line may change. Whatever is not set is as the scenario prescribes.
struct Tuning {
  std::optional<uint32_t> hosts;
  std::optional<uint32_t> metas;
  uint32_t meta_threads = 1;
  std::optional<double> zipf;
  std::optional<uint64_t> smallest_object;
  std::optional<double> rate;  // Reads a second, in all. Puts keep their proportion.
  std::optional<double> link_mbit;
  std::optional<uint64_t> node_bytes;
  std::optional<double> warm_up;
  uint32_t clients_per_host = 1;
  // The switches below are off because the targets and the recorded results are for the scenarios as
  // prescribed. Each changes what is measured, and gains nothing unless a figure is given.
  // Turn it on to see what the faults cost (journal/shedding.md).
  bool no_faults = false;
  // Turn it on to see what a read costs by itself (journal/small-reads.md).
  bool no_puts = false;
  // Turn it on to see what keeping every replica costs in hits, which has no usable run
  // (journal/shedding.md).
  bool no_shedding = false;
  // Turn it on for a shorter run of `zones` or `upgrade`, without its idle part
  // (journal/distance-and-sickness.md).
  bool no_idle = false;
  // Turn it on to see small reads beside large ones (journal/scheduler.md).
  bool vary_prefix = false;
  // Turn it on if your switches have a priority queue. In the model, letting small packets skip the queues
  // took the p99 from 29.1 ms to 24.2 (journal/placement.md).
  bool priority = false;
  // Turn it on to see reads of 100 objects in a call (journal/fewer-rules.md).
  bool chains = false;
  // Turn it on to load the meta servers with more objects than the machine has pages for
  // (journal/measuring-the-metadata.md).
  bool empty_objects = false;
  // Turn it on to have the nodes of `chaos` restart from disks (journal/disk-restarts.md).
  bool disks = false;
  std::optional<uint64_t> objects;
  std::optional<uint32_t> readers;
  uint64_t read_bytes = 4'000'000;  // Of each reader in a crowd.
  uint32_t rounds = 5;
};

struct Scenario {
  const char* name;
  const char* summary;
  Workload (*plan)(const Options& options, const Tuning& tuning);
  void (*add_fields)(const Findings& findings, Report& report) = nullptr;
  // See ReplayOptions::aim.
  void (*aim)(const Workload& workload, Client& client, std::span<Op> timed) = nullptr;
  // Runs before the replay, on pools of its own, and returns fields for the report.
  Report (*measure_idle)(const Options& options, const Workload& workload) = nullptr;
  uint32_t cores = 0;  // If not 0, the pool and its load have only so many, times the scale.
};

extern const Scenario kKestrel, kFleet, kCrowd, kFailover, kMixed, kChaos;
extern const Scenario kZones, kLimp, kStarved, kOutage, kMany, kWide, kUpgrade, kRack;
extern const Scenario kChains, kFresh, kTight, kHeal;

// A workload with no operations yet: a pool on three etcd members with clients on each host, measured for
// 60 s. The arguments are the scenario's own figures, which `options` and `tuning` override.
Workload EmptyWorkload(const Options& options, const Tuning& tuning, PoolShape pool,
                       uint32_t least_hosts = 4);

// What TCP carries of a capped link's rate, in bytes a second.
inline double Goodput(double link_mbit) { return link_mbit * 1e6 / 8 * 1448 / 1514; }

}  // namespace rangewell::bench
