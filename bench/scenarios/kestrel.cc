// Kestrel's peak load with objects a thousandth the size: on capped links (`kestrel`), and at the real number
// of hosts (`fleet`). `tight` is a part of that, with too few processors.
#include <algorithm>
#include <bit>
#include <map>

#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr double kAfterFault = 10;
constexpr uint32_t kTightCores = 6;

double Midway(const Workload& workload) { return (workload.warm_up + workload.end) / 2; }

// Returns the key that is hottest midway.
uint32_t AddPeakLoad(const Options& options, const Tuning& tuning, Workload& workload) {
  Traffic traffic = PeakTraffic(workload, tuning.rate);
  traffic.vary_prefix = tuning.vary_prefix;
  traffic.zipf_exponent = tuning.zipf.value_or(kZipfExponent);
  traffic.smallest = tuning.smallest_object.value_or(traffic.smallest);
  traffic.largest = 10 * traffic.smallest;
  if (tuning.no_puts) traffic.puts_per_s = 0;
  if (options.bf16()) {
    traffic.whole_pages = true;
    traffic.stored_bytes = traffic.stored_bytes * 4 / 3;  // So that the pool is full in either form.
    workload.coded_layers = options.coded() ? kLayers : 0;
  }
  Random random(options.seed);
  return AddTraffic(traffic, random, workload, Midway(workload));
}

Workload PlanKestrel(const Options& options, const Tuning& tuning) {
  Workload workload =
      EmptyWorkload(options, tuning, {.nodes = 120, .node_bytes = 200'000'000, .metas = 4, .link_mbit = 100});
  const uint32_t hottest = AddPeakLoad(options, tuning, workload);
  workload.faults.push_back({.t = Midway(workload), .pick = Fault::Pick::kHolderOfKey, .key = hottest});
  return workload;
}

Workload PlanFleet(const Options& options, const Tuning& tuning) {
  Workload workload = EmptyWorkload(options, tuning, {.nodes = 600, .node_bytes = 64 << 20, .metas = 16});
  AddPeakLoad(options, tuning, workload);
  const uint32_t nodes = workload.pool.nodes, victims = std::max(nodes / 100, 1u);
  for (uint32_t i = 0; i < victims; ++i) {
    workload.faults.push_back({.t = Midway(workload), .target = {Role::kNode, i * (nodes / victims)}});
  }
  workload.faults.push_back({.t = Midway(workload), .target = {Role::kMeta, 0}});
  return workload;
}

// Each core has the load that it has in `fleet`, and as many pairs of a node and a meta server.
Workload PlanTight(const Options& options, const Tuning& tuning) {
  constexpr double kShareOfFleet = 1.0 * kTightCores / 32;
  Tuning smaller = tuning;
  smaller.hosts = tuning.hosts.value_or(options.Scaled(std::llround(600 * kShareOfFleet), 4));
  smaller.node_bytes = tuning.node_bytes.value_or(16'000'000);
  return PlanFleet(options, smaller);
}

// How hard the run was depends much on the size of the object that chance made the hottest.
void AddHottestKey(const Workload& workload, Report& report) {
  std::vector<uint64_t> bytes(workload.keys.size());
  const Interval second = {Midway(workload) - 1, Midway(workload)};
  for (const Op& op : workload.ops) {
    if (op.kind == Kind::kRead && second.Contains(op.t)) bytes[op.key] += op.bytes;
  }
  report["hottest_key_mbit"] = Ratio(std::ranges::max(bytes) * 8, 1e6);
}

// The aim for a read of any size is 5 ms plus five times what it takes on an idle link.
void AddAims(const Findings& findings, Report& report) {
  std::map<uint64_t, std::vector<Sample>> by_size;
  for (Sample sample : findings.Samples([](const Op&) { return true; })) {
    const double aim_ms = 5 + 5 * 1000 * sample.bytes / Goodput(findings.workload().pool.link_mbit);
    sample.wait /= aim_ms, sample.deadline /= aim_ms;
    by_size[std::bit_ceil(sample.bytes)].push_back(sample);
  }
  for (Report& row : report["by_size"])
    row["p99_over_aim"] = Waits(by_size[row["up_to_bytes"]]).PercentileMs(99);
}

void AddFields(const Findings& findings, Report& report) {
  const Workload& workload = findings.workload();
  report["failure_rate"] = Ratio(report["failures"], report["reads"]);
  report["goodput_share"] =
      Ratio(report["hits"].get<double>() + report["misses"].get<double>(), report["reads"]);
  if (!workload.faults.empty()) {
    const Interval after = {workload.faults[0].t, workload.faults[0].t + kAfterFault};
    report["fault_p99_ms"] =
        Waits(findings.Samples([&](const Op& op) { return after.Contains(op.t); })).PercentileMs(99);
  }
  AddHottestKey(workload, report);
  if (workload.pool.link_mbit > 0) AddAims(findings, report);
}

}  // namespace

const Scenario kKestrel = {"kestrel", "The headline: 120 capped hosts at peak load, one of which is killed",
                           PlanKestrel, AddFields};
const Scenario kFleet = {"fleet", "600 nodes at 50,000 reads a second; six and a meta server are killed",
                         PlanFleet, AddFields};
const Scenario kTight = {
    .name = "tight",
    .summary = "113 of fleet's hosts and its 16 meta servers, on 6 cores, which is too few",
    .plan = PlanTight,
    .add_fields = AddFields,
    .cores = kTightCores};

}  // namespace rangewell::bench
