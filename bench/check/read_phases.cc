#include "check/read_phases.h"

#include <algorithm>
#include <numeric>

namespace rangewell::bench {
namespace {

constexpr double kAfterFault = 10;
constexpr double kLookupOverNetwork = 50e-6;  // A placement from the cache takes a few microseconds.

struct Read {
  Sample sample;
  const Op* op;
  const ReadTimes* times;

  double In(ReadPhase phase) const { return times->seconds[PlaceOf(phase)]; }
};

struct Group {
  std::string name;
  std::span<const Read> reads;

  double Mean(const std::function<double(const Read&)>& of, double scale = 1) const {
    double sum = 0;
    for (const Read& read : reads) sum += of(read);
    return Ratio(scale * sum, static_cast<double>(reads.size()));
  }

  double ShareOfWorstTenth(uint32_t clients) const {
    std::vector<double> counts(clients);
    for (const Read& read : reads) ++counts[read.op->client];
    std::ranges::sort(counts, std::greater());
    return Ratio(std::reduce(counts.begin(), counts.begin() + (clients + 9) / 10),
                 static_cast<double>(reads.size()));
  }
};

Report RowOfPhase(size_t phase, std::span<const Group> groups) {
  Report row = {{"phase", kPhaseNames[phase]}};
  for (const Group& group : groups)
    row[group.name + "_ms"] = group.Mean([&](const Read& read) { return read.times->seconds[phase]; }, 1000);
  for (const Group& group : groups.last(2))
    row["longest_in_" + group.name] = group.Mean([&](auto& read) { return read.times->Longest() == phase; });
  return row;
}

Report RowOfGroup(const Group& group, const Workload& workload) {
  const auto after_fault = [&](const Read& read) {
    return std::ranges::any_of(workload.faults, [&](const Fault& fault) {
      return Interval{fault.t, fault.t + kAfterFault}.Contains(read.op->t);
    });
  };
  return {{"group", group.name},
          {"reads", group.reads.size()},
          {"wait_ms", group.Mean([](auto& read) { return read.sample.wait; }, 1000)},
          {"kb", group.Mean([](auto& read) { return static_cast<double>(read.sample.bytes); }, 0.001)},
          {"requests", group.Mean([](auto& read) { return read.times->requests; })},
          {"looked_up", group.Mean([](auto& r) { return r.In(ReadPhase::kLookup) > kLookupOverNetwork; })},
          {"connected", group.Mean([](auto& read) { return read.In(ReadPhase::kConnect) > 0; })},
          {"after_fault", group.Mean(after_fault)},
          {"on_worst_tenth", group.ShareOfWorstTenth(workload.clients)}};
}

}  // namespace

void AddReadPhases(const Findings& findings, Report& report) {
  const Workload& workload = findings.workload();
  std::vector<Read> hits, failed;
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    const Op& op = workload.ops[id];
    if (op.kind != Kind::kRead || !op.starts_call() || op.t < workload.warm_up) continue;
    const Read read{findings.SampleOf(id), &op, &findings.record().read_times.at(id)};
    if (read.sample.verdict != Verdict::kMiss)
      (read.sample.verdict == Verdict::kHit ? hits : failed).push_back(read);
  }
  std::ranges::sort(hits, {}, [](const Read& read) { return read.sample.wait; });
  const std::span<const Read> all = hits;
  // Means over a group add up to its wait, which percentiles of each phase would not.
  const std::array<Group, 4> groups = {{{"typical", all.subspan(all.size() * 45 / 100, all.size() / 10)},
                                        {"mean", all},
                                        {"slowest", all.last((all.size() + 99) / 100)},
                                        {"failed", failed}}};
  for (size_t phase = 0; phase < kPhaseNames.size(); ++phase)
    report["read_phases"].push_back(RowOfPhase(phase, groups));
  for (const Group& group : groups) report["read_groups"].push_back(RowOfGroup(group, workload));
}

}  // namespace rangewell::bench
