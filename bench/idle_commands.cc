#include "idle_commands.h"

#include <fmt/format.h>

#include "common/clock.h"
#include "common/must.h"
#include "idle/idle_timer.h"

namespace rangewell::bench {
namespace {

// Where the options of these commands land. Only one command runs.
struct Arguments {
  std::string pool;
  IdleTimer::Options timer{.put_bytes = 100'000'000, .read_bytes = 30'000'000};
  int puts = 5;
  uint32_t replicas = 0;
  std::string host;
};

Report TimeIdlePool(const Arguments& arguments) {
  const auto connect = [&] { return Must(Client::Connect(arguments.pool)); };
  IdleTimer timer(connect, arguments.timer);
  const auto time_objects = [&] {
    for (int i = 0; i < arguments.puts; ++i) {
      timer.TimeOneObject(arguments.replicas, [](std::vector<std::string> holders) {
        std::ranges::sort(holders);
        return fmt::format("{}", fmt::join(holders, ","));
      });
    }
  };
  time_objects();
  timer.StartLightReader(connect());
  time_objects();
  Report report = {{"put_bytes", arguments.timer.put_bytes}, {"read_bytes", arguments.timer.read_bytes}};
  timer.AddTo(report);
  report["passed"] = report["idle_wrong"] == 0;
  return report;
}

}  // namespace

void AddIdleCommands(const AddCommand& add) {
  static Arguments arguments;
  CLI::App* idle = add("idle", "Single reads and puts on a running pool, each beside bare TCP",
                       [](const Options&) { return TimeIdlePool(arguments); });
  idle->add_option("--pool", arguments.pool, "Each of its nodes' hosts must run tcp-server")->required();
  idle->add_option("--put-bytes", arguments.timer.put_bytes, "The size of each object (default 100MB)")
      ->transform(CLI::AsSizeValue(true));
  idle->add_option("--read-bytes", arguments.timer.read_bytes, "Of each read, in 80 ranges (default 30MB)")
      ->transform(CLI::AsSizeValue(true));
  idle->add_option("--puts", arguments.puts, "Objects to put alone, and again beside a reader (default 5)")
      ->check(CLI::PositiveNumber);
  idle->add_option("--reads", arguments.timer.reads_per_put, "Reads of each (default 3)")
      ->check(CLI::PositiveNumber);
  idle->add_option("--replicas", arguments.replicas, "Of each (default: the pool's)");
  idle->add_option("--timeout", arguments.timer.timeout, "Of each call, in seconds (default 30)")
      ->check(CLI::PositiveNumber);

  CLI::App* server =
      add("tcp-server", "The far end of the bare TCP that `idle` times; ends after --seconds (default 600)",
          [](const Options& options) {
            const BareTcpServer serving(arguments.host, arguments.timer.tcp_port);
            SleepFor(options.seconds.value_or(600));
            return Report::object();
          });
  server->add_option("host", arguments.host, "The address to listen at: that of this machine's node")
      ->required();
  for (CLI::App* command : {idle, server})
    command->add_option("--tcp-port", arguments.timer.tcp_port, "That of tcp-server (default 7399)");
}

}  // namespace rangewell::bench
