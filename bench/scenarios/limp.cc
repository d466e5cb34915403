// Under Kestrel's load, three nodes in turn are sick but alive: one's link is slow, one's loses packets, and
// one is short of processor time. What counts is the cost to the other hosts.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "scenarios/limp_report.h"
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr uint32_t kVictims = 3;  // They are the first nodes.
// The run is a calm spell that all faults are compared with, and then each fault and a rest.
constexpr double kCalm = 15, kSick = 15, kRest = 10;
constexpr double kFullLength = kCalm + kVictims * (kSick + kRest);

constexpr uint64_t kLongObjectBytes = 10'000'000;  // Of which 30% is 3 MB.
constexpr double kLongReadsPerHost = 5.0 / 48;
constexpr double kLongDeadline = 2;
// By chance, only three long reads in 15 s would be of an object on the sick node. So this many a second, of
// the five, are aimed at such objects while it is sick.
constexpr double kAimedReadsPerSecond = 1;

constexpr double kStatAfter = 3;  // From when a put is due.

uint32_t AnyHealthyHost(Random& random, const Workload& workload) {
  return kVictims + AnyOf(random, workload.pool.nodes - kVictims);
}

Interval SickSpan(const Workload& workload, uint32_t victim) {
  const double pace = (workload.end - workload.warm_up) / kFullLength;
  const double from = workload.warm_up + pace * (kCalm + victim * (kSick + kRest));
  return {from, from + pace * kSick};
}

void AddLongReads(Random& random, Workload& workload) {
  const uint32_t hosts = workload.pool.nodes, first_key = workload.keys.size();
  const uint8_t label = workload.AddLabel(kLongLabel);
  // A writer's own node usually gets a replica.
  for (uint32_t host = 0; host < hosts; ++host) {
    const uint32_t key = workload.AddKey(fmt::format("long-{}", host));
    workload.Put(kSetUp, host, key, kLongObjectBytes).label = label;
  }
  // They go before the last quarter of the set-up. Put last, they would turn the first timed puts away from
  // their holders.
  workload.Sort();
  const auto set_up = std::span(workload.ops).first(workload.SetUpCount());
  std::ranges::rotate(set_up.subspan((set_up.size() - hosts) * 3 / 4), set_up.end() - hosts);

  const Range range = Prefix(kLongObjectBytes, 0.3);
  for (const double t : Arrivals(random, kLongReadsPerHost * hosts, 0, workload.end)) {
    const uint32_t key = first_key + AnyOf(random, hosts);
    Op& op = workload.Read(t, AnyOf(random, workload.clients), key, {&range, 1});
    op.deadline = kLongDeadline;
    op.label = label;
  }
}

// A stat of each object that is read or newly put tells which calls a fault touches.
void AddSurvey(Random& random, Workload& workload) {
  std::vector<bool> read(workload.keys.size());
  for (const Op& op : workload.ops) read[op.key] = read[op.key] || op.kind == Kind::kRead;
  for (OpId id = 0, count = workload.ops.size(); id < count; ++id) {
    const Op op = workload.ops[id];
    if (op.kind == Kind::kPut && (read[op.key] || !op.set_up() || workload.LabelOf(op) == kLongLabel))
      workload.Add(op.t + kStatAfter, Kind::kStat, AnyHealthyHost(random, workload), op.key);
  }
}

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload =
      EmptyWorkload(options, tuning, {.nodes = 48, .node_bytes = 200'000'000, .link_mbit = 100}, 8);
  if (workload.pool.nodes < 8) throw std::invalid_argument("limp needs at least 8 hosts");
  workload.end = workload.warm_up + options.seconds.value_or(kFullLength);
  Traffic traffic = PeakTraffic(workload, tuning.rate);
  traffic.uniform_keys = true;
  Random random(options.seed);
  AddTraffic(traffic, random, workload);
  AddLongReads(random, workload);
  AddSurvey(random, workload);

  const double link_mbit = workload.pool.link_mbit > 0 ? workload.pool.link_mbit : 100;
  uint32_t node = 0;
  for (const auto& [action, amount] :
       {std::pair{Action::kThrottle, link_mbit / 20}, {Action::kLose, 2}, {Action::kStarve, 1.0 / 20}}) {
    const Target victim = {Role::kNode, node++};
    const Interval sick = SickSpan(workload, victim.index);
    workload.faults.push_back({.t = sick.from, .action = action, .target = victim, .amount = amount});
    workload.faults.push_back({.t = sick.to, .action = Action::kHeal, .target = victim});
  }
  return workload;
}

// Turns some of the long reads during each fault to objects that have a replica on its victim.
void Aim(const Workload& workload, Client& client, std::span<Op> timed) {
  std::map<std::string, std::vector<uint32_t>> keys_by_host;
  for (const Op& op : workload.ops) {
    if (op.kind != Kind::kPut || workload.LabelOf(op) != kLongLabel) continue;
    const Result<ObjectInfo> info = client.Stat(workload.keys[op.key]);
    if (!info.ok()) continue;
    for (const std::string& holder : info->holders)
      keys_by_host[std::string(HostOf(holder))].push_back(op.key);
  }
  Random random(0);
  for (uint32_t victim = 0; victim < kVictims; ++victim) {
    const std::vector<uint32_t>& keys = keys_by_host[Network::Address(victim)];
    Interval left = SickSpan(workload, victim);
    for (Op& op : timed) {
      if (keys.empty() || workload.LabelOf(op) != kLongLabel || !left.Contains(op.t)) continue;
      op.key = keys[AnyOf(random, keys.size())];
      left.from += 1 / kAimedReadsPerSecond;
    }
  }
}

}  // namespace

const Scenario kLimp = {"limp",
                        "Peak load while a node's link is slow, or loses packets, or its core is scarce",
                        Plan, AddLimpFields, Aim};

}  // namespace rangewell::bench
