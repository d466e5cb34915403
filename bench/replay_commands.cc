#include "replay_commands.h"

#include <fmt/format.h>

#include "pool/processors.h"
#include "scenarios/chat/chat.h"
#include "scenarios/churn.h"
#include "scenarios/fault_report.h"
#include "scenarios/floor/fleet_floor.h"
#include "scenarios/scenario.h"
#include "workload/lines.h"
#include "workload/replica_logs.h"

namespace rangewell::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::array kScenarios = {&kKestrel, &kCrowd,   &kFailover, &kMixed, &kFleet, &kZones,
                                   &kLimp,    &kStarved, &kOutage,   &kMany,  &kWide,  &kUpgrade,
                                   &kRack,    &kChains,  &kFresh,    &kChaos, &kTight, &kHeal};

// Where the options of these commands land. Only one command runs.
struct Arguments {
  fs::path file;
  std::vector<fs::path> records;
  std::vector<fs::path> replica_logs;
  fs::path record_to;
  Tuning tuning;
  ChatOptions chat;
  ReplayOptions replay;
  RunningPool running;
  std::string share = "0/1";
  double late_ms = kLateAfter * 1000;
  double skew_ms = 0;
  // Lets a run be judged without the shares that were lost with their machines; there is no figure. It is off
  // because a missing share could hide a broken promise. Turn it on if faults took load generators too
  // (journal/separate-machines.md).
  bool some_lost = false;

  Tolerances tolerances() const { return {late_ms / 1000, skew_ms / 1000}; }
};

Share ParseShare(const std::string& text) {
  Share share;
  if (std::sscanf(text.c_str(), "%u/%u", &share.index, &share.count) == 2 && share.index < share.count)
    return share;
  throw std::invalid_argument("--share is I/N with I from 0 to N-1, such as 0/4");
}

// Judges a record and reports on it, with the fields of the scenario if it is one's.
Report Conclude(Record record, const Scenario* scenario, const Arguments& arguments) {
  Progress("checking the record");
  const Findings findings(std::move(record), arguments.tolerances());
  const Workload& workload = findings.workload();
  Report report = {
      {"name", workload.name}, {"nodes", workload.pool.nodes}, {"link_mbit", workload.pool.link_mbit}};
  if (workload.pool.priority) report["priority"] = true;
  report["metas"] = workload.pool.metas;
  report["clients"] = workload.clients;
  report.update(findings.Summary());
  const bool saved_already = !arguments.records.empty() && arguments.record_to.empty();
  if (!saved_already) findings.KeepRecord(arguments.record_to, report);
  if (!workload.faults.empty()) AddSurvivorFields(findings, report);
  if (scenario != nullptr && scenario->add_fields != nullptr) scenario->add_fields(findings, report);
  if (!arguments.records.empty() && !report.contains("passed")) AddVerdict(findings, report);
  if (scenario == nullptr) report["passed"] = findings.judgement().violations.empty();
  return report;
}

Report ReplayAndConclude(Workload workload, const Scenario* scenario, const Options& options,
                         Arguments arguments) {
  const bool with_floor = scenario == &kFleet && options.against == std::vector<std::string>{"floor"} &&
                          arguments.running.address.empty();
  if (!options.against.empty() && !with_floor)
    fmt::print(stderr, "rangewell-bench: this run cannot be --against those; going on without\n");
  const std::optional for_floor = with_floor ? std::optional(workload) : std::nullopt;
  const Share share = arguments.running.share = ParseShare(arguments.share);
  if (options.bf16() && (share.count > 1 || arguments.replay.phases))
    throw std::invalid_argument("--contents works with neither --share nor --phases");
  if (share.count > 1 && (!arguments.running.start_at || arguments.record_to.empty())) {
    throw std::invalid_argument("a share needs --start-at, and --record for `merge` to read");
  }
  if (!arguments.running.address.empty()) arguments.replay.running = arguments.running;
  if (scenario != nullptr && scenario->aim != nullptr) arguments.replay.aim = scenario->aim;
  Report idle = Report::object();
  if (scenario != nullptr && scenario->measure_idle != nullptr && !arguments.tuning.no_idle &&
      !arguments.replay.running)
    idle = scenario->measure_idle(options, workload);
  if (arguments.tuning.no_faults) workload.faults.clear(), workload.confinement.reset();
  if (scenario != nullptr && scenario->cores > 0)
    idle["cores"] = KeepToCores(options.Scaled(scenario->cores));
  Record record = Replay(std::move(workload), arguments.replay);
  for (const Report& warning : record.usage["warnings"]) idle["warnings"].push_back(warning);
  record.usage.update(idle);
  if (share.count == 1) {
    Report report = Conclude(std::move(record), scenario, arguments);
    if (for_floor) CompareWithFleetFloor(*for_floor, report);
    return report;
  }
  WriteRecord(arguments.record_to, record, share);
  return {{"share", arguments.share}, {"record", arguments.record_to}};
}

// Whoever runs a pool also inflicts its faults, and lists them in a file as a workload does.
void AddFaultsFrom(const fs::path& file, Workload& workload) {
  Workload listed{.pool = workload.pool};
  LineReader reader(listed);
  const auto read = [&](const nlohmann::json& line) { reader.ReadBody(line); };
  ForEachLine(file, read, read);
  std::ranges::copy(listed.faults, std::back_inserter(workload.faults));
  std::ranges::stable_sort(workload.faults, {}, &Fault::t);
}

Report CheckRecords(const Arguments& arguments) {
  Record record = ReadRecord(arguments.records, arguments.some_lost);
  if (!arguments.file.empty()) AddFaultsFrom(arguments.file, record.workload);
  if (!arguments.replica_logs.empty()) AddReplicaLogs(arguments.replica_logs, record);
  const auto found =
      std::ranges::find_if(kScenarios, [&](auto* s) { return s->name == record.workload.scenario; });
  return Conclude(std::move(record), found == kScenarios.end() ? nullptr : *found, arguments);
}

void AddJudgeOptions(CLI::App& command, Arguments& arguments) {
  command.add_option("--record", arguments.record_to, "Save every operation and its outcome, as JSON Lines");
  command.add_option("--late-ms", arguments.late_ms, "How far past its deadline a call is late (default 50)");
}

void AddReplayOptions(CLI::App& command, Arguments& arguments) {
  AddJudgeOptions(command, arguments);
  command.add_option("--logs", arguments.replay.logs, "Keep the servers' logs in this folder");
  command.add_flag("--no-faults", arguments.tuning.no_faults, "Leave the faults out");
  command.add_flag("--phases", arguments.replay.phases, "Time the phases of each read, and of the run");
  command.add_flag("--loopback", arguments.replay.loopback,
                   "Give the servers no network namespaces of their own");
  CLI::Option* pool =
      command.add_option("--pool", arguments.running.address, "Load this running pool; no faults");
  command.add_option("--share", arguments.share, "I/N: be load generator I of N")->needs(pool);
  command.add_option("--start-at", arguments.running.start_at, "Unix time at which all generators start")
      ->needs(pool);
  command
      .add_option("--set-up-seconds", arguments.running.set_up_seconds,
                  "Fill the pool over this long, ending 5 s before --start-at (default 30)")
      ->needs(pool);
}

void AddPoolOptions(CLI::App& command, Tuning& tuning) {
  command.add_option("--hosts", tuning.hosts, "Nodes, each on a host with clients")
      ->check(CLI::Range(3, 4096));
  command.add_option("--metas", tuning.metas, "Meta servers, which --scale shrinks otherwise")
      ->check(CLI::Range(2, 64));
  command.add_option("--meta-threads", tuning.meta_threads, "Threads of each meta server (default 1)")
      ->check(CLI::Range(1, 32));
  command.add_option("--link-mbit", tuning.link_mbit, "The cap on each host's link; 0 for none");
  command.add_option("--node-bytes", tuning.node_bytes, "Each node's memory")
      ->transform(CLI::AsSizeValue(true));
  command.add_flag("--no-shedding", tuning.no_shedding, "Have the pool keep all replicas until it evicts");
}

void AddChatCommand(const AddCommand& add, Arguments& arguments) {
  CLI::App* command = add("chat", "Chat traffic that matches, reads and saves prefixes, with kills",
                          [&](const Options& options) {
                            return Chat(options, arguments.tuning, arguments.chat, arguments.tolerances());
                          });
  ChatOptions& chat = arguments.chat;
  command
      ->add_option("--trace", chat.trace, "JSON Lines, each with a request's \"timestamp\" and \"hash_ids\"")
      ->required();
  command->add_flag("--routed", chat.routed, "Send each request to the host that holds most of it");
  command->add_option("--memory-share", chat.memory_share, "Memory over distinct bytes (default 0.08)")
      ->check(CLI::Range(0.001, 10.0));
  command->add_option("--link-share", chat.link_share, "Sets the pace: how full the links are (default 0.4)")
      ->check(CLI::Range(0.001, 1.0));
  CLI::Option* disk =
      command
          ->add_option("--disk", chat.disk, "Give each node a disk this many times its memory, under $TMPDIR")
          ->check(CLI::Range(0.1, 1000.0));
  command
      ->add_flag_callback(
          "--no-budgets", [&chat] { chat.budgets.clear(); },
          "Leave out the two further runs with budgets for wear")
      ->needs(disk);
  command->add_flag("--no-faults", arguments.tuning.no_faults, "Leave the kills out");
  command->add_option("--record", chat.record_to, "Save every operation and its outcome, as JSON Lines");
  command->add_option("--late-ms", arguments.late_ms,
                      "How far past its deadline a call is late (default 50)");
  AddPoolOptions(*command, arguments.tuning);
}

void AddTuningOptions(CLI::App& command, const Scenario& scenario, Tuning& tuning) {
  AddPoolOptions(command, tuning);
  if (&scenario == &kChaos) {
    command.add_flag("--disks", tuning.disks,
                     "Give each node a small disk, under $TMPDIR, which it restarts from");
    return;
  }
  command.add_option("--rate", tuning.rate, "Reads a second in all; puts keep their proportion")
      ->check(CLI::PositiveNumber);
  if (&scenario == &kCrowd) {
    command.add_option("--readers", tuning.readers,
                       "The size of the crowd; sets --hosts too, unless that is more");
    command.add_option("--rounds", tuning.rounds, "Crowds, which share --seconds (default 5)")
        ->check(CLI::Range(1, 1000));
    command.add_option("--read-bytes", tuning.read_bytes, "What each reader takes (default 4MB)")
        ->transform(CLI::AsSizeValue(true))
        ->check(CLI::Range(uint64_t{1'000'000}, uint64_t{10'000'000'000}));
    return;
  }
  command.add_option("--warm-up", tuning.warm_up, "Seconds before measuring (default 5)");
  if (&scenario == &kKestrel || &scenario == &kZones || &scenario == &kLimp) {
    command.add_option("--clients-per-host", tuning.clients_per_host, "They share its load (default 1)")
        ->check(CLI::Range(1, 64));
  }
  if (&scenario == &kKestrel || &scenario == &kFleet) {
    command.add_option("--zipf", tuning.zipf, "The exponent of the keys' popularity (default 0.9)")
        ->check(CLI::Range(0.0, 4.0));
    command
        .add_option("--smallest-object", tuning.smallest_object,
                    "The largest is ten times this, and as many are stored as fill the pool (default 40KB)")
        ->transform(CLI::AsSizeValue(true))
        ->check(CLI::Range(uint64_t{1'000}, uint64_t{100'000'000}));
  }
  if (&scenario == &kZones)
    command.add_flag("--no-idle", tuning.no_idle, "Leave out the idle reads and puts");
  if (&scenario == &kUpgrade)
    command.add_flag("--no-idle", tuning.no_idle, "Leave out the restarts of one large node");
  if (&scenario == &kMany) {
    command.add_option("--objects", tuning.objects, "Put first (default 5,000,000). More are also smaller")
        ->check(CLI::Range(100, 1'000'000'000));
    command.add_flag("--empty", tuning.empty_objects, "Objects have no bytes, so only metadata takes memory")
        ->needs("--node-bytes");
  }
  if (&scenario == &kFleet) command.add_flag("--no-puts", tuning.no_puts, "Put nothing after the set-up");
  if (&scenario == &kMixed)
    command.add_flag("--chains", tuning.chains, "Each large read is of 100 objects, in one call");
  if (&scenario == &kKestrel) {
    command.add_flag("--all-prefixes", tuning.vary_prefix, "Read from 1% to 100%, 30% on average");
    command.add_flag("--priority", tuning.priority, "Links serve unmarked packets before background ones");
  }
}

}  // namespace

void AddReplayCommands(const AddCommand& add) {
  static Arguments arguments;
  CLI::App* command = add("run", "Replay a workload file", [](const Options& options) {
    if (options.scale != 1 || options.seconds)
      throw std::invalid_argument("a file is replayed as it is: no --scale or --seconds");
    return ReplayAndConclude(ReadWorkload(arguments.file), nullptr, options, arguments);
  });
  command->add_option("file", arguments.file, "JSON Lines: see docs/benchmarks.md")->required();
  AddReplayOptions(*command, arguments);

  for (const Scenario* scenario : kScenarios) {
    command = add(scenario->name, scenario->summary, [scenario](const Options& options) {
      Workload workload = scenario->plan(options, arguments.tuning);
      workload.name = workload.scenario = scenario->name;
      workload.Sort();
      return ReplayAndConclude(std::move(workload), scenario, options, arguments);
    });
    AddTuningOptions(*command, *scenario, arguments.tuning);
    AddReplayOptions(*command, arguments);
  }

  command =
      add("churn", "A trace of chat requests on a pool a quarter its size, against an ideal LRU",
          [](const Options& options) { return Churn(options, arguments.file, arguments.tuning.hosts); });
  CLI::App* requests = command->add_option_group("Requests")->require_option(1);
  requests->add_option("--trace", arguments.file,
                       "JSON Lines, each with the \"hash_ids\" of a request's blocks");
  requests->add_flag("--zipf")->description("Whole prompts from a fixed set, drawn by Zipf's law");
  command->add_option("--hosts", arguments.tuning.hosts, "Nodes to divide the memory among (default 4)")
      ->check(CLI::Range(2, 4096));

  AddChatCommand(add, arguments);

  command = add("check", "Hold a saved record, or all the shares of one, against the promises",
                [](const Options&) { return CheckRecords(arguments); });
  command->alias("merge");
  command->add_option("records", arguments.records, "Files made by --record")->required();
  command->add_option("--faults", arguments.file,
                      "Faults inflicted on a running pool, as lines of a workload");
  command->add_option("--replica-logs", arguments.replica_logs,
                      "The --replica-log of each node of a running pool, in order. Without them, any "
                      "eviction excuses any miss");
  command->add_flag("--some-lost", arguments.some_lost,
                    "Do without the shares that were lost with their machines");
  command->add_option("--skew-ms", arguments.skew_ms, "How far a load generator's clock may be off");
  AddJudgeOptions(*command, arguments);
}

}  // namespace rangewell::bench
