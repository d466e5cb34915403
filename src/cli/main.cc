// The command line of the rangewell program.

#include <fmt/core.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <map>

#include "cli/commands.h"
#include "cli/units.h"

namespace rangewell::cli {
namespace {

enum ExitCode { kDone = 0, kMiss = 1, kBadInput = 2, kFailure = 3 };

const CLI::Validator kSize(
    [](std::string& text) {
      const Result<uint64_t> size = ParseSize(text);
      if (size.ok()) text = std::to_string(*size);
      return size.status().message();
    },
    "");
const CLI::Validator kCount = CLI::Range(1, 1 << 16).description("");
const CLI::Validator kSeconds = CLI::Range(0.001, 86400.0).description("");

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(0, 1);
    app_.set_version_flag("--version", "rangewell " RANGEWELL_VERSION);
    app_.footer("Exit codes: 0 done, 1 miss, 2 bad input, 3 any other failure.");
    AddLocalPoolCommands();
    AddClientCommands();
    AddServerCommands();
  }

  int Run(int argc, char** argv) {
    try {
      app_.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? kDone : kBadInput;
    }
    if (app_.get_subcommands().empty()) {
      fmt::print(stderr, "{}", app_.help());
      return kBadInput;
    }
    const Status status = actions_.at(app_.get_subcommands().front())();
    if (status.ok()) return kDone;
    fmt::print(stderr, "rangewell: {}\n", status.ToString());
    return status.code() == Code::kMiss ? kMiss : status.code() == Code::kInvalid ? kBadInput : kFailure;
  }

 private:
  CLI::App* Add(const std::string& group, const std::string& name, const std::string& description,
                std::function<Status()> action) {
    CLI::App* command = app_.add_subcommand(name, description)->group(group);
    command->option_defaults()->always_capture_default();
    actions_[command] = std::move(action);
    return command;
  }

  void AddLocalPoolCommands() {
    const std::string group = "A pool on this machine";
    const std::string dir_help = "The pool's folder, with cluster.json and the logs";

    CLI::App* up = Add(group, "up", "Start a pool", [this] { return Up(up_); });
    up->add_option("--nodes", up_.nodes, "How many nodes hold the objects")->check(kCount);
    up->add_option("--metas", up_.metas, "How many meta servers share the keys")->check(kCount);
    AddMemory(up, up_.memory)->default_str("256MiB");
    up->add_option("--replicas", up_.replicas, "Copies of each object, unless a put says")->check(kCount);
    up->add_option("--ledger", up_.ledger, "A SQLite file, or three etcd members")
        ->check(CLI::IsMember({"sqlite", "etcd"}));
    up->add_option("--dir", up_.dir, dir_help + ". Without it, other commands find the pool by themselves");
    up->add_flag("--detach", up_.detach, "Return once the pool serves, and leave it running");

    CLI::App* down = Add(group, "down", "Stop a pool that `up` started", [this] { return Down(up_.dir); });
    down->add_option("--dir", up_.dir, dir_help);
  }

  void AddClientCommands() {
    const auto add = [this](const std::string& name, const std::string& description, auto action) {
      CLI::App* command = Add("Using a pool", name, description, action);
      command->add_option("--pool", pool_.address, "Meta servers, HOST:PORT,... (default: what `up` started)")
          ->envname("RANGEWELL_POOL");
      command->add_option("--namespace", pool_.name_space,
                          "The same key in two namespaces names two objects");
      command->add_option("--timeout", pool_.timeout, "Seconds to wait at most")->check(kSeconds);
      return command;
    };
    const std::string progress_help = "Show progress even if standard error is no terminal";

    CLI::App* put =
        add("put", "Store a file. If the key exists, nothing changes", [this] { return Put(pool_, put_); });
    put->add_option("KEY", put_.key)->required();
    put->add_option("FILE", put_.file, "- is standard input")->required();
    put->add_option("--replicas", put_.replicas, "Copies to keep")->check(kCount)->default_str("the pool's");
    put->add_flag("--progress", put_.progress, progress_help);

    CLI::App* read = add("read", "Fetch byte ranges of an object", [this] { return Read(pool_, read_); });
    read->add_option("KEY", read_.key)->required();
    read->add_option("RANGE", read_.ranges, "OFFSET:LENGTH or OFFSET:LENGTH:STRIDE:COUNT. None means all")
        ->default_str("");
    read->add_option("-o,--output", read_.output,
                     "Where to write, once all is verified. - is standard output");
    read->add_flag("--progress", read_.progress, progress_help);
    read->footer("For example, the first 300 kB of each of 80 layers: rangewell read KEY 0:300kB:1MB:80");

    CLI::App* stat = add("stat", "Show an object's size, version and holders",
                         [this] { return Stat(pool_, key_, json_); });
    stat->add_option("KEY", key_)->required();
    stat->add_flag("--json", json_, "Print JSON");

    add("rm", "Remove an object", [this] { return Remove(pool_, key_); })
        ->add_option("KEY", key_)
        ->required();

    add("status", "Show the meta servers and nodes", [this] {
      return ShowStatus(pool_, json_);
    })->add_flag("--json", json_, "Print JSON");
  }

  void AddServerCommands() {
    const std::string group = "The processes of a deployment";

    CLI::App* node =
        Add(group, "node", "Lend this machine's memory to a pool", [this] { return RunNode(node_); });
    AddAddresses(node, node_.config.listen, node_.config.advertise, node_.server);
    node->add_option("--pool", node_.config.metas, "Meta servers, HOST:PORT,... Any one is enough")
        ->delimiter(',')
        ->envname("RANGEWELL_POOL")
        ->required()
        ->default_str("");
    AddMemory(node, node_.config.memory)->required()->default_str("");
    node->add_option("--threads", node_.threads, "Threads that move bytes")
        ->check(CLI::Range(1, 256))
        ->default_str("to suit the cores and memory");
    node->add_option("--domain", node_.config.domain,
                     "Failure domain: no two replicas share one (default: the host)");

    CLI::App* meta = Add(group, "meta", "Run a meta server", [this] { return RunMeta(meta_); });
    AddAddresses(meta, meta_.config.listen, meta_.config.advertise, meta_.server);
    AddLedger(meta, meta_.ledger, meta_.config.shards);
    meta->add_option("--replicas", meta_.config.replicas, "Copies of each object, unless a put says")
        ->check(kCount);

    CLI::App* init = Add(group, "init", "Found a pool in an empty ledger", [this] { return Init(init_); });
    AddLedger(init, init_.ledger, init_.shards);
    init->add_flag("--replace", init_.replace,
                   "After restoring the ledger from a backup: forget every object");
    init->add_option("--timeout", init_.timeout, "Seconds to wait for the ledger")->check(kSeconds);
    init->footer(
        "Without this, the first meta server must assume that the ledger was wiped, and waits out a lease.");
  }

  static CLI::Option* AddMemory(CLI::App* command, uint64_t& memory) {
    return command->add_option("--memory", memory, "Memory for objects on a node, such as 512MiB or 200GB")
        ->transform(kSize)
        ->type_name("SIZE");
  }

  static void AddAddresses(CLI::App* command, std::string& listen, std::string& advertise,
                           ServerOptions& server) {
    command->add_option("--listen", listen, "HOST:PORT");
    command->add_option("--advertise", advertise, "HOST:PORT by which others reach it, if not --listen");
    command->add_option("--http", server.http, "HOST:PORT for /metrics and /healthz");
    command->add_flag("--insecure", server.insecure, "Listen beyond loopback, open to whoever can connect");
  }

  static void AddLedger(CLI::App* command, std::string& ledger, uint32_t& shards) {
    command->add_option("--ledger", ledger, "sqlite:PATH or etcd:HOST:PORT,...")->required();
    command->add_option("--shards", shards, "Parts of the key space, fixed when the pool is founded")
        ->check(kCount);
  }

  CLI::App app_{"A shared memory pool with verified ranged reads, for LLM serving.", "rangewell"};
  std::map<const CLI::App*, std::function<Status()>> actions_;

  UpOptions up_;
  NodeOptions node_;
  MetaOptions meta_;
  InitOptions init_;
  PoolOptions pool_;
  PutCommand put_;
  ReadCommand read_;
  std::string key_;
  bool json_ = false;
};

}  // namespace
}  // namespace rangewell::cli

int main(int argc, char** argv) {
  // Standard output is for results, which may be an object's bytes.
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_color_sink_mt>()));
  spdlog::cfg::load_env_levels();
  try {
    return rangewell::cli::CommandLine().Run(argc, argv);
  } catch (const std::exception& error) {  // From the file system, or for lack of memory.
    fmt::print(stderr, "rangewell: {}\n", error.what());
    return rangewell::cli::kFailure;
  }
}
