// Kestrel's load on a full pool, while every server in turn gets SIGTERM and is started again.
#include <algorithm>
#include <map>

#include "base/time.h"
#include "common/clock.h"
#include "common/contents.h"
#include "common/must.h"
#include "pool/pool.h"
#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr char kCensus[] = "census";
constexpr double kSecondsForAMeta = 1;  // To hand its shards over. It is killed after that.
constexpr double kQuietSeconds = 3;  // Between the load and the census, and between the faults and the end.
constexpr double kCensusReadsPerHost = 300;
constexpr uint64_t kLoneNodeBytes = uint64_t{32} << 30;
constexpr uint64_t kLoneObjectBytes = 16 << 20;
constexpr int kLoneRestarts = 3;

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload =
      EmptyWorkload(options, tuning, {.nodes = 24, .node_bytes = 200'000'000, .metas = 4, .link_mbit = 100});
  Traffic traffic = PeakTraffic(workload, tuning.rate);
  traffic.uniform_keys = true;
  Random random(options.seed);
  AddTraffic(traffic, random, workload);

  const PoolShape& pool = workload.pool;
  const double turn =
      std::max(workload.end - workload.warm_up - kQuietSeconds, 1.0) / (pool.nodes + pool.metas);
  double t = workload.warm_up;
  for (uint32_t meta = 0; meta < pool.metas; ++meta, t += turn) {
    workload.faults.push_back({t, Action::kStop, {Role::kMeta, meta}});
    workload.faults.push_back({t + std::min(kSecondsForAMeta, turn), Action::kRestart, {Role::kMeta, meta}});
  }
  for (uint32_t node = 0; node < pool.nodes; ++node, t += turn) {
    workload.faults.push_back({t, Action::kSuspend, {Role::kNode, node}});
    workload.faults.push_back({t, Action::kReturn, {Role::kNode, node}});
  }

  // A stat would do for the index, but only a read shows that the bytes are there.
  t = workload.end + kQuietSeconds;
  const uint8_t label = workload.AddLabel(kCensus);
  for (uint32_t key = 0; key < workload.keys.size(); ++key, t += 1 / (kCensusReadsPerHost * pool.nodes)) {
    const Range range{.length = 1000};
    Op& op = workload.Read(t, AnyOf(random, workload.clients), key, {&range, 1});
    op.label = label;
    op.deadline = 5;
  }
  return workload;
}

// From SIGTERM until a read is answered again. Every object is then read back, while the node copies its
// memory.
Report MeasureAway(const Options& options, const Workload&) {
  const uint64_t bytes = options.Scaled(kLoneNodeBytes, 8 * kLoneObjectBytes);
  Pool pool({.nodes = 1, .node_bytes = bytes, .replicas = 1, .custodians = true});
  const std::unique_ptr<Client> client = pool.AwaitServing();
  const uint64_t nonce = NewNonce();
  std::vector<std::byte> buffer(kLoneObjectBytes);
  uint64_t objects = 0;
  for (; objects < bytes / kLoneObjectBytes; ++objects) {
    Contents(nonce, objects).Fill(0, buffer);
    Must(client->Put(std::to_string(objects), {buffer}, {.timeout = 60s}));
  }
  const auto read = [&](uint64_t object, uint64_t length, Duration timeout) {
    const Buffer into = Buffer(buffer).first(length);
    const bool ok =
        client->Read(std::to_string(object), {{.length = length}}, into, {.timeout = timeout}).ok();
    if (ok && !Contents(nonce, object).Matches(0, into)) throw std::runtime_error("a kept object is wrong");
    return ok;
  };
  const auto count_readable = [&] {
    uint64_t count = 0;
    for (uint64_t object = 0; object < objects; ++object) count += read(object, kLoneObjectBytes, 60s);
    return count;
  };

  const uint64_t before = count_readable();
  std::vector<double> aways;
  uint64_t after = 0;
  for (int i = 0; i < kLoneRestarts; ++i) {
    const double stopped = Now();
    pool.Suspend({Role::kNode, 0});
    pool.Return({Role::kNode, 0});
    while (!read(objects - 1, 1000, 20ms) && Now() < stopped + 60) SleepFor(0.001);
    aways.push_back(Ratio(Now() - stopped));
    after = count_readable();
  }
  return {{"away_s", std::ranges::max(aways)},
          {"away_s_each", aways},
          {"away_node_bytes", bytes},
          {"away_kept_share", Ratio(after, before)}};
}

// An object should have been kept if its put was acknowledged, and it has a replica that no put evicted or
// shed.
void AddFields(const Findings& findings, Report& report) {
  const Record& record = findings.record();
  const Workload& workload = record.workload;
  std::vector<int> replicas(workload.keys.size());
  uint64_t repairs = 0;
  for (const ReplicaEvent& event : record.replica_events.value_or(std::vector<ReplicaEvent>())) {
    if (event.kind == ReplicaEvent::kPublished) {
      ++replicas[event.key];
      repairs += event.repair;
    } else if (event.room_for != Version()) {
      --replicas[event.key];
    }
  }
  std::vector<bool> stored(workload.keys.size());
  uint64_t due = 0, kept = 0, reads = 0, failures = 0;
  for (OpId id = 0; id < workload.ops.size(); ++id) {
    const Op& op = workload.ops[id];
    const bool ok = record.outcomes[id].ok();
    if (op.kind == Kind::kPut) stored[op.key] = ok;
    if (op.kind != Kind::kRead || op.t < workload.warm_up) continue;
    if (workload.LabelOf(op) != kCensus) {
      ++reads;
      failures += findings.SampleOf(id).verdict == Verdict::kFailure;
    } else if (stored[op.key] && replicas[op.key] > 0) {
      ++due;
      kept += ok;
    }
  }
  report["failure_rate"] = Ratio(failures, reads);
  report["objects_due"] = due;
  report["objects_kept"] = kept;
  report["kept_share"] = Ratio(kept, due);
  report["repairs"] = repairs;
}

}  // namespace

const Scenario kUpgrade = {.name = "upgrade",
                           .summary = "Every server of a full pool restarts in turn, under peak load",
                           .plan = Plan,
                           .add_fields = AddFields,
                           .measure_idle = MeasureAway};

}  // namespace rangewell::bench
