#include "check/run_phases.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace rangewell::bench {
namespace {

// A client is in trouble in a second if over this share of its reads fail, or take over kSlow.
constexpr double kTroubleShare = 0.05;
constexpr double kSlow = 0.050;
constexpr double kTogether = 1;  // Faults that are this close count as one.

// How long one machine took, and how much it had to do.
struct Finish {
  double seconds = 0;
  double work = 0;
  uint32_t machine = 0;
};

Report Row(const std::string& phase, std::vector<Finish> finishes, double length = kForever) {
  for (uint32_t i = 0; i < finishes.size(); ++i) finishes[i].machine = i;
  std::ranges::stable_sort(finishes, {}, &Finish::seconds);
  const auto rank = [&](size_t percent) { return (finishes.size() * percent + 99) / 100 - 1; };
  const auto mean_work = [&](size_t from) {
    double sum = 0;
    for (const Finish& finish : std::span(finishes).subspan(from)) sum += finish.work;
    return sum / static_cast<double>(finishes.size() - from);
  };
  return {{"phase", phase},
          {"half_s", Ratio(finishes[rank(50)].seconds)},
          {"ninety_s", Ratio(finishes[rank(90)].seconds)},
          {"last_s", Ratio(finishes.back().seconds)},
          {"unfinished", std::ranges::count_if(finishes, [&](auto& f) { return f.seconds >= length; })},
          {"last", finishes.back().machine},
          {"work_of_last_tenth", Ratio(mean_work(finishes.size() * 9 / 10), mean_work(0))}};
}

// Until each client's last call of the set-up has ended. Its work is those calls' bytes.
std::vector<Finish> Fill(const Record& record) {
  const Workload& workload = record.workload;
  std::vector<Finish> clients(workload.clients);
  // In a record that lacks a share, they are not simply the first.
  std::vector<OpId> set_up;
  double began = kForever;
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    if (workload.ops[id].set_up()) set_up.push_back(id), began = std::min(began, record.outcomes[id].start);
  }
  for (const OpId id : set_up) {
    Finish& client = clients[workload.ops[id].client];
    client.seconds = std::max(client.seconds, std::min(record.outcomes[id].end, workload.end) - began);
    client.work += static_cast<double>(workload.ops[id].bytes);
  }
  return clients;
}

// Until the end of each client's last second of trouble, among `seconds` from `from`. Its work is its reads.
std::vector<Finish> Recovery(const Findings& findings, double from, size_t seconds) {
  const Workload& workload = findings.workload();
  std::vector<Finish> clients(workload.clients);
  std::vector excess(workload.clients, std::vector<double>(seconds));
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    const Op& op = workload.ops[id];
    const Interval spell{from, from + static_cast<double>(seconds)};
    if (op.kind != Kind::kRead || !op.starts_call() || !spell.Contains(op.t)) continue;
    const Sample sample = findings.SampleOf(id);
    const bool bad = sample.verdict >= Verdict::kFailure || sample.wait > kSlow;
    excess[op.client][std::min(static_cast<size_t>(op.t - from), seconds - 1)] +=
        (bad ? 1 : 0) - kTroubleShare;
    ++clients[op.client].work;
  }
  for (uint32_t client = 0; client < workload.clients; ++client) {
    for (size_t second = 0; second < seconds; ++second) {
      if (excess[client][second] > 0) clients[client].seconds = static_cast<double>(second + 1);
    }
  }
  return clients;
}

// Until the last repair of each node that made any. Its work is their number.
std::vector<Finish> Repairs(const Record& record, Interval spell) {
  std::vector<Finish> nodes(record.workload.pool.nodes);
  if (!record.replica_events) return nodes;
  for (const ReplicaEvent& event : *record.replica_events) {
    if (event.kind != ReplicaEvent::kPublished || !event.repair || !spell.Contains(event.t)) continue;
    nodes.at(event.node).seconds = event.t - spell.from;
    ++nodes[event.node].work;
  }
  return nodes;
}

Report ByClient(const Findings& findings) {
  const Workload& workload = findings.workload();
  std::vector<std::vector<Sample>> samples(workload.clients);
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    const Op& op = workload.ops[id];
    if (op.kind == Kind::kRead && op.starts_call() && op.t >= workload.warm_up)
      samples[op.client].push_back(findings.SampleOf(id));
  }
  Report rows = Report::array();
  for (const std::vector<Sample>& own : samples) {
    const Waits waits(own);
    rows.push_back({{"client", rows.size()},
                    {"reads", own.size()},
                    {"failures", std::ranges::count(own, Verdict::kFailure, &Sample::verdict)},
                    {"p50_ms", waits.PercentileMs(50)},
                    {"p99_ms", waits.PercentileMs(99)}});
  }
  return rows;
}

}  // namespace

void AddRunPhases(const Findings& findings, Report& report) {
  const Record& record = findings.record();
  const Workload& workload = record.workload;
  Report rows = Report::array();
  for (const auto& [phase, times] : record.start_seconds) {
    std::vector<Finish> machines;
    for (const double seconds : times) machines.push_back({.seconds = seconds, .work = 1});
    rows.push_back(Row(phase, std::move(machines)));
  }
  if (std::ranges::any_of(workload.ops, &Op::set_up)) rows.push_back(Row("fill", Fill(record)));

  std::vector<double> bounds = {0};
  for (const Fault& fault : workload.faults) {
    if (fault.t > bounds.back() + kTogether) bounds.push_back(fault.t);
  }
  bounds.push_back(workload.end);
  for (size_t i = 0; i + 1 < bounds.size(); ++i) {
    const double from = bounds[i], seconds = std::max(std::floor(bounds[i + 1] - from), 1.0);
    const std::string since = i == 0 ? "the load began" : fmt::format("the fault at {:.0f} s", from);
    rows.push_back(
        Row("reads well after " + since, Recovery(findings, from, static_cast<size_t>(seconds)), seconds));
    if (i > 0)
      rows.push_back(Row("repairs after " + since, Repairs(record, {from, bounds[i + 1]}), seconds - 1));
  }
  report["run_phases"] = rows;
  report["by_client"] = ByClient(findings);
}

}  // namespace rangewell::bench
