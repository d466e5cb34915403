// Thousands of nodes under a light load, of which a third are then killed.
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr uint32_t kClients = 4;
constexpr double kReadsPerSecond = 500;
constexpr double kReadsPerPut = 20;
constexpr double kObjectsPerNode = 5;

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload = EmptyWorkload(
      options, tuning, {.nodes = 2000, .node_bytes = 8 << 20, .metas = 16, .node_threads = 1}, 6);
  const uint32_t nodes = workload.pool.nodes;
  workload.clients = kClients;
  Traffic traffic{.clients = kClients, .uniform_keys = true};
  traffic.reads_per_s = tuning.rate.value_or(kReadsPerSecond * options.scale);
  traffic.puts_per_s = traffic.reads_per_s / kReadsPerPut;
  traffic.read_bytes = static_cast<uint64_t>(kObjectsPerNode * nodes * traffic.MeanSize());
  Random random(options.seed);
  AddTraffic(traffic, random, workload);
  for (uint32_t node = 2; node < nodes; node += 3)
    workload.faults.push_back({.t = (workload.warm_up + workload.end) / 2, .target = {Role::kNode, node}});
  return workload;
}

void AddFields(const Findings& findings, Report& report) {
  const Report& cores = report[report.contains("cores_before_faults") ? "cores_before_faults" : "cores_used"];
  const double each = Ratio(cores.value("meta", 0.0), findings.workload().pool.metas);
  report["cores_per_meta"] = each;
}

}  // namespace

const Scenario kWide = {"wide", "2,000 nodes under a light load, of which a third are killed", Plan,
                        AddFields};

}  // namespace rangewell::bench
