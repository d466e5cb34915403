#include "check/findings.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "check/read_phases.h"
#include "check/run_phases.h"
#include "workload/lines.h"
#include "workload/record_file.h"

namespace rangewell::bench {

Sample Findings::SampleOf(OpId read) const {
  const Op& op = workload().ops[read];
  const Outcome& outcome = record_.outcomes[read];
  Sample sample{.at = op.t - workload().warm_up,
                .wait = outcome.end == kForever ? op.deadline : outcome.end - op.t,
                .deadline = op.deadline,
                .bytes = workload().CallBytes(read),
                .verdict = judgement_.verdicts[read],
                .late = judgement_.late[read]};
  if (sample.verdict != Verdict::kWrong && sample.wait > op.deadline) sample.verdict = Verdict::kFailure;
  return sample;
}

std::vector<Sample> Findings::Samples(const std::function<bool(const Op&)>& chosen) const {
  std::vector<Sample> samples;
  for (OpId id = 0; id < workload().ops.size(); ++id) {
    const Op& op = workload().ops[id];
    if (op.kind == Kind::kRead && op.starts_call() && op.t >= workload().warm_up && chosen(op))
      samples.push_back(SampleOf(id));
  }
  return samples;
}

Report Findings::Summary() const {
  Costs costs = record_.costs;
  const Report other_calls = OtherCalls(costs);
  Report report = Summarize(Samples([](const Op&) { return true; }), costs);
  // These two must be 0, so they count the set-up and the warm-up too.
  report["wrong"] = std::ranges::count(judgement_.verdicts, Verdict::kWrong);
  report["late"] = std::count(judgement_.late.begin(), judgement_.late.end(), true);
  report.update(other_calls);
  report.update(record_.usage);
  const std::vector<PoolSample>& samples = record_.pool_samples;
  report["most_nodes_relaying"] =
      samples.empty() ? 0 : std::ranges::max(samples, {}, &PoolSample::relaying).relaying;
  report["failure_causes"] = FailureCauses();
  report["faults"] = Report::array();
  for (Fault fault : workload().faults) {
    report["faults"].push_back({{"at", Ratio(std::max(fault.t, 0.0) - workload().warm_up)},
                                {"action", ToString(fault.action)},
                                {"target", ToString(fault.target)}});
  }
  if (!record_.read_times.empty()) {
    report["measured_from"] = record_.zero + workload().warm_up;
    AddReadPhases(*this, report);
    AddRunPhases(*this, report);
  }

  constexpr size_t kExamples = 5;
  report["replica_logs"] = record_.replica_events.has_value();
  Report broken = Report::object(), examples = Report::array();
  for (const Violation& violation : judgement_.violations) {
    const char* kind = kPromiseNames[static_cast<size_t>(violation.promise)];
    broken[kind] = broken.value(kind, size_t{0}) + 1;
    if (broken[kind] <= kExamples) examples.push_back(Explain(violation, record_));
  }
  report["broken_promises"] = broken;
  report["violations"] = examples;
  return report;
}

void Findings::KeepRecord(std::filesystem::path file, Report& report) const {
  const bool broken = !judgement_.violations.empty();
  if (file.empty() && !broken) return;
  if (file.empty())
    file = std::filesystem::temp_directory_path() / fmt::format("rangewell-record-{}.jsonl", record_.nonce);
  // Before it is written, which may fail, and where a script that keeps only some fields cannot lose it.
  if (broken) {
    fmt::print(stderr, "rangewell-bench: broken promises: {}. The record goes to {}\n",
               report.at("broken_promises").dump(), file.string());
  }
  WriteRecord(file, record_, {}, judgement_.verdicts);
  report["record"] = file;
}

Report Findings::OtherCalls(Costs& costs) const {
  uint64_t set_up_failures = 0, puts = 0, stored = 0, put_failures = 0, removes = 0, remove_failures = 0;
  std::vector<double> put_waits, lags;
  for (OpId id = 0; id < workload().ops.size(); ++id) {
    const Op& op = workload().ops[id];
    const Outcome& outcome = record_.outcomes[id];
    if (!op.starts_call()) continue;
    set_up_failures += op.set_up() && !outcome.ok() && outcome.code != Code::kMiss;
    if (op.t < workload().warm_up) continue;
    if (outcome.start != kForever) lags.push_back(outcome.start - op.t);
    if (op.kind == Kind::kStat) costs.lookups -= costs.lookups > 0;  // It was not for a read.
    if (op.kind == Kind::kRemove) ++removes, remove_failures += !outcome.ok();
    if (op.kind != Kind::kPut) continue;
    ++puts, stored += outcome.changed, put_failures += !outcome.ok();
    put_waits.push_back(outcome.ok() ? outcome.end - op.t : op.deadline);
    if (!outcome.changed) continue;
    costs.put_bytes += op.bytes;
    costs.replica_bytes += op.bytes * (op.replicas != 0 ? op.replicas : workload().pool.replicas);
  }
  const Waits waits(std::move(put_waits));
  return {{"puts", puts},
          {"puts_stored", stored},
          {"put_failures", put_failures},
          {"put_p50_ms", waits.PercentileMs(50)},
          {"put_p99_ms", waits.PercentileMs(99)},
          {"removes", removes},
          {"remove_failures", remove_failures},
          {"set_up_failures", set_up_failures},
          {"generator_lag_p99_ms", Waits(std::move(lags)).PercentileMs(99)}};
}

Report Findings::FailureCauses() const {
  std::map<std::pair<Kind, Code>, std::pair<uint64_t, uint16_t>> causes;
  for (OpId id = 0; id < workload().ops.size(); ++id) {
    const Op& op = workload().ops[id];
    const Outcome& outcome = record_.outcomes[id];
    if (!op.starts_call()) continue;
    const bool failed = op.kind == Kind::kRead && !op.set_up() ? SampleOf(id).verdict == Verdict::kFailure
                                                               : !outcome.ok() && outcome.code != Code::kMiss;
    if (!failed || (!op.set_up() && op.t < workload().warm_up)) continue;
    auto& [count, message] = causes[{op.kind, outcome.code}];
    ++count, message = std::max(message, outcome.message);
  }
  Report rows = Report::array();
  for (const auto& [cause, found] : causes) {
    rows.push_back({{"op", ToString(cause.first)},
                    {"ended", cause.second == Code::kOk ? "past due" : ToString(cause.second)},
                    {"count", found.first},
                    {"example", record_.messages[found.second]}});
  }
  return rows;
}

void AddVerdict(const Findings& findings, Report& report) {
  const Judgement& judgement = findings.judgement();
  report["promises"] = Report::array();
  for (size_t i = 0; i < kPromiseNames.size(); ++i) {
    report["promises"].push_back(
        {{"promise", kPromiseNames[i]},
         {"cases", judgement.cases[i]},
         {"broken", std::ranges::count(judgement.violations, static_cast<Promise>(i), &Violation::promise)}});
  }
  report["passed"] = judgement.violations.empty();
}

}  // namespace rangewell::bench
