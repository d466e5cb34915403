// Millions of small objects, put and read at a high rate while a meta server dies and returns.
#include <fmt/format.h>

#include <algorithm>

#include "scenarios/fault_report.h"
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr uint64_t kObjects = 5'000'000;
constexpr double kRate = 30'000;  // Of puts, and of reads.
// Seconds after the warm-up. --seconds shrinks them all.
constexpr double kMetaDies = 15, kMetaReturns = 35, kFullLength = 60;

std::uniform_int_distribution<uint64_t> Sizes(uint64_t objects, const Tuning& tuning) {
  using Between = std::uniform_int_distribution<uint64_t>;
  if (tuning.empty_objects) return Between(0, 0);
  return objects > kObjects ? Between(256, 1024) : Between(1000, 8000);
}

Workload Plan(const Options& options, const Tuning& tuning) {
  const uint64_t objects = tuning.objects.value_or(options.Scaled(kObjects, 100));
  auto sizes = Sizes(objects, tuning);
  Workload workload = EmptyWorkload(options, tuning, {.nodes = 16, .metas = 8});
  PoolShape& pool = workload.pool;
  pool.node_bytes =
      tuning.node_bytes.value_or(objects * pool.replicas * (sizes.min() + sizes.max()) / 2 / pool.nodes);

  const Traffic deadlines;
  const double rate = tuning.rate.value_or(kRate * options.scale);
  Random random(options.seed);
  const auto put = [&](double t) -> Op& {
    const uint32_t key = workload.AddKey(fmt::format("{:032}", workload.keys.size()));
    const uint32_t client = AnyOf(random, workload.clients);
    return workload.Put(t, client, key, sizes(random));
  };
  while (workload.keys.size() < objects) put(kSetUp);
  for (const double t : Arrivals(random, rate, 0, workload.end)) put(t).deadline = deadlines.put_deadline;

  // With each put, another client reads an earlier object. None is read twice, so each read needs a lookup.
  const size_t puts = workload.ops.size();
  for (size_t i = objects; i < puts; ++i) {
    const Op earlier = workload.ops[i - objects / 10];
    const uint32_t client = (earlier.client + 1 + AnyOf(random, workload.clients - 1)) % workload.clients;
    const Range whole = {.length = earlier.bytes};
    workload.Read(workload.ops[i].t, client, earlier.key, {&whole, 1}).deadline = deadlines.read_deadline;
  }

  const double pace = (workload.end - workload.warm_up) / kFullLength;
  workload.faults = {{workload.warm_up + pace * kMetaDies, Action::kKill, {Role::kMeta, 1}},
                     {workload.warm_up + pace * kMetaReturns, Action::kRestart, {Role::kMeta, 1}}};
  return workload;
}

// The set-up is a closed loop.
double SetUpPutsPerSecond(const Record& record) {
  const auto puts = std::span(record.outcomes).first(record.workload.SetUpCount());
  const double began = std::ranges::min(puts, {}, &Outcome::start).start;
  const double ended = std::ranges::max(puts, {}, &Outcome::end).end;
  return Ratio(static_cast<double>(std::ranges::count(puts, true, &Outcome::changed)), ended - began);
}

void AddFields(const Findings& findings, Report& report) {
  const Workload& workload = findings.workload();
  report["failure_rate"] = Ratio(report["failures"], report["reads"]);
  report["worst_second_p99_ms"] = WorstSecondP99Ms(report);
  const Interval measured = {workload.warm_up, workload.end};
  report["put_outage_s"] = Ratio(LongestPutOutage(findings.record(), measured));
  for (const Interval& outage : PutOutages(findings.record(), measured)) {
    report["put_outages"].push_back(
        {{"from", Ratio(outage.from - measured.from)}, {"to", Ratio(outage.to - measured.from)}});
  }
  report["max_puts_per_s"] = SetUpPutsPerSecond(findings.record());
  if (!report.contains("objects_held")) return;
  double overhead_mb = -report["replicas_mb"].get<double>();
  for (const double of_role : report["resident_mb"]) overhead_mb += of_role;
  report["bytes_per_object"] = Ratio(1e6 * overhead_mb, report["objects_held"]);
}

}  // namespace

const Scenario kMany = {"many", "5 million small objects at 30,000 puts a second; a meta server is killed",
                        Plan, AddFields};

}  // namespace rangewell::bench
