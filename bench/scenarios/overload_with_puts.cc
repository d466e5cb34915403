#include "scenarios/overload_with_puts.h"

#include <fmt/format.h>

#include <algorithm>

#include "pool/processors.h"
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr uint64_t kCores = 4;
constexpr std::array kMultiples = {1, 2, 4};
// The search for the capacity.
constexpr double kFirstRatePerCore = 500;
constexpr double kGrowthPerStep = 1.15;
constexpr int kSteps = 18;
constexpr double kStepSeconds = 1.5;
// A load is within the capacity if this share of its reads hit, and of its puts are stored this soon.
constexpr double kShareServed = 0.98;
constexpr double kPromptPut = 1;

// After the warm-up, each of `rates` is offered for `seconds`. The last is the highest.
struct Stages {
  std::vector<double> rates;
  double seconds = 0;

  Interval Span(const Workload& workload, size_t stage) const {
    return {workload.warm_up + stage * seconds, workload.warm_up + (stage + 1) * seconds};
  }
};

Workload Plan(const Options& options, const Stages& stages) {
  Workload workload = EmptyWorkload(options, {}, {.nodes = 90, .node_bytes = 64 << 20, .metas = 3});
  workload.name = "overload";
  const double highest = stages.rates.back();
  Traffic traffic = PeakTraffic(workload, highest);
  // Reads keep to the objects of the set-up. Otherwise each refused put would turn reads into cheap misses.
  traffic.readable_after = 1e6;
  workload.end = stages.Span(workload, stages.rates.size() - 1).to;
  Random random(options.seed);
  AddTraffic(traffic, random, workload);
  std::erase_if(workload.ops, [&](const Op& op) {
    if (op.t == kSetUp) return false;
    const auto stage = static_cast<size_t>(std::max(0.0, op.t - workload.warm_up) / stages.seconds);
    return !std::bernoulli_distribution(stages.rates.at(stage) / highest)(random);
  });
  workload.Sort();
  workload.confinement = {
      .from = workload.warm_up, .to = workload.end, .cores = static_cast<uint32_t>(options.Scaled(kCores))};
  return workload;
}

struct Tally {
  double reads = 0, hits = 0, puts = 0, stored = 0, stored_promptly = 0;
  std::vector<double> hit_waits;
};

Tally Count(const Findings& findings, Interval span) {
  Tally tally;
  for (const Sample& read : findings.Samples([&](const Op& op) { return span.Contains(op.t); })) {
    ++tally.reads;
    if (read.verdict != Verdict::kHit) continue;
    ++tally.hits;
    tally.hit_waits.push_back(read.wait);
  }
  for (OpId id = 0; id < findings.workload().ops.size(); ++id) {
    const Op& op = findings.workload().ops[id];
    if (op.kind != Kind::kPut || !span.Contains(op.t)) continue;
    const Outcome& outcome = findings.record().outcomes[id];
    ++tally.puts;
    // One that ended later may have had all the cores.
    tally.stored += outcome.ok() && outcome.end < findings.workload().end;
    tally.stored_promptly += outcome.ok() && outcome.end < op.t + kPromptPut;
  }
  return tally;
}

double FindCapacity(const Options& options) {
  Stages steps{.rates = {kFirstRatePerCore * options.Scaled(kCores)}, .seconds = kStepSeconds};
  while (steps.rates.size() < kSteps) steps.rates.push_back(steps.rates.back() * kGrowthPerStep);
  const Findings findings(Replay(Plan(options, steps), {}));
  for (size_t step = kSteps; step-- > 0;) {
    const Tally tally = Count(findings, steps.Span(findings.workload(), step));
    if (tally.hits < kShareServed * tally.reads || tally.stored_promptly < kShareServed * tally.puts)
      continue;
    if (step + 1 == kSteps) break;
    return steps.rates[step];
  }
  throw std::runtime_error(
      fmt::format("the pool's capacity is not between {:.0f} and {:.0f} reads/s: give --capacity",
                  steps.rates.front(), steps.rates.back()));
}

}  // namespace

Report OverloadWithPuts(const Options& options, std::optional<double> capacity) {
  if (AllowedCores().size() <= options.Scaled(kCores))
    throw std::invalid_argument(fmt::format(
        "the pool gets {} cores, and the load needs one more: use --scale", options.Scaled(kCores)));
  if (!capacity) capacity = FindCapacity(options);
  Progress(fmt::format("the pool can serve {:.0f} reads/s", *capacity));
  Stages stages{.rates = {}, .seconds = options.seconds.value_or(60) / kMultiples.size()};
  for (const int multiple : kMultiples) stages.rates.push_back(multiple * *capacity);
  const Findings findings(Replay(Plan(options, stages), {}));

  Report report = findings.Summary();
  findings.KeepRecord({}, report);
  report["capacity"] = Ratio(*capacity);
  const Tally first = Count(findings, stages.Span(findings.workload(), 0));
  for (size_t stage = 0; stage < kMultiples.size(); ++stage) {
    const Tally tally = Count(findings, stages.Span(findings.workload(), stage));
    const Report row = {{"multiple", kMultiples[stage]},
                        {"goodput_ratio", Ratio(tally.hits, *capacity * stages.seconds)},
                        {"put_share", Ratio(tally.stored, first.stored)},
                        {"hit_p99_ms", Waits(tally.hit_waits).PercentileMs(99)}};
    report["by_load"].push_back(row);
    for (const char* field : {"goodput_ratio", "put_share"})
      report[field] = stage == 0 ? row[field] : std::min(report[field], row[field]);
  }
  return report;
}

}  // namespace rangewell::bench
