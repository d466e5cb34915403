// Two ways in which agents use the pool: one call reads a chain of hundreds of small objects (`chains`), and
// a decoder reads an object once, just after its put (`fresh`).
#include <algorithm>

#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr uint32_t kObjectsPerChain = 300;
constexpr double kChainsPerHost = 2;
constexpr uint64_t kChainBytesPerHost = 8'000'000;
// The run has four equal spells. Each but the first has one fault, on a node of its own.
constexpr std::array kSpells = {"calm", "slow", "paused", "killed"};
constexpr double kSickShareOfSpell = 0.6;

constexpr double kReadAfterPut = 0.1;

Interval Spell(const Workload& workload, size_t index) {
  const double length = (workload.end - workload.warm_up) / kSpells.size();
  const double from = workload.warm_up + static_cast<double>(index) * length;
  return {from, from + length};
}

Workload PlanChains(const Options& options, const Tuning& tuning) {
  Workload workload =
      EmptyWorkload(options, tuning, {.nodes = 48, .node_bytes = 64 << 20, .metas = 4, .link_mbit = 1000});
  const double chains_per_s = tuning.rate.value_or(kChainsPerHost * workload.pool.nodes);
  Random random(options.seed);
  AddTraffic({.name = "link",
              .clients = workload.clients,
              .smallest = 4'000,
              .largest = 16'000,
              .prefix = 1,
              .objects_per_read = kObjectsPerChain,
              .reads_per_s = chains_per_s,
              .puts_per_s = 4 * chains_per_s,
              .read_bytes = kChainBytesPerHost * workload.pool.nodes,
              .readable_after = 5},
             random, workload);
  const auto sicken = [&](uint32_t spell, Action action, Action cure, double amount) {
    const auto [from, to] = Spell(workload, spell);
    const Target victim = {Role::kNode, spell};
    workload.faults.push_back({.t = from, .action = action, .target = victim, .amount = amount});
    workload.faults.push_back(
        {.t = std::lerp(from, to, kSickShareOfSpell), .action = cure, .target = victim});
  };
  sicken(1, Action::kStarve, Action::kHeal, 1.0 / 20);
  sicken(2, Action::kPause, Action::kResume, 0);
  workload.faults.push_back({.t = Spell(workload, 3).from, .target = {Role::kNode, 3}});
  return workload;
}

void AddChainFields(const Findings& findings, Report& report) {
  for (size_t index = 0; index < kSpells.size(); ++index) {
    const Interval spell = Spell(findings.workload(), index);
    const auto samples = findings.Samples([&](const Op& op) { return spell.Contains(op.t); });
    report["by_spell"].push_back(
        {{"spell", kSpells[index]},
         {"chains", samples.size()},
         {"failures", std::ranges::count(samples, Verdict::kFailure, &Sample::verdict)},
         {"p50_ms", Waits(samples).PercentileMs(50)},
         {"p99_ms", Waits(samples).PercentileMs(99)}});
  }
}

Workload PlanFresh(const Options& options, const Tuning& tuning) {
  Workload workload =
      EmptyWorkload(options, tuning, {.nodes = 48, .node_bytes = 200'000'000, .metas = 4, .link_mbit = 100});
  Random random(options.seed);
  AddTraffic(PeakTraffic(workload, tuning.rate), random, workload);
  const uint8_t label = workload.AddLabel("fresh");
  for (OpId id = 0, count = workload.ops.size(); id < count; ++id) {
    const Op put = workload.ops[id];
    if (put.kind != Kind::kPut || put.set_up() || put.t + kReadAfterPut >= workload.end) continue;
    const uint32_t decoder = (put.client + 1 + AnyOf(random, workload.clients - 1)) % workload.clients;
    const Range whole = Prefix(put.bytes, 1);
    Op& read = workload.Read(put.t + kReadAfterPut, decoder, put.key, {&whole, 1});
    read.deadline = Traffic().read_deadline;
    read.label = label;
  }
  return workload;
}

void AddFreshFields(const Findings& findings, Report& report) {
  const Workload& workload = findings.workload();
  std::vector<double> acknowledged(workload.keys.size(), kForever);
  uint64_t reads = 0, too_early = 0, missed = 0;
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    const Op& op = workload.ops[id];
    const Outcome& outcome = findings.record().outcomes[id];
    if (op.kind == Kind::kPut && outcome.changed) acknowledged[op.key] = outcome.end;
    if (workload.LabelOf(op) != "fresh" || op.t < workload.warm_up) continue;
    ++reads;
    if (outcome.code == Code::kMiss) ++(outcome.start < acknowledged[op.key] ? too_early : missed);
  }
  report["fresh_reads"] = reads;
  report["missed_after_put"] = missed;
  report["too_early_share"] = Ratio(too_early, reads);
  report["fresh_p99_ms"] =
      Waits(findings.Samples([&](const Op& op) { return workload.LabelOf(op) == "fresh"; })).PercentileMs(99);
}

}  // namespace

const Scenario kChains = {"chains", "Calls for 300 small objects, while a node is slow, paused or killed",
                          PlanChains, AddChainFields};
const Scenario kFresh = {"fresh", "Peak load, and each new object is read 100 ms after its put began",
                         PlanFresh, AddFreshFields};

}  // namespace rangewell::bench
