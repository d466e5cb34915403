// Every host reads the same cold object at once, several times over with a new object each time.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/clock.h"
#include "common/must.h"
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr uint64_t kSmallBytes = 160'000;  // Kestrel's mean.
constexpr uint32_t kSmallPerHost = 12;
constexpr double kLongestCrowd = 8;  // In idle reads: twice the target.
constexpr double kBefore = 4;        // A round's crowd comes this long after its start.
constexpr double kBackgroundPerHost = 2;
constexpr double kBystanderRate = 60;  // A ninth of each holder's link, at 100 Mbit/s.

void AddRead(Workload& workload, double t, uint32_t client, uint32_t key, uint64_t size, double deadline,
             const std::string& label) {
  const Range range = Prefix(size, 0.3);
  Op& op = workload.Read(t, client, key, {&range, 1});
  op.deadline = deadline;
  op.label = workload.AddLabel(label);
}

Workload Plan(const Options& options, Tuning const& given) {
  Tuning tuning = given;
  if (tuning.readers) tuning.hosts = std::max({tuning.hosts.value_or(0), *tuning.readers, 4u});
  const uint64_t object_bytes = std::llround(tuning.read_bytes / 0.3 / kLayers) * kLayers;
  const double link_mbit = tuning.link_mbit.value_or(100);
  const double idle_seconds = link_mbit > 0 ? tuning.read_bytes / Goodput(link_mbit) : 0;
  // The warm-up is when single reads are timed on the idle pool, one after the other.
  const double idle_gap = std::max(1.0, 1.25 * idle_seconds);
  const int idle_reads = idle_gap > 1 ? 3 : 5;
  tuning.warm_up = idle_reads * idle_gap;
  Workload workload =
      EmptyWorkload(options, tuning, {.nodes = 400, .node_bytes = 64 << 20, .metas = 4, .link_mbit = 100}, 8);
  const uint32_t hosts = workload.pool.nodes;
  if (!tuning.node_bytes && hosts < 32)
    workload.pool.node_bytes *= 4;  // Few nodes hold all the large objects.
  if (!tuning.node_bytes) workload.pool.node_bytes = std::max(workload.pool.node_bytes, 3 * object_bytes);
  const double shortest_round = kBefore + std::max(kBefore, kLongestCrowd * idle_seconds);
  const double measured = workload.end - workload.warm_up;
  const uint32_t rounds = std::clamp<uint32_t>(measured / shortest_round, 1, tuning.rounds);
  const double round = std::max(measured / rounds, shortest_round);
  workload.end = workload.warm_up + rounds * round;
  Random random(options.seed);

  // With one replica, a bystander's read cannot dodge the crowd by going to another holder.
  const uint32_t small = hosts * kSmallPerHost;
  for (uint32_t i = 0; i < small; ++i) {
    workload.Put(kSetUp, AnyOf(random, hosts), workload.AddKey(fmt::format("small-{}", i)), kSmallBytes)
        .replicas = 1;
  }
  // These go last: stored first, they would turn the small objects away from their holders.
  const auto add_object = [&] {
    const uint32_t key = workload.AddKey(fmt::format("large-{}", workload.keys.size() - small));
    workload.Put(kSetUp, AnyOf(random, hosts), key, object_bytes);
    return key;
  };
  for (int i = 0; i < idle_reads; ++i)
    AddRead(workload, i * idle_gap, AnyOf(random, hosts), add_object(), object_bytes, 5 * idle_gap, "idle");
  for (uint32_t i = 0; i < rounds; ++i) {
    const double from = workload.warm_up + i * round;
    const uint32_t key = add_object();
    for (uint32_t client = 0; client < tuning.readers.value_or(hosts); ++client) {
      AddRead(workload, from + kBefore, client, key, object_bytes, round - kBefore, "crowd");
    }
    for (const double t : Arrivals(random, kBystanderRate, from, from + round)) {
      AddRead(workload, t, AnyOf(random, hosts), key, kSmallBytes, 2, "bystander");  // See Aim.
    }
  }
  for (const double t :
       Arrivals(random, tuning.rate.value_or(kBackgroundPerHost * hosts), workload.warm_up, workload.end)) {
    AddRead(workload, t, AnyOf(random, hosts), AnyOf(random, small), kSmallBytes, 2, "background");
  }
  return workload;
}

// With several generators, another may still be storing the object.
std::vector<std::string> AwaitHolders(Client& client, const std::string& key) {
  constexpr double kPatience = 10;
  Result<ObjectInfo> info = client.Stat(key);
  for (const double until = Now() + kPatience; !info.ok() && Now() < until; info = client.Stat(key))
    SleepFor(0.2);
  return Must(std::move(info)).holders;
}

// A bystander is planned as reading its crowd's object. This turns it to a small one on one of the same
// holders.
void Aim(const Workload& workload, Client& client, std::span<Op> timed) {
  std::map<uint32_t, std::vector<std::string>> holders_by_key;
  for (const Op& op : timed) {
    if (workload.LabelOf(op) == "bystander" && !holders_by_key.contains(op.key))
      holders_by_key[op.key] = AwaitHolders(client, workload.keys[op.key]);
  }
  const std::vector<Result<ObjectInfo>> infos = client.StatMany(workload.keys);
  std::map<std::string, std::vector<uint32_t>> small_by_holder;
  for (uint32_t key = 0; key < infos.size(); ++key) {
    if (infos[key].ok() && infos[key]->size == kSmallBytes)
      small_by_holder[infos[key]->holders.at(0)].push_back(key);
  }
  Random random(0);
  for (Op& op : timed) {
    if (workload.LabelOf(op) != "bystander") continue;
    const std::vector<std::string>& holders = holders_by_key.at(op.key);
    const std::vector<uint32_t>& keys = small_by_holder[holders[AnyOf(random, holders.size())]];
    if (keys.empty()) throw std::runtime_error("a holder of the crowd's object has no other; run it again");
    op.key = keys[AnyOf(random, keys.size())];
  }
}

void AddFields(const Findings& findings, Report& report) {
  const Workload& workload = findings.workload();
  std::vector<Sample> idle;
  std::map<double, std::vector<Sample>> crowds;
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    const Op& op = workload.ops[id];
    if (workload.LabelOf(op) == "idle") idle.push_back(findings.SampleOf(id));
    if (workload.LabelOf(op) == "crowd") crowds[op.t].push_back(findings.SampleOf(id));
  }
  const double idle_ms = Waits(idle).PercentileMs(50);
  std::vector<double> lasts;
  std::vector<Interval> before, during;
  for (const auto& [t, samples] : crowds) {
    const Waits waits(samples);
    lasts.push_back(waits.PercentileMs(100) / 1000);
    before.push_back({t - kBefore, t});
    during.push_back({t, t + lasts.back()});
    report["rounds"].push_back({{"readers", samples.size()},
                                {"hits", std::ranges::count(samples, Verdict::kHit, &Sample::verdict)},
                                {"p50_ms", waits.PercentileMs(50)},
                                {"last_ms", waits.PercentileMs(100)}});
  }
  const auto bystander_p99 = [&](const std::vector<Interval>& spans) {
    return Waits(findings.Samples([&](const Op& op) {
             return workload.LabelOf(op) == "bystander" &&
                    std::ranges::any_of(spans, [&](Interval span) { return span.Contains(op.t); });
           }))
        .PercentileMs(99);
  };
  report["idle_read_ms"] = idle_ms;
  report["crowd_ms"] = Waits(lasts).PercentileMs(50);
  report["crowd_ratio"] = Ratio(report["crowd_ms"], idle_ms);
  report["worst_crowd_ratio"] = Ratio(Waits(lasts).PercentileMs(100), idle_ms);
  report["bystander_p99_before_ms"] = bystander_p99(before);
  report["bystander_p99_during_ms"] = bystander_p99(during);
  report["bystander_p99_ratio"] = Ratio(report["bystander_p99_during_ms"], report["bystander_p99_before_ms"]);
}

}  // namespace

const Scenario kCrowd = {"crowd", "400 capped hosts read the same cold 4 MB at once", Plan, AddFields, Aim};

}  // namespace rangewell::bench
