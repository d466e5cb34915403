// Two zones, 4 ms apart, each a failure domain. First single reads and puts beside bare TCP, alone and with
// a light reader, and then Kestrel's load.
#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <set>

#include "base/ids.h"
#include "common/must.h"
#include "common/sandbox.h"
#include "idle/idle_timer.h"
#include "pool/warnings.h"
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr Zones kTwoZones{.count = 2, .rtt_ms = 4, .inside_rtt_ms = 0.2, .jitter = 0.2, .are_domains = true};
constexpr uint64_t kIdlePutBytes = 10'000'000, kIdleReadBytes = 3'000'000;
constexpr int kPutsPerStat = 10;

// The single calls are timed on each of these, as multiples of the scenario's link speed and sizes.
struct Paths {
  double speed;
  uint64_t size;
  double jitter;
};
constexpr std::array<Paths, 3> kPaths = {{{1, 1, kTwoZones.jitter}, {20, 10, kTwoZones.jitter}, {20, 10, 1}}};

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload = EmptyWorkload(
      options, tuning, {.nodes = 16, .node_bytes = 200'000'000, .link_mbit = 100, .zones = kTwoZones});
  const Traffic traffic = PeakTraffic(workload, tuning.rate);
  Random random(options.seed);
  AddTraffic(traffic, random, workload);
  // Some writers ask where their objects went.
  for (OpId id = 0, count = workload.ops.size(); id < count; id += kPutsPerStat) {
    const Op op = workload.ops[id];
    const double t = op.t + traffic.readable_after;
    if (op.kind == Kind::kPut && t >= 0 && t < workload.end) workload.Add(t, Kind::kStat, op.client, op.key);
  }
  return workload;
}

// The client's host has no node, or a replica would stay there. An object with two replicas has one in each
// zone, so the near and the far ones have a single replica.
void TimeSingleCalls(const PoolShape& shape, IdleTimer::Options sizes, size_t wanted, Report& report) {
  const Zones& zones = shape.zones;
  Progress(fmt::format("timing single calls at {} Mbit/s, with jitter {}", shape.link_mbit, zones.jitter));
  Pool pool(shape);
  pool.AwaitServing();
  pool.CapLinks();
  std::list<BareTcpServer> servers;
  std::set<std::string> near;
  for (uint32_t node = 0; node < shape.nodes; ++node) {
    const auto visit = pool.VisitHost(node);
    const std::string& address = pool.AddressOf({Role::kNode, node});
    servers.emplace_back(std::string(HostOf(address)), kBareTcpPort);
    if (zones.Of(node) == zones.Of(pool.guest_host())) near.insert(address);
  }
  const auto visit = pool.VisitHost(pool.guest_host());
  const auto connect = [&] { return Must(Client::Connect(pool.address())); };
  sizes.bytes_between_zones = [&] { return pool.BytesBetweenZones(); };
  IdleTimer timer(connect, sizes);

  const auto lacks = [&](const char* row) { return timer.ObjectsIn(row) < wanted; };
  const auto row_of = [&](const std::vector<std::string>& holders) -> std::optional<std::string> {
    const size_t nearby = std::ranges::count_if(holders, [&](auto& holder) { return near.contains(holder); });
    const char* row = nearby == holders.size() ? "near" : nearby == 0 ? "far" : "mixed";
    return lacks(row) ? std::optional(row) : std::nullopt;
  };
  // Chance decides whether the next object is near or far.
  const auto time_objects = [&] {
    constexpr int kMaxTries = 40;
    for (int tries = 0; lacks("near") || lacks("far") || lacks("mixed"); ++tries) {
      if (tries == kMaxTries) {
        timer.AddTo(report);
        throw std::runtime_error("the single puts did not land near, far and mixed: " + report.dump());
      }
      if (lacks("near") || lacks("far")) timer.TimeOneObject(1, row_of);
      if (lacks("mixed")) timer.TimeOneObject(2, row_of);
    }
  };
  time_objects();
  {
    const auto elsewhere = pool.VisitOwnHost();
    timer.StartLightReader(connect());
  }
  time_objects();
  timer.AddTo(report,
              {{"link_mbit", shape.link_mbit}, {"jitter", zones.jitter}, {"put_bytes", sizes.put_bytes}});
}

// Each kind of path gets a new pool, so that nobody remembers what an earlier one was like.
Report MeasureIdle(const Options& options, const Workload& workload) {
  if (!EnterNewNetwork()) throw std::runtime_error("zones need network namespaces: run as root");
  // Three objects of each kind in a run of full length.
  const size_t objects = std::clamp<size_t>((workload.end - workload.warm_up) / 20, 1, 3);
  Report report = Report::object();
  for (const Paths& paths : kPaths) {
    const IdleTimer::Options sizes{.put_bytes = options.Scaled(paths.size * kIdlePutBytes),
                                   .read_bytes = options.Scaled(paths.size * kIdleReadBytes)};
    PoolShape shape = workload.pool;
    shape.hosts = true;
    shape.link_mbit *= paths.speed;
    shape.zones.jitter = paths.jitter;
    shape.node_bytes = std::max(shape.node_bytes, 3 * sizes.put_bytes);
    TimeSingleCalls(shape, sizes, objects, report);
  }
  report["warnings"] = MachineWarnings({}, "the single calls");
  return report;
}

void AddFields(const Findings& findings, Report& report) {
  const Record& record = findings.record();
  const Workload& workload = record.workload;
  uint64_t useful_bytes = 0, placements = 0, in_one_zone = 0;
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    const Op& op = workload.ops[id];
    const Outcome& outcome = record.outcomes[id];
    if (op.t >= workload.warm_up && outcome.ok()) useful_bytes += op.bytes;
    if (outcome.holder_count < 2) continue;
    ++placements;
    in_one_zone += workload.pool.zones.Of(outcome.holders[0]) == workload.pool.zones.Of(outcome.holders[1]);
  }
  report["cross_zone_ratio"] = Ratio(report.value("bytes_between_zones", 0.0), useful_bytes);
  report["placements_seen"] = placements;
  report["placements_in_one_zone"] = in_one_zone;
  report["wrong"] = report["wrong"].get<uint64_t>() + report.value("idle_wrong", 0);
  report["late"] = report["late"].get<uint64_t>() + report.value("idle_late", 0);
}

}  // namespace

const Scenario kZones = {
    .name = "zones",
    .summary = "Two zones 4 ms apart: single reads and puts beside bare TCP, then peak load",
    .plan = Plan,
    .add_fields = AddFields,
    .measure_idle = MeasureIdle};

}  // namespace rangewell::bench
