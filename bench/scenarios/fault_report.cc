#include "scenarios/fault_report.h"

#include <algorithm>

#include "check/replica_history.h"

namespace rangewell::bench {
namespace {

constexpr double kStalledPut = 1;

// For each key, when each of its replicas was on a live node.
std::vector<std::vector<Interval>> ReplicaLives(const Record& record, std::span<const ReplicaEvent> events) {
  std::vector<std::vector<const ReplicaEvent*>> by_key(record.workload.keys.size());
  for (const ReplicaEvent& event : events) by_key[event.key].push_back(&event);
  const Outages outages(record);
  std::vector<std::vector<Interval>> lives(by_key.size());
  for (size_t key = 0; key < by_key.size(); ++key) {
    const ReplicaHistory history(by_key[key], outages);
    for (const auto& [version, replicas] : history.versions()) {
      for (const Replica& replica : replicas) {
        const double killed = outages.KilledAfter(replica.node, replica.held.from);
        Interval life = {replica.held.from, std::min(replica.held.to, killed)};
        for (const Interval silence : outages.SilencesOf(replica.node)) {
          if (!life.Contains(silence.from)) continue;
          lives[key].push_back({life.from, silence.from});
          life.from = silence.to;
        }
        lives[key].push_back(life);
      }
    }
  }
  return lives;
}

// For each key, when a put of it was first acknowledged.
std::vector<double> Acknowledgements(const Record& record) {
  std::vector<double> times(record.workload.keys.size(), kForever);
  for (OpId id = 0; id < record.outcomes.size(); ++id) {
    const Op& op = record.workload.ops[id];
    if (op.kind == Kind::kPut && record.outcomes[id].ok())
      times[op.key] = std::min(times[op.key], record.outcomes[id].end);
  }
  return times;
}

// By host. A `cut` spares the host's clients, and the loss of all packets does not.
std::vector<bool> ClientsCutOff(const Workload& workload) {
  std::vector<bool> cut_off(workload.pool.nodes);
  for (const Fault& fault : workload.faults) {
    if (fault.action == Action::kLose && fault.amount >= 100 && fault.target.role == Role::kNode)
      cut_off.at(fault.target.index) = true;
  }
  return cut_off;
}

}  // namespace

std::vector<Interval> PutOutages(const Record& record, Interval span) {
  std::vector<Interval> outages;
  for (OpId id = 0; id < record.outcomes.size(); ++id) {
    const Op& op = record.workload.ops[id];
    const Outcome& put = record.outcomes[id];
    if (op.kind != Kind::kPut || !span.Contains(op.t) || (put.ok() && put.end - op.t < kStalledPut)) continue;
    if (outages.empty() || op.t > outages.back().to + kStalledPut) outages.push_back({op.t, op.t});
    outages.back().to = std::max(outages.back().to, std::min(put.end, op.t + op.deadline));
  }
  return outages;
}

double LongestPutOutage(const Record& record, Interval span) {
  double longest = 0;
  for (const Interval& outage : PutOutages(record, span))
    longest = std::max(longest, outage.to - outage.from);
  return longest;
}

void AddSurvivorFields(const Findings& findings, Report& report) {
  const Record& record = findings.record();
  if (!record.replica_events) return;
  const std::vector<std::vector<Interval>> lives = ReplicaLives(record, *record.replica_events);
  const std::vector<double> acknowledged = Acknowledgements(record);
  const std::vector<bool> cut_off = ClientsCutOff(record.workload);
  const std::vector<Sample> samples = findings.Samples([&](const Op& op) {
    if (cut_off[op.client % cut_off.size()]) return false;
    const auto outlasts_read = [&](Interval life) {
      return life.from <= op.t && op.t + op.deadline < life.to;
    };
    return acknowledged[op.key] <= op.t && std::ranges::any_of(lives[op.key], outlasts_read);
  });
  const Report fields = Summarize(samples, {});
  const size_t failures = samples.size() - fields["hits"].get<size_t>();
  report.update({{"survivor_reads", samples.size()},
                 {"survivor_failures", failures},
                 {"survivor_failure_rate", Ratio(static_cast<double>(failures), fields["reads"])},
                 {"survivor_p99_ms", fields["p99_ms"]},
                 {"survivor_worst_second_p99_ms", WorstSecondP99Ms(fields)},
                 {"survivor_by_second", fields["by_second"]}});
}

double WorstSecondP99Ms(const Report& report) {
  double worst = 0;
  for (const Report& second : report["by_second"]) worst = std::max<double>(worst, second["p99_ms"]);
  return worst;
}

}  // namespace rangewell::bench
