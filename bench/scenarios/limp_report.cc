#include "scenarios/limp_report.h"

#include <fmt/format.h>

#include <algorithm>

#include "workload/lines.h"

namespace rangewell::bench {
namespace {

// Calls due this long before a fault may still be under way when it comes, so they are no part of the calm.
constexpr double kUnderWay = 0.5;

class Analysis {
 public:
  explicit Analysis(const Findings& findings)
      : findings_(findings),
        record_(findings.record()),
        workload_(record_.workload),
        stats_(workload_.keys.size()) {
    for (OpId id = 0; id < workload_.ops.size(); ++id) {
      if (record_.outcomes[id].holder_count > 0) stats_[workload_.ops[id].key] = &record_.outcomes[id];
    }
  }

  // `sick` lasts from a fault to its heal, and `rest` from then until the next fault or the end.
  Report Row(const Fault& fault, Interval sick, Interval rest) const {
    const uint32_t node = fault.target.index;
    const Interval calm = {workload_.warm_up, workload_.faults[0].t - kUnderWay};
    const Interval healed = {(rest.from + rest.to) / 2, rest.to};
    const auto reads = [&](Interval span, bool long_ones, auto chosen) {
      return findings_.Samples([&](const Op& op) {
        return span.Contains(op.t) && (workload_.LabelOf(op) == kLongLabel) == long_ones && chosen(op);
      });
    };
    const auto own = [&](const Op& op) { return HostOf(op) == node; };
    const auto others = [&](const Op& op) { return !own(op); };
    const auto affected = [&](const Op& op) { return !own(op) && Holds(node, op.key); };
    // A long read from the reader's own node takes no time to speak of, and would only add noise to a mean.
    const auto remote = [&](const Op& op) { return !own(op) && !Holds(HostOf(op), op.key); };
    const auto affected_and_remote = [&](const Op& op) { return affected(op) && remote(op); };

    Report row = {{"action", ToString(fault.action)}, {"target", ToString(fault.target)}};
    const auto compare = [&](const std::string& name, double before_ms, double during_ms) {
      row[name + "_before_ms"] = before_ms;
      row[name + "_ms"] = during_ms;
      row[name + "_ratio"] = Ratio(during_ms, before_ms);
    };
    const std::vector<Sample> short_reads = reads(sick, false, affected);
    const std::vector<Sample> long_reads = reads(sick, true, affected_and_remote);
    row["affected"] = short_reads.size();
    row["failures"] = Failures(short_reads) + Failures(reads(sick, true, affected));
    row["others_failures"] = Failures(reads(sick, false, others)) + Failures(reads(sick, true, others));
    compare("affected_p99", Waits(reads(calm, false, affected)).PercentileMs(99),
            Waits(short_reads).PercentileMs(99));
    row["long_reads"] = long_reads.size();
    compare("long_read", Waits(reads(calm, true, remote)).MeanMs(), Waits(long_reads).MeanMs());
    row["long_read_slowest_ms"] = Waits(long_reads).PercentileMs(100);
    const Puts puts = PutsIn(sick, node, others);
    compare("put_p99", PutsIn(calm, node, others).p99_ms, puts.p99_ms);
    row["put_failures"] = puts.failures;

    // Is the node avoided while it is sick, and used again afterwards?
    for (const auto& [name, span] : {std::pair{"before", calm}, {"sick", sick}, {"healed", healed}}) {
      row[fmt::format("put_share_{}", name)] = PutsIn(span, node, others).share_on_node;
      row[fmt::format("read_mbit_{}", name)] = ReadMbit(span, node);
    }
    const std::vector<Sample> own_reads = reads(sick, false, own);
    const Puts own_puts = PutsIn(sick, node, own);
    row.update({{"own_reads", own_reads.size()},
                {"own_failures", Failures(own_reads)},
                {"own_p99_ms", Waits(own_reads).PercentileMs(99)},
                {"own_long_failures", Failures(reads(sick, true, own))},
                {"own_put_failures", own_puts.failures},
                {"own_put_p99_ms", own_puts.p99_ms}});
    return row;
  }

 private:
  struct Puts {
    double p99_ms = 0;
    uint64_t failures = 0;
    double share_on_node = 0;  // Of those whose holders are known.
  };

  static int64_t Failures(const std::vector<Sample>& reads) {
    return std::ranges::count_if(reads, [](auto& read) { return read.verdict >= Verdict::kFailure; });
  }

  uint32_t HostOf(const Op& op) const { return op.client % workload_.pool.nodes; }

  bool Holds(uint32_t node, uint32_t key) const {
    const Outcome* stat = stats_[key];
    return stat != nullptr &&
           std::ranges::count(std::span(stat->holders).first(stat->holder_count), node) > 0;
  }

  Puts PutsIn(Interval span, uint32_t node, const std::function<bool(const Op&)>& chosen) const {
    std::vector<double> waits;
    uint64_t failures = 0, known = 0, on_node = 0;
    for (OpId id = 0; id < workload_.ops.size(); ++id) {
      const Op& op = workload_.ops[id];
      if (op.kind != Kind::kPut || !span.Contains(op.t) || !chosen(op)) continue;
      const Outcome& outcome = record_.outcomes[id];
      waits.push_back(outcome.ok() ? outcome.end - op.t : op.deadline);
      failures += !outcome.ok();
      known += stats_[op.key] != nullptr;
      on_node += Holds(node, op.key);
    }
    return {Waits(std::move(waits)).PercentileMs(99), failures, Ratio(on_node, known)};
  }

  // How fast the node served reads, by its own count.
  double ReadMbit(Interval span, uint32_t node) const {
    const PoolSample *first = nullptr, *last = nullptr;
    for (const PoolSample& sample : record_.pool_samples) {
      if (!span.Contains(sample.t) || !sample.bytes_read.contains(node)) continue;
      if (first == nullptr) first = &sample;
      last = &sample;
    }
    if (first == nullptr) return 0;
    return Ratio((1.0 * last->bytes_read.at(node) - first->bytes_read.at(node)) * 8 / 1e6,
                 last->t - first->t);
  }

  const Findings& findings_;
  const Record& record_;
  const Workload& workload_;
  std::vector<const Outcome*> stats_;  // By key.
};

}  // namespace

void AddLimpFields(const Findings& findings, Report& report) {
  const std::vector<Fault>& faults = findings.workload().faults;
  const Analysis analysis(findings);
  Report rows = Report::array();
  int64_t failures = 0;
  for (size_t i = 0; i + 1 < faults.size(); i += 2) {
    const double next = i + 2 < faults.size() ? faults[i + 2].t : findings.workload().end;
    rows.push_back(analysis.Row(faults[i], {faults[i].t, faults[i + 1].t}, {faults[i + 1].t, next}));
    failures += rows.back()["failures"].get<int64_t>();
  }
  report["by_fault"] = rows;
  for (const char* field : {"affected_p99_ratio", "long_read_ratio", "put_p99_ratio"}) {
    for (const Report& row : rows) report[field] = std::max<double>(report.value(field, 0.0), row[field]);
  }
  report["affected_failures"] = failures;
}

}  // namespace rangewell::bench
