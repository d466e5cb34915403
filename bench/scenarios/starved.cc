// The load of `fleet`, while for a time the pool has too few processors to serve it.
#include <algorithm>

#include "scenarios/scenario.h"

namespace rangewell::bench {
namespace {

constexpr double kShareOfCores = 0.7;
// The pool has recovered once the p99 of each window has been good enough for a while.
constexpr double kWindow = 0.25;
constexpr double kGoodP99Ms = 50;
constexpr double kGoodFor = 3;

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload = kFleet.plan(options, tuning);
  workload.faults.clear();
  const double third = (workload.end - workload.warm_up) / 3;
  workload.confinement = {
      .from = workload.warm_up + third, .to = workload.end - third, .share = kShareOfCores};
  return workload;
}

// From the release until the pool has recovered, or else until the end.
double RecoverySeconds(const Findings& findings, double released) {
  const Workload& workload = findings.workload();
  std::vector<std::vector<Sample>> windows(std::max(workload.end - released, 0.0) / kWindow);
  for (const Sample& sample : findings.Samples([&](const Op& op) { return op.t >= released; })) {
    const size_t window = std::max(sample.at + workload.warm_up - released, 0.0) / kWindow;
    if (window < windows.size()) windows[window].push_back(sample);
  }
  double recovered = 0;
  for (size_t i = 0; i < windows.size() && i * kWindow < recovered + kGoodFor; ++i) {
    if (Waits(windows[i]).PercentileMs(99) > kGoodP99Ms) recovered = (i + 1) * kWindow;
  }
  return recovered;
}

void AddFields(const Findings& findings, Report& report) {
  const Workload& workload = findings.workload();
  if (!workload.confinement) return;
  const Confinement& confinement = *workload.confinement;
  const auto add_phase = [&](const char* name, Interval span) {
    const std::vector<Sample> reads = findings.Samples([&](const Op& op) { return span.Contains(op.t); });
    const auto share = [&](Verdict verdict) {
      return Ratio(std::ranges::count(reads, verdict, &Sample::verdict), reads.size());
    };
    uint64_t puts = 0, stored = 0, late = 0;
    for (OpId id = 0; id < workload.ops.size(); ++id) {
      if (!span.Contains(workload.ops[id].t)) continue;
      late += findings.judgement().late[id];
      if (workload.ops[id].kind == Kind::kPut) ++puts, stored += findings.record().outcomes[id].ok();
    }
    report["by_phase"].push_back({{"phase", name},
                                  {"reads", reads.size()},
                                  {"hit_share", share(Verdict::kHit)},
                                  {"miss_share", share(Verdict::kMiss)},
                                  {"late", late},
                                  {"p99_ms", Waits(reads).PercentileMs(99)},
                                  {"stored_share", Ratio(stored, puts)}});
    return share(Verdict::kHit);
  };
  const double share_before = add_phase("before", {workload.warm_up, confinement.from});
  const double goodput_share = add_phase("confined", {confinement.from, confinement.to});
  add_phase("after", {confinement.to, workload.end});
  report["cores_before"] = Ratio(confinement.cores_before);
  report["cores_confined"] = confinement.cores;
  report["goodput_share_before"] = share_before;
  report["goodput_share"] = goodput_share;
  report["recovery_s"] = RecoverySeconds(findings, confinement.to);
}

}  // namespace

const Scenario kStarved = {"starved", "The load of fleet, for 20 s on 70% of the cores that it needs", Plan,
                           AddFields};

}  // namespace rangewell::bench
