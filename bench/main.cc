// rangewell-bench: the command line, and the table of scenarios. docs/benchmarks.md describes them.
#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>

#include "closed/cold.h"
#include "closed/comparison.h"
#include "closed/disk.h"
#include "closed/local.h"
#include "closed/lookups.h"
#include "closed/overload.h"
#include "closed/systems/floor_server.h"
#include "closed/write.h"
#include "common/contents.h"
#include "common/options.h"
#include "common/report.h"
#include "common/sandbox.h"
#include "idle_commands.h"
#include "pool/pool.h"
#include "pool/warnings.h"
#include "replay_commands.h"
#include "scenarios/overload_with_puts.h"
#include "slice/slice.h"

namespace rangewell::bench {
namespace {

constexpr std::array<std::string_view, 5> kTakeContents = {"kestrel", "fleet", "chat", "full", "single"};
const std::map<std::string, ContentsKind> kContents = {{"random", ContentsKind::kRandom},
                                                       {"bf16", ContentsKind::kBf16},
                                                       {"bf16-plain", ContentsKind::kBf16Plain}};

class Commands {
 public:
  explicit Commands(CLI::App& app) : app_(app) {}

  // Returns the subcommand, so that a scenario can add options of its own.
  CLI::App* Add(const std::string& name, const std::string& summary,
                std::function<Report(const Options&)> run) {
    CLI::App* command = app_.add_subcommand(name, summary);
    command->add_flag("--json", options_.json, "Print one JSON object instead of progress and a table");
    command->add_option("--scale", options_.scale, "Shrink the scenario, such as 0.25 for 8 cores")
        ->check(CLI::PositiveNumber);
    command->add_option("--seconds", options_.seconds, "Measure for this long instead")
        ->check(CLI::PositiveNumber);
    command->add_option("--seed", options_.seed, "Chooses sizes, keys and times (default 1)");
    command->add_option("--against", options_.against, "Systems to compare with: floor,redis,mooncake")
        ->delimiter(',');
    command->add_flag("--tokens", options_.tokens, "Give the pool a secret, and its clients a token");
    command->add_flag("--tls", options_.tls, "Encrypt all of the pool's connections, etcd's too");
    if (std::ranges::count(kTakeContents, name) > 0) {
      command->add_option("--contents", options_.contents, "random, bf16 (which is coded) or bf16-plain")
          ->transform(CLI::CheckedTransformer(kContents).description(""));
    }
    command->callback([this, name, run = std::move(run)] { chosen_ = name, run_ = run; });
    return command;
  }

  int RunChosen() const {
    try {
      ShowProgress(!options_.json);
      Pool::SecureAll({.tokens = options_.tokens, .tls = options_.tls});
      WatchMachine();
      Report report = {{"scenario", chosen_}, {"scale", options_.scale}};
      if (options_.tokens) report["tokens"] = true;
      if (options_.tls) report["tls"] = true;
      if (options_.bf16()) {
        Contents::UseBf16();
        report["contents"] = options_.coded() ? "bf16" : "bf16-plain";
      }
      report.update(run_(options_));
      AddWarnings(report);
      Print(report, options_.json);
      return report.value("passed", true) ? 0 : 1;
    } catch (const std::invalid_argument& error) {
      std::fprintf(stderr, "rangewell-bench: %s\n", error.what());
      return 2;
    } catch (const std::exception& error) {
      std::fprintf(stderr, "rangewell-bench: %s\n", error.what());
      return 3;
    }
  }

 private:
  CLI::App& app_;
  Options options_;
  std::string chosen_;
  std::function<Report(const Options&)> run_;
};

void AddClosedLoop(CLI::App& app, Commands& commands) {
  const auto add = [&](const char* name, const char* summary, auto scenario) {
    const auto closed = std::make_shared<ClosedOptions>();
    CLI::App* command =
        commands.Add(name, summary, [=](const Options& options) { return scenario(options, *closed); });
    command->add_option("--readers", closed->readers, "Use this many; a list gives wait against load")
        ->delimiter(',')
        ->check(CLI::PositiveNumber);
    command->add_option("--rounds", closed->rounds, "Turns that each system gets (default 3)")
        ->check(CLI::PositiveNumber);
    command->add_option("--node-threads", closed->node_threads,
                        "For every system (default: as a node picks)");
    return command;
  };
  add("full", "16 readers take 50 MB each, in 80 ranges. Also runs --against python", Full);
  add("storm", "200 readers take 786 KB each, in 80 ranges. Also runs --against whole,blocks", Storm);
  add("single", "As full, with one reader", Single);
  static bool with_puts = false;
  static std::optional<double> capacity;
  CLI::App* overload =
      add("overload", "The reads of storm, at three times the rate that the pool can serve",
          [](const Options& options, const ClosedOptions& closed) {
            return with_puts ? OverloadWithPuts(options, capacity) : Overload(options, closed);
          });
  overload->add_flag("--puts", with_puts,
                     "Instead, fleet's reads and puts at 1, 2 and 4 times what 4 cores serve");
  overload->add_option("--capacity", capacity, "Take them to serve so many reads a second, without measuring")
      ->check(CLI::PositiveNumber)
      ->needs("--puts");
  add("write", "Two-replica puts into a full pool, against sending the bytes twice", Write);
  add("cold", "As full, but each object is put into a full pool and read once", Cold);
  add("local", "Reads and puts on the node's own host, with shared memory and without", Local);
  add("lookups", "Uncached, batched lookups from one meta server, from four, and from one with four threads",
      Lookups);
  const auto disk = std::make_shared<DiskOptions>();
  CLI::App* from_disk = add(
      "disk", "As full, from 16 GiB on a disk under $TMPDIR, beside fio",
      [disk](const Options& options, const ClosedOptions& closed) { return Disk(options, closed, *disk); });
  from_disk->add_option("--range", disk->range_bytes, "Read this much of each layer (default 30%)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->check(CLI::PositiveNumber);
  from_disk
      ->add_option("--layer", disk->layer_bytes, "The size of each of an object's 80 layers (default 2MiB)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->check(CLI::Range(32 << 10, 64 << 20));

  CLI::App* floor = app.add_subcommand("floor-server")->group("");
  floor->add_option("host");
  floor->add_option("port");
  floor->add_option("bytes");
  floor->add_option("threads");
  floor->callback([floor] {
    ServeFloor((*floor)["host"]->as<std::string>(), (*floor)["port"]->as<uint16_t>(),
               (*floor)["bytes"]->as<uint64_t>(), (*floor)["threads"]->as<int>());
  });
}

void AddSlice(Commands& commands) {
  const auto slice = std::make_shared<SliceOptions>();
  CLI::App* command =
      commands.Add("slice", "12 hosts at real size: objects of 40-400 MB, 250 reads/s. Needs 100 GB",
                   [=](const Options& options) { return Slice(options, *slice); });
  command->add_option("--rate", slice->reads_per_s, "Reads a second in all (default 250); puts follow")
      ->check(CLI::PositiveNumber);
  command->add_option("--node-bytes", slice->node_bytes, "The memory of each node (default 5 GB, scaled)")
      ->check(CLI::PositiveNumber);
  command
      ->add_option("--processes", slice->processes_per_host,
                   "Client processes on each loaded host (default 8)")
      ->check(CLI::PositiveNumber);
}

int Main(int argc, char** argv) {
  CLI::App app("Starts a Rangewell pool, loads it, checks every answer and reports.", "rangewell-bench");
  app.require_subcommand(1);
  Commands commands(app);
  AddClosedLoop(app, commands);
  AddSlice(commands);
  AddReplayCommands(std::bind_front(&Commands::Add, &commands));
  AddIdleCommands(std::bind_front(&Commands::Add, &commands));

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  return RunSandboxed([&] { return commands.RunChosen(); });
}

}  // namespace
}  // namespace rangewell::bench

int main(int argc, char** argv) { return rangewell::bench::Main(argc, argv); }
