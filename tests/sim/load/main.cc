// rangewell-model: Kestrel's load on the real roles, in virtual time, with links that queue. It shows what
// happens on more hosts than any one machine can carry. Processors are free in it, and no packet is lost.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "load/player.h"
#include "scenarios/traffic.h"

int main(int argc, char** argv) {
  using namespace rangewell;  // NOLINT(google-build-using-namespace)
  bench::Workload workload{.pool = {.nodes = 120, .node_bytes = 200'000'000, .link_mbit = 100}, .warm_up = 5};
  bench::Traffic traffic;
  double reads_per_host = 50'000.0 / 600;
  double seconds = 20;
  double round_trip_ms = 0.1;
  uint64_t seed = 1;
  CLI::App app("Kestrel's 1:1000 load on a simulated pool. Prints one line of JSON.");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", workload.pool.nodes)->check(CLI::Range(2, 10'000));
  app.add_option("--node-bytes", workload.pool.node_bytes);
  app.add_option("--reads-per-host", reads_per_host, "Each second. There is a put for every 20");
  app.add_option("--round-trip-ms", round_trip_ms);
  app.add_option("--warm-up", workload.warm_up);
  app.add_option("--seconds", seconds);
  app.add_option("--seed", seed);
  app.add_flag("--vary-prefix", traffic.vary_prefix, "From 1% to 100%, instead of 30%");
  CLI11_PARSE(app, argc, argv);

  workload.clients = traffic.clients = workload.pool.nodes;
  workload.pool.metas = std::max(2U, workload.pool.nodes / 36);
  workload.end = workload.warm_up + seconds;
  traffic.reads_per_s = reads_per_host * workload.pool.nodes;
  traffic.puts_per_s = traffic.reads_per_s / 20;
  traffic.FillPool(workload.pool);
  bench::Random random(seed);
  bench::AddTraffic(traffic, random, workload);
  workload.Sort();

  sim::Player player(workload, FromSeconds(round_trip_ms / 1000), seed);
  fmt::print("{}\n", player.Play().dump());
  std::fflush(stdout);
  _exit(0);  // Taking the pool apart would only take time.
}
