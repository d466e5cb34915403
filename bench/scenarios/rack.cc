// Kestrel's load while one of four failure domains loses power, and later returns.
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

// Seconds after the warm-up. --seconds shrinks them all.
constexpr double kGoes = 15, kReturns = 45, kClientsReturn = 50, kFullLength = 60;
constexpr uint32_t kDomains = 4;

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload = EmptyWorkload(
      options, tuning, {.nodes = 96, .node_bytes = 200'000'000, .metas = kDomains, .link_mbit = 100},
      2 * kDomains);
  PoolShape& pool = workload.pool;
  pool.zones = {.count = kDomains, .are_domains = true};
  const double pace = options.seconds.value_or(kFullLength) / kFullLength;
  const auto at = [&](double seconds) { return workload.warm_up + pace * seconds; };
  workload.end = at(kFullLength);
  Random random(options.seed);
  AddTraffic(PeakTraffic(workload, tuning.rate), random, workload);

  // Its clients go with it, and the other hosts get their requests.
  const auto is_lost = [&](uint32_t host) { return pool.zones.Of(host) == 0; };
  for (Op& op : workload.ops) {
    if (!Interval{at(kGoes) - op.deadline, at(kClientsReturn)}.Contains(op.t)) continue;
    while (is_lost(op.client % pool.nodes)) op.client = AnyOf(random, workload.clients);
  }

  std::vector<Target> lost = {{Role::kEtcd, 0}};
  for (uint32_t host = 0; host < pool.nodes + pool.metas; ++host) {
    if (!is_lost(host)) continue;
    lost.push_back(host < pool.nodes ? Target{Role::kNode, host} : Target{Role::kMeta, host - pool.nodes});
  }
  // They are cut off before they are killed, so that nobody hears their connections close.
  for (const auto& [seconds, action] : {std::pair{kGoes, Action::kCut},
                                        {kGoes, Action::kKill},
                                        {kReturns, Action::kHeal},
                                        {kReturns, Action::kRestart}}) {
    for (const Target target : lost) workload.faults.push_back({at(seconds), action, target});
  }
  return workload;
}

}  // namespace

const Scenario kRack = {"rack", "A quarter of 96 hosts, a meta server and an etcd member lose power for 30 s",
                        Plan};

}  // namespace rangewell::bench
