// A light load on many hosts, of which a tenth are cut off and return. Then a meta server does.
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

// Seconds after the warm-up. --seconds shrinks them all.
constexpr double kCut = 10, kHealed = 30, kMetaDies = 40, kMetaReturns = 50, kFullLength = 60;
constexpr double kReadsPerHost = 25;
constexpr uint32_t kHostsPerCut = 10;

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload = EmptyWorkload(options, tuning, {.nodes = 200, .node_bytes = 64 << 20, .metas = 4});
  const double pace = options.seconds.value_or(kFullLength) / kFullLength;
  const auto at = [&](double seconds) { return workload.warm_up + pace * seconds; };
  Random random(options.seed);
  AddTraffic(PeakTraffic(workload, tuning.rate.value_or(kReadsPerHost * workload.pool.nodes)), random,
             workload);

  // The loss of all packets cuts off a host's clients too.
  for (uint32_t host = 0; host < workload.pool.nodes; host += kHostsPerCut) {
    workload.faults.push_back(
        {.t = at(kCut), .action = Action::kLose, .target = {Role::kNode, host}, .amount = 100});
    workload.faults.push_back({at(kHealed), Action::kHeal, {Role::kNode, host}});
  }
  workload.faults.push_back({at(kMetaDies), Action::kKill, {Role::kMeta, 0}});
  workload.faults.push_back({at(kMetaReturns), Action::kRestart, {Role::kMeta, 0}});
  return workload;
}

}  // namespace

const Scenario kHeal = {"heal", "A tenth of 200 hosts are cut off and return; then a meta server does", Plan};

}  // namespace rangewell::bench
