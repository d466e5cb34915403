// rangewell-model: Kestrel's load on the real roles, in virtual time, with links that queue. It shows what
// happens on more hosts than any one machine can carry. Processors are free in it.
#include <fmt/format.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>

#include "load/player.h"
#include "scenarios/traffic.h"
#include "base/knob.h"

namespace rangewell::bench {
namespace {

// Makes each of the bulk traffic's reads fetch a chain of objects in one call, as a long prompt does.
void AddChains(const Traffic& bulk, uint32_t length, Random& random, Workload& workload) {
  const uint8_t label = workload.AddLabel(bulk.name);
  const auto first_key = static_cast<uint32_t>(workload.keys.size());
  const auto chains = static_cast<uint32_t>(bulk.read_bytes / bulk.largest);
  const Range whole{0, bulk.largest / length};
  for (uint32_t i = 0; i < chains * length; ++i) {
    const uint32_t key = workload.AddKey(fmt::format("chain-{}", i));
    workload.Put(kSetUp, i / length % workload.clients, key, whole.length).label = label;
  }
  for (const double t : Arrivals(random, bulk.reads_per_s, 0, workload.end)) {
    const uint32_t first = first_key + AnyOf(random, chains) * length;
    Op& call = workload.Read(t, AnyOf(random, workload.clients), first, {&whole, 1});
    call.deadline = bulk.read_deadline;
    call.label = label;
    for (uint32_t i = 1; i < length; ++i) workload.AlsoRead(first + i, {&whole, 1});
  }
}

}  // namespace
}  // namespace rangewell::bench

int main(int argc, char** argv) {
  using namespace rangewell;  // NOLINT(google-build-using-namespace)
  bench::Workload workload{.pool = {.nodes = 120, .node_bytes = 200'000'000, .link_mbit = 100}, .warm_up = 5};
  bench::Traffic traffic;
  bench::Traffic bulk{.name = "bulk", .largest = 3'000'000, .prefix = 1, .read_deadline = 2};
  sim::Conditions conditions;
  double reads_per_host = 50'000.0 / 600;
  double reads_per_put = 20;
  double seconds = 20;
  uint64_t scale = 1;
  uint32_t chain = 1;
  CLI::App app("Kestrel's 1:1000 load on a simulated pool. Prints one line of JSON.");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", workload.pool.nodes)->check(CLI::Range(2, 10'000));
  app.add_option("--clients-per-host", conditions.clients_per_host);
  app.add_option("--node-bytes", workload.pool.node_bytes);
  app.add_option("--link-mbit", workload.pool.link_mbit);
  app.add_option("--scale", scale, "Multiplies the sizes of the ordinary objects");
  app.add_option("--smallest", traffic.smallest, "Of the ordinary objects");
  app.add_option("--largest", traffic.largest);
  app.add_option("--reads-per-host", reads_per_host, "Each second");
  app.add_option("--reads-per-put", reads_per_put);
  app.add_flag("--vary-prefix", traffic.vary_prefix, "From 1% to 100%, instead of 30%");
  app.add_flag("--uniform-keys", traffic.uniform_keys);
  app.add_option("--bulk-bytes", bulk.largest, "Of further objects, which are read whole");
  app.add_option("--bulk-reads", bulk.reads_per_s, "Each second, in the whole pool");
  app.add_option("--bulk-puts", bulk.puts_per_s, "Each second, in the whole pool");
  app.add_option("--chain", chain, "Cuts each bulk read into so many objects")->check(CLI::PositiveNumber);
  app.add_option("--bulk-deadline", bulk.read_deadline);
  app.add_option("--round-trip-ms", conditions.round_trip_ms);
  app.add_option("--zones", conditions.zones);
  app.add_option("--zone-rtt-ms", conditions.zone_round_trip_ms);
  app.add_option("--jitter", conditions.jitter, "As a share of each packet's latency");
  app.add_option("--sick", conditions.sickness, "What befalls the first node after the warm-up")
      ->check(CLI::IsMember({"nothing", "throttle", "lose", "starve", "pause"}));
  app.add_option("--kill-at", conditions.kill_at,
                 "Seconds after the warm-up at which the first node is killed");
  app.add_option("--warm-up", workload.warm_up);
  app.add_option("--seconds", seconds);
  app.add_option("--seed", conditions.seed);
  CLI11_PARSE(app, argc, argv);

  workload.clients = traffic.clients = bulk.clients = workload.pool.nodes * conditions.clients_per_host;
  workload.pool.metas = std::max(2U, workload.pool.nodes / 36);
  workload.end = workload.warm_up + seconds;
  traffic.smallest *= scale;
  traffic.largest *= scale;
  traffic.reads_per_s = reads_per_host * workload.pool.nodes;
  traffic.puts_per_s = traffic.reads_per_s / reads_per_put;
  traffic.FillPool(workload.pool);
  bench::Random random(conditions.seed);
  if (bulk.reads_per_s + bulk.puts_per_s > 0) {
    bulk.smallest = bulk.largest;
    bulk.uniform_keys = true;
    bulk.readable_after = 5;
    bulk.read_bytes = traffic.read_bytes / 4;
    traffic.stored_bytes -= bulk.read_bytes;
    traffic.read_bytes -= bulk.read_bytes;
  }
  bench::AddTraffic(traffic, random, workload);
  if (chain > 1) {
    bench::AddChains(bulk, chain, random, workload);
    bulk.reads_per_s = 0;
    bulk.read_bytes = bulk.puts_per_s > 0 ? bulk.largest : 0;
  }
  if (bulk.read_bytes > 0) bench::AddTraffic(bulk, random, workload);
  workload.Sort();
  if (KNOB(RACK, 0)) {
    workload.pool.metas = 4;
    for (auto& op : workload.ops) while (op.t > workload.warm_up && op.client % 4 == 0) op.client = bench::AnyOf(random, workload.clients);
  }

  // Each node would fill its arena with huge pages, just before the player replaces it.
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  sim::Player player(workload, conditions);
  fmt::print("{}\n", player.Play().dump());
  std::fflush(stdout);
  _exit(0);  // Taking the pool apart would only take time.
}
