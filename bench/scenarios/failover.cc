// Under steady load a node, a meta server and etcd's leader are each killed, paused and cut off, in turn.
#include <algorithm>
#include <set>

#include "scenarios/fault_report.h"
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"
#include "workload/lines.h"

namespace rangewell::bench {
namespace {

constexpr double kLoad = 0.6;
constexpr double kReadsPerPut = 20;
// A fault's turn. It is undone after two thirds. A node stays away for longer than its repair should take.
constexpr double kNodeTurn = 27, kOtherTurn = 12;
constexpr double kAffectedFor = 5;
constexpr double kSurvey = 3;  // For this long before a fault, observers ask where objects are.

// Adds a stat of each key that will be read just after the fault, to tell which reads it touches.
void AddSurvey(Workload& workload, double fault_time, Random& random) {
  const uint32_t hosts = workload.pool.nodes;
  std::set<uint32_t> keys;
  std::vector<double> stored(workload.keys.size(), kSetUp);
  for (const Op& op : workload.ops) {
    if (op.kind == Kind::kRead && Interval{fault_time - 1, fault_time + kAffectedFor}.Contains(op.t))
      keys.insert(op.key);
    if (op.kind == Kind::kPut) stored[op.key] = op.t + 0.2;
  }
  for (const uint32_t key : keys) {
    const double from = std::max({fault_time - kSurvey, stored[key], 0.0}), to = fault_time - 0.1;
    if (from >= to) continue;
    // Observers are clients of their own, so that they warm no reader's cache.
    workload.Add(std::uniform_real_distribution(from, to)(random), Kind::kStat, hosts + AnyOf(random, hosts),
                 key);
  }
}

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload =
      EmptyWorkload(options, tuning, {.nodes = 16, .node_bytes = 512 << 20, .metas = 4, .link_mbit = 100}, 6);
  const PoolShape& pool = workload.pool;
  constexpr double kFullLength = 3 * kNodeTurn + 6 * kOtherTurn;
  const double pace = options.seconds.value_or(kFullLength) / kFullLength;
  workload.end = workload.warm_up + pace * kFullLength;

  // Capacity is what the links can carry. Without caps, the load stays that for 100 Mbit/s.
  Traffic traffic{.clients = pool.nodes};
  const double bytes_per_read = traffic.MeanSize() * (traffic.prefix + pool.replicas / kReadsPerPut);
  const double capacity = pool.nodes * Goodput(pool.link_mbit > 0 ? pool.link_mbit : 100) / bytes_per_read;
  traffic.reads_per_s = tuning.rate.value_or(kLoad * capacity);
  traffic.puts_per_s = traffic.reads_per_s / kReadsPerPut;
  traffic.FillPool(pool);
  Random random(options.seed);
  AddTraffic(traffic, random, workload);

  workload.clients = 2 * pool.nodes;
  double t = workload.warm_up;
  uint32_t count = 0;
  for (const auto& [harm, cure] : {std::pair{Action::kKill, Action::kRestart},
                                   {Action::kPause, Action::kResume},
                                   {Action::kCut, Action::kHeal}}) {
    ++count;
    for (const Role role : {Role::kNode, Role::kMeta, Role::kEtcd}) {
      const double turn = pace * (role == Role::kNode ? kNodeTurn : kOtherTurn);
      const Target target = {role, count % (role == Role::kNode ? pool.nodes : pool.metas)};
      workload.faults.push_back(
          {t, harm, target, role == Role::kEtcd ? Fault::Pick::kEtcdLeader : Fault::Pick::kNamed});
      workload.faults.push_back({t + turn * 2 / 3, cure, target, Fault::Pick::kSameAsBefore});
      if (role != Role::kEtcd) AddSurvey(workload, t, random);
      t += turn;
    }
  }
  return workload;
}

std::vector<Sample> AffectedReads(const Findings& findings, const Fault& fault) {
  const Record& record = findings.record();
  std::set<uint32_t> keys;
  for (OpId id = 0; id < record.outcomes.size(); ++id) {
    const Op& op = record.workload.ops[id];
    const Outcome& stat = record.outcomes[id];
    if (op.kind != Kind::kStat || !Interval{fault.t - kSurvey - 1, fault.t}.Contains(op.t)) continue;
    const auto holders = std::span(stat.holders).first(stat.holder_count);
    if (fault.target.role == Role::kNode ? std::ranges::count(holders, fault.target.index) > 0
                                         : stat.owner == static_cast<int>(fault.target.index)) {
      keys.insert(op.key);
    }
  }
  const Interval span = {fault.t - 0.02, fault.t + kAffectedFor};  // Reads under way are hit too.
  return findings.Samples([&](const Op& op) { return span.Contains(op.t) && keys.contains(op.key); });
}

// From the fault until the pool no longer says that it is short of replicas. All of the turn, if it never
// said so.
double RepairSeconds(const Record& record, Interval turn) {
  double repaired = turn.to;
  bool short_of_replicas = false;
  for (const PoolSample& sample : record.pool_samples) {
    if (!turn.Contains(sample.t)) continue;
    if (sample.under_replicated > 0) repaired = turn.to;
    if (std::exchange(short_of_replicas, sample.under_replicated > 0) && !short_of_replicas)
      repaired = sample.t;
  }
  return repaired - turn.from;
}

void AddFields(const Findings& findings, Report& report) {
  const std::vector<Fault>& faults = findings.workload().faults;
  double affected_p99 = 0, put_outage = 0, repair = 0;
  for (size_t i = 0; i < faults.size(); i += 2) {
    const Fault& fault = faults[i];
    const Interval turn = {fault.t - 0.1,
                           i + 2 < faults.size() ? faults[i + 2].t - 0.1 : findings.workload().end};
    const std::vector<Sample> all = findings.Samples([&](const Op& op) { return turn.Contains(op.t); });
    const std::vector<Sample> affected =
        fault.target.role == Role::kEtcd ? std::vector<Sample>() : AffectedReads(findings, fault);
    const Report row = {
        {"action", ToString(fault.action)},
        {"target", ToString(fault.target)},
        {"failures", std::ranges::count(all, Verdict::kFailure, &Sample::verdict)},
        {"p99_ms", Waits(all).PercentileMs(99)},
        {"affected", affected.size()},
        {"affected_p99_ms", Waits(affected).PercentileMs(99)},
        {"put_outage_s", Ratio(LongestPutOutage(findings.record(), turn))},
        {"repair_s",
         fault.target.role == Role::kNode ? Ratio(RepairSeconds(findings.record(), {fault.t, turn.to})) : 0}};
    affected_p99 = std::max<double>(affected_p99, row["affected_p99_ms"]);
    put_outage = std::max<double>(put_outage, row["put_outage_s"]);
    repair = std::max<double>(repair, row["repair_s"]);
    report["by_fault"].push_back(row);
  }
  report.update({{"affected_p99_ms", affected_p99}, {"put_outage_s", put_outage}, {"repair_s", repair}});
}

}  // namespace

const Scenario kFailover = {
    "failover", "A node, a meta server and etcd's leader are killed, paused and cut off", Plan, AddFields};

}  // namespace rangewell::bench
