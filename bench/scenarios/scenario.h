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
  bool no_faults = false;
  bool vary_prefix = false;
  std::optional<uint32_t> readers;
  uint32_t rounds = 5;
};

struct Scenario {
  const char* name;
  const char* summary;
  Workload (*plan)(const Options& options, const Tuning& tuning);
  void (*add_fields)(const Findings& findings, Report& report);
  void (*aim)(const Workload& workload, Client& client, std::span<Op> timed) = nullptr;  // See ReplayOptions.
};

extern const Scenario kKestrel, kFleet, kCrowd, kFailover, kMixed, kChaos;

// A workload with no operations yet: a pool on three etcd members with a client on each host, measured for
// 60 s. The arguments are the scenario's own figures, which `options` and `tuning` override.
Workload EmptyWorkload(const Options& options, const Tuning& tuning, PoolShape pool,
                       uint32_t least_hosts = 4);

// What TCP carries of a capped link's rate, in bytes a second.
inline double Goodput(double link_mbit) { return link_mbit * 1e6 / 8 * 1448 / 1514; }

}  // namespace rangewell::bench
