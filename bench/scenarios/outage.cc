// Kestrel's load while all of etcd is down, and two nodes die meanwhile.
#include <algorithm>

#include "scenarios/fault_report.h"
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

// Seconds after the warm-up. --seconds shrinks them all.
constexpr double kEtcdDies = 10, kEtcdReturns = 70, kFullLength = 90;
constexpr std::array kNodeDeaths = {25.0, 45.0};
constexpr uint32_t kMinHosts = 9;  // Reads outlast etcd only while over three quarters of the nodes live.

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload = EmptyWorkload(
      options, tuning, {.nodes = 60, .node_bytes = 200'000'000, .metas = 4, .link_mbit = 100}, kMinHosts);
  const double pace = options.seconds.value_or(kFullLength) / kFullLength;
  const auto at = [&](double seconds) { return workload.warm_up + pace * seconds; };
  workload.end = at(kFullLength);
  Random random(options.seed);
  AddTraffic(PeakTraffic(workload, tuning.rate), random, workload);

  for (uint32_t member = 0; member < workload.pool.etcds; ++member) {
    workload.faults.push_back({at(kEtcdDies), Action::kKill, {Role::kEtcd, member}});
    workload.faults.push_back({at(kEtcdReturns), Action::kRestart, {Role::kEtcd, member}});
  }
  for (uint32_t node = 0; node < kNodeDeaths.size(); ++node)
    workload.faults.push_back({at(kNodeDeaths[node]), Action::kKill, {Role::kNode, node}});
  return workload;
}

void AddFields(const Findings& findings, Report& report) {
  const Workload& workload = findings.workload();
  const auto restart = std::ranges::find(workload.faults, Action::kRestart, &Fault::action);
  if (restart == workload.faults.end()) return;
  const std::vector<Interval> outages = PutOutages(findings.record(), {workload.warm_up, workload.end});
  report["put_resume_s"] = Ratio(outages.empty() ? 0 : std::max(outages.back().to - restart->t, 0.0));
}

}  // namespace

const Scenario kOutage = {"outage", "All of etcd is down for 60 s, and two of 60 nodes die meanwhile", Plan,
                          AddFields};

}  // namespace rangewell::bench
