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
  std::optional<double> rate;  // Reads a second, in all. Puts keep their proportion.
  std::optional<double> link_mbit;
  std::optional<uint64_t> node_bytes;
  std::optional<double> warm_up;
  uint32_t clients_per_host = 1;
  bool no_faults = false;
  bool no_shedding = false;
  bool no_idle = false;
  bool vary_prefix = false;
  bool priority = false;
  bool chains = false;
  std::optional<uint32_t> readers;
  uint64_t read_bytes = 4'000'000;  // Of each reader in a crowd.
  uint32_t rounds = 5;
};

struct Scenario {
  const char* name;
  const char* summary;
  Workload (*plan)(const Options& options, const Tuning& tuning);
  void (*add_fields)(const Findings& findings, Report& report);
  // See ReplayOptions::aim.
  void (*aim)(const Workload& workload, Client& client, std::span<Op> timed) = nullptr;
  // Runs before the replay, on pools of its own, and returns fields for the report.
  Report (*measure_idle)(const Options& options, const Workload& workload) = nullptr;
};

extern const Scenario kKestrel, kFleet, kCrowd, kFailover, kMixed, kChaos;
extern const Scenario kZones, kLimp, kStarved;

// A workload with no operations yet: a pool on three etcd members with clients on each host, measured for
// 60 s. The arguments are the scenario's own figures, which `options` and `tuning` override.
Workload EmptyWorkload(const Options& options, const Tuning& tuning, PoolShape pool,
                       uint32_t least_hosts = 4);

// What TCP carries of a capped link's rate, in bytes a second.
inline double Goodput(double link_mbit) { return link_mbit * 1e6 / 8 * 1448 / 1514; }

}  // namespace rangewell::bench
