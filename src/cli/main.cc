// The command line of the rangewell program.

#include <fmt/format.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <functional>
#include <map>

#include "cli/commands.h"
#include "cli/remark.h"
#include "cli/settings/kinds.h"
#include "cli/settings/settings.h"
#include "ledger/guard/guard.h"
#include "monitor/log_writer.h"

namespace rangewell::cli {
namespace {

enum ExitCode { kDone = 0, kMiss = 1, kBadInput = 2, kFailure = 3 };

// Output is buffered, so a full disk may show only now.
Status FlushOutput() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  return {Code::kUnavailable, "cannot write to standard output: " + std::generic_category().message(errno)};
}

constexpr char kShareMemoryHelp[] =
    "Share memory with this host's clients even in a pool with a secret. Only if you trust them";

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(0, 1);
    app_.set_version_flag("--version", "rangewell " RANGEWELL_VERSION);
    app_.footer("Exit codes: 0 done, 1 miss, 2 bad input, 3 any other failure.");
    AddLocalPoolCommands();
    AddClientCommands();
    AddServerCommands();
    AddLedgerCommands();
    AddAccessCommands();
    // Not by CLI11's envname, which for each command that was not chosen would overwrite the chosen one's
    // flag.
    pool_.address = FromEnvironment("RANGEWELL_POOL");
    config_file_ = FromEnvironment("RANGEWELL_CONFIG");
  }

  int Run(int argc, char** argv) {
    try {
      app_.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) != 0 ? kBadInput : FlushOutput().ok() ? kDone : kFailure;
    }
    if (app_.get_subcommands().empty()) {
      Remark("{}", app_.help());
      return kBadInput;
    }
    CLI::App* command = app_.get_subcommands().front();
    // The parser takes [a,b] for a list, which would give a tenant named [*] a token for every namespace.
    const auto in_brackets = [](std::string_view word) {
      return word.starts_with('[') && word.ends_with(']');
    };
    if (command->get_name() == "token" && std::any_of(argv + 1, argv + argc, in_brackets)) {
      Remark("rangewell: a token cannot be made for a namespace in square brackets\n");
      return kBadInput;
    }
    if (const std::string& name = command->get_name();
        name == "node" || name == "meta" || name == "custodian")
      monitor::DecoupleStandardError();
    Status status = configurable_.contains(command) ? Configure(*command) : Status();
    if (status.ok()) status = actions_.at(command)();
    if (status.ok()) status = FlushOutput();
    if (status.ok()) return kDone;
    Remark("rangewell: {}\n", status.ToString());
    return status.code() == Code::kMiss ? kMiss : status.code() == Code::kInvalid ? kBadInput : kFailure;
  }

 private:
  struct Need {
    const CLI::Option* option = nullptr;
    const CLI::Option* by = nullptr;  // Or else by the command itself.
  };

  CLI::App* Add(const std::string& group, const std::string& name, const std::string& description,
                std::function<Status()> action) {
    CLI::App* command = app_.add_subcommand(name, description)->group(group);
    command->option_defaults()->always_capture_default();
    actions_[command] = std::move(action);
    return command;
  }

  // Call it once the command has all its options. The parser sees only flags, so Configure checks their
  // needs.
  void MakeConfigurable(CLI::App* command) {
    std::vector<Need>& needs = configurable_[command];
    for (CLI::Option* option : command->get_options()) {
      if (option->get_required())
        needs.push_back({option->required(false)->description(option->get_description() + " (required)")});
      for (CLI::Option* needed : option->get_needs()) {
        option->remove_needs(needed);
        needs.push_back({needed, option});
      }
    }
    command
        ->add_option("--config", config_file_,
                     "A file of lines such as `listen = 10.0.0.1:7400` (default: RANGEWELL_CONFIG)")
        ->transform(kText);
    command->footer(
        command->get_footer() +
        "Any option may instead be in the environment (--tls-ca is RANGEWELL_TLS_CA), or else in the "
        "--config file.");
  }

  // Gives the options that the command line left out their values from the environment and the file.
  Status Configure(CLI::App& command) {
    std::vector<std::string> names;
    for (const CLI::Option* option : command.get_options()) names.push_back(option->get_single_name());
    std::erase_if(names, [](const std::string& name) { return name == "help" || name == "config"; });
    const auto settings = GatherSettings(names, config_file_);
    if (!settings.ok()) return settings.status();
    for (const auto& [name, setting] : *settings) {
      CLI::Option* option = command.get_option("--" + name);
      try {
        if (option->empty()) option->add_result(setting.value)->run_callback();
      } catch (const CLI::Error& error) {
        if (Unwrapped(setting.value).empty())
          return {Code::kInvalid, setting.origin + ": " + name + " has no value"};
        return {Code::kInvalid, setting.origin + ": " + error.what()};
      }
    }
    // Only a warning: an orchestrator may add variables of its own with our prefix.
    names.insert(names.end(), {"config", "secret", "secret-file", "pool", "pool-id", "shared-memory", "token",
                               "token-file"});
    if (const auto unknown = VariablesOtherThan(names); !unknown.empty()) {
      spdlog::warn("`rangewell {}` has no setting for {}", command.get_name(), fmt::join(unknown, ", "));
    }
    for (const auto& [option, by] : configurable_.at(&command)) {
      if (!option->empty()) continue;
      if (by == nullptr) return {Code::kInvalid, option->get_name() + " is required; see --help"};
      if (!by->empty()) return {Code::kInvalid, by->get_name() + " requires " + option->get_name()};
    }
    return {};
  }

  void AddLocalPoolCommands() {
    const std::string group = "A pool on this machine";
    const std::string dir_help = "The pool's folder, with cluster.json and the logs";

    CLI::App* up = Add(group, "up", "Start a pool", [this] { return Up(up_); });
    up->add_option("--nodes", up_.nodes, "How many nodes hold the objects")->transform(kCount);
    up->add_option("--metas", up_.metas, "How many meta servers share the keys")->transform(kCount);
    AddMemory(up, up_.memory, up_.overcommit)->default_str("256MiB");
    up->add_option("--disk-size", up_.disk_size, "Give each node a disk of this size, in the pool's folder")
        ->transform(Kind(ParseSize, storage::kMinDriveBytes, INT64_MAX))
        ->type_name("SIZE")
        ->default_str("");
    up->add_option("--replicas", up_.replicas, "Copies of each object, unless a put says")->transform(kCount);
    AddShedding(up, up_.shedding);
    up->add_option("--ledger", up_.ledger, "A SQLite file, or three etcd members")
        ->transform(kText)
        ->check(CLI::IsMember({"sqlite", "etcd"}));
    up->add_option("--dir", up_.dir, dir_help + ". Without it, other commands find the pool by themselves")
        ->transform(kText);
    up->add_flag("--detach", up_.detach, "Return once the pool serves, and leave it running");
    up->add_flag("--secure", up_.secure, "Give the pool a secret, and write a token for it to DIR/token");
    up->add_flag("--insecure", up_.insecure, "Let every user of this host read and change the objects")
        ->excludes("--secure");
    up->add_flag("--share-memory", up_.share_memory, kShareMemoryHelp);
    up->add_flag("--tls", up_.tls, "Encrypt every connection, with test certificates written to DIR");

    CLI::App* down = Add(group, "down", "Stop a pool that `up` started", [this] { return Down(up_.dir); });
    down->add_option("--dir", up_.dir, dir_help)->transform(kText);
  }

  void AddClientCommands() {
    const auto add = [this](const std::string& name, const std::string& description, auto action) {
      CLI::App* command = Add("Using a pool", name, description, action);
      command->add_option("--pool", pool_.address,
                          "Meta servers, [ID@]HOST:PORT,... (default: RANGEWELL_POOL, or what `up` started)");
      command->add_option("--namespace", pool_.name_space,
                          "The same key in two namespaces names two objects");
      command->add_option("--timeout", pool_.timeout, "Seconds to wait at most")->transform(kSeconds);
      command->add_option(
          "--token-file", pool_.token_file,
          "The token (default: RANGEWELL_TOKEN_FILE, or the token itself in RANGEWELL_TOKEN)");
      command->add_option("--tls-ca", pool_.tls_authority,
                          "Use TLS, trusting this certificate (default: RANGEWELL_TLS_CA)");
      return command;
    };
    const std::string progress_help = "Show progress even if standard error is no terminal";

    CLI::App* put =
        add("put", "Store a file. If the key exists, nothing changes", [this] { return Put(pool_, put_); });
    put->add_option("KEY", put_.key)->required();
    put->add_option("FILE", put_.file, "- is standard input")->required();
    put->add_option("--replicas", put_.replicas, "Copies to keep")
        ->transform(kCount)
        ->default_str("the pool's");
    put->add_option_function<double>(
           "--ttl", [this](double seconds) { put_.ttl = FromSeconds(seconds); },
           "Seconds after which the object is a miss")
        ->transform(Kind(ParseSeconds, 0.001, Seconds(kMaxTtl)))
        ->type_name("SECONDS")
        ->default_str("never");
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

    CLI::App* ls =
        add("ls", "List a namespace's keys, in no order", [this] { return List(pool_, key_, json_); });
    ls->add_option("PREFIX", key_, "Only the keys that begin with this");
    ls->add_flag("--json", json_, "Print JSON, with each object's size and the seconds until it expires");

    CLI::App* clear = add("clear", "Remove every object of a namespace, or those with a prefix",
                          [this] { return Clear(pool_, clear_); });
    for (const char* replaced : {"--namespace", "--timeout"})
      clear->remove_option(clear->get_option(replaced));
    clear->add_option("NAMESPACE", pool_.name_space)->required()->default_str("");
    clear
        ->add_option_function<std::string>(
            "--prefix", [this](const std::string& prefix) { clear_.prefix = prefix; },
            "Only the objects whose keys begin with this")
        ->type_name("PREFIX");
    clear->add_flag("--yes", clear_.yes, "Do not ask for confirmation");
    clear->add_option("--timeout", clear_.timeout, "Seconds to wait at most")->transform(kSeconds);

    CLI::App* explain = add("explain", "Show where an object is and in which tier, or why it is gone",
                            [this] { return Explain(pool_, key_, json_); });
    explain->add_option("KEY", key_)->required();
    explain->add_flag("--json", json_, "Print JSON");

    CLI::App* pin = add("pin", "Keep objects in memory for a time", [this] { return Pin(pool_, keep_); });
    pin->add_option("--for", keep_.seconds, "It shortens no pin, but 0 ends one")
        ->required()
        ->transform(Kind(ParseSeconds, 0, Seconds(kMaxPin)))
        ->type_name("SECONDS")
        ->default_str("");
    CLI::App* prefetch =
        add("prefetch", "Bring objects from disks into memory", [this] { return Prefetch(pool_, keep_); });
    for (CLI::App* command : {pin, prefetch})
      command->add_option("KEY", keep_.keys)->required()->default_str("");

    CLI::App* status = add("status", "Show the servers, tiers and namespaces",
                           [this] { return ShowStatus(pool_, json_, watch_); });
    status->add_flag("--json", json_, "Print JSON");
    status->add_flag("--watch", watch_, "Show it afresh every second, until Ctrl-C");

    CLI::App* plan = add("plan", "Show what the hit rate would be with less memory and disk, or more",
                         [this] { return ShowPlan(pool_, planned_, json_); });
    plan->remove_option(plan->get_option("--namespace"));
    plan->add_option("--namespace", planned_, "Count only this one's reads and puts");
    plan->add_flag("--json", json_, "Print JSON");

    CLI::App* quota = add("quota", "Show or set the memory that a namespace may take",
                          [this] { return Quota(pool_, quota_, json_); });
    quota->remove_option(quota->get_option("--namespace"));
    quota->add_option("NAMESPACE", quota_.name_space)->required();
    quota->add_option_function<std::string>(
        "SIZE", [this](const std::string& size) { quota_.size = size; },
        "For all its replicas in the pool, or none. Past it, its least recently used objects are evicted");
    quota->add_flag("--json", json_, "Print JSON");

    CLI::App* drain = add("drain", "Move a node's replicas away, so that it can be stopped",
                          [this] { return Drain(pool_, drain_); });
    drain->add_option("NODE", drain_.node, "Its address, as `status` shows it")->required();
    drain->add_flag("--cancel", drain_.cancel, "Put a draining or drained node back in service");
    drain->remove_option(drain->get_option("--timeout"));
    drain->add_option("--timeout", drain_.timeout, "Seconds to wait at most. The drain goes on regardless")
        ->transform(kSeconds);

    CLI::App* resize =
        add("resize", "Give a running node more or less memory", [this] { return Resize(pool_, resize_); });
    resize->add_option("NODE", resize_.node, "Its address, as `status` shows it")->required();
    resize->add_option("SIZE", resize_.memory, "As for its --memory, which decides again at its next start")
        ->required()
        ->transform(Kind(ParseSize, kMiB, UINT64_MAX))
        ->default_str("");
    for (const char* replaced : {"--namespace", "--timeout"})
      resize->remove_option(resize->get_option(replaced));
    resize->add_option("--timeout", resize_.timeout, "Seconds to wait at most")->transform(kSeconds);

    CLI::App* forget = add("forget", "Declare silent processes dead, so that no change waits for them",
                           [this] { return Forget(pool_, forget_); });
    forget
        ->add_option("ADDRESS", forget_.addresses,
                     "As `status` shows them, or `absent` for every node that is away")
        ->required()
        ->default_str("");
    forget->add_flag("--yes", forget_.yes, "Do not ask for confirmation");
  }

  void AddServerCommands() {
    const std::string group = "The processes of a deployment";

    CLI::App* node =
        Add(group, "node", "Lend this machine's memory to a pool", [this] { return RunNode(node_); });
    AddAddresses(node, node_.config.listen, node_.config.advertise, node_.server);
    AddPool(node, node_.pool, "Any one is enough")->required();
    AddPoolId(node, node_.config.pool_id, "required, unless --pool or the secret has it");
    AddMemory(node, node_.config.memory, node_.overcommit)->required()->default_str("");
    AddDisks(node);
    node->add_option("--threads", node_.threads, "Threads that move bytes")
        ->transform(Kind(ParseCount, 1, 256))
        ->default_str("to suit the cores and memory");
    node->add_flag("--sockets-only", node_.config.sockets_only,
                   "Share no memory with the clients on this host")
        ->transform(kSwitch);
    node->add_flag("--share-memory", node_.config.share_memory, kShareMemoryHelp)->transform(kSwitch);
    node->add_option("--domain", node_.config.domain,
                     "Failure domain: no two replicas share one (default: the running kernel)")
        ->transform(Kind(ParseDomain));
    node->add_option("--replica-log", node_.replica_log,
                     "Append a line to this file for each replica that is stored, evicted or dropped")
        ->transform(kText);
    node->add_option("--custodian", node_.custodian,
                     "Leave the objects with this `rangewell custodian` on SIGTERM, for the next start")
        ->transform(kText);

    CLI::App* custodian = Add(group, "custodian", "Hold a node's memory while the node restarts", [this] {
      return check_ ? launch::FindCustodian(custodian_.name) : RunCustodian(custodian_);
    });
    custodian->add_option("NAME", custodian_.name, "What the node's --custodian says")
        ->transform(kText)
        ->required();
    custodian
        ->add_option("--keep-for", custodian_.keep_for,
                     "Seconds after which memory that nobody has come for is freed")
        ->transform(kSeconds);
    custodian->add_flag("--many-nodes", custodian_.many_nodes,
                        "Several nodes use it, so one that starts does not free what another has left");
    custodian->add_flag("--check", check_, "Start none, but exit with 0 if this user runs one of that name");
    custodian->footer(
        "Run it as the node's user, in the node's network namespace. Stopping it frees what it holds.\n");

    CLI::App* meta = Add(group, "meta", "Run a meta server", [this] { return RunMeta(meta_); });
    AddAddresses(meta, meta_.config.listen, meta_.config.advertise, meta_.server);
    AddLedger(meta, meta_.ledger);
    AddPoolId(meta, meta_.config.pool_id, "required, unless the secret has it");
    AddTls(meta, "--ledger-tls", meta_.ledger_tls, " for etcd, if not the server's own");
    meta->add_option("--threads", meta_.threads, "Threads that own shards. Each takes the next port")
        ->transform(Kind(ParseCount, 1, 32));
    meta->add_option("--replicas", meta_.config.replicas, "Copies of each object, unless a put says")
        ->transform(kCount)
        ->default_str("the pool's, at first 2");
    meta->add_option("--domain", meta_.config.domain,
                     "Failure domain: its shards' standbys are in others (default: the running kernel)")
        ->transform(Kind(ParseDomain));
    AddShedding(meta, meta_.config.shedding)->default_str("the pool's, at first on");
    meta->add_option_function<double>(
            "--outage-limit", [this](double seconds) { meta_.config.outage_limit = FromSeconds(seconds); },
            "Seconds for which reads go on without the ledger, if more than 10")
        ->transform(Kind(ParseSeconds, 0, 30 * 86400))
        ->default_str("the pool's, at first 7200");

    CLI::App* guard = Add(group, "guard", "Start an etcd member once it cannot vote with an old disk",
                          [this] { return guard::RunEtcd(etcd_command_, note_, etcd_http_urls_); });
    guard->add_option("--note", note_, "A file of its own, which no backup includes: put it in /run")
        ->transform(kText)
        ->required();
    guard
        ->add_option("--http-urls", etcd_http_urls_,
                     "Every member's --listen-client-http-urls, if they do not all have the same port")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->default_str("");
    guard->add_option("COMMAND", etcd_command_, "After --, etcd and its flags")->required()->default_str("");

    for (CLI::App* command : {node, meta}) MakeConfigurable(command);
  }

  void AddLedgerCommands() {
    const std::string group = "A pool's ledger";

    CLI::App* init = Add(group, "init", "Found a pool in an empty ledger, and print its id",
                         [this] { return Init(init_); });
    CLI::App* pool_id =
        Add(group, "pool-id", "Print the id of the pool in a ledger", [this] { return ShowPoolId(init_); });
    for (CLI::App* command : {init, pool_id}) {
      AddLedger(command, init_.ledger);
      AddTls(command, "--tls", init_.tls, " for etcd");
      command->add_option("--timeout", init_.timeout, "Seconds to wait for the ledger")->transform(kSeconds);
    }
    AddPoolId(init, init_.pool_id, "default: the secret's, or a new one. With one, it is safe to run again");
    AddSecret(init, init_.secret_file)
        ->description("The pool's secrets. A new id is added to the file, so that servers need no --pool-id");
    init->add_option("--shards", init_.shards, "Parts of the key space")
        ->transform(kCount)
        ->default_str("256, or with --replace the pool's");
    init->add_flag("--replace", init_.replace,
                   "Empty the pool that is there. It keeps its id and its settings")
        ->transform(kSwitch);
    init->add_flag("--just-created", init_.just_created,
                   "No pool has ever had the id that is given, so puts need not wait for old leases")
        ->transform(kSwitch);

    CLI::App* recover =
        Add(group, "recover", "Bring back a pool that has halted, or let in what stays out of it",
            [this] { return Recover(recover_); });
    AddLedger(recover, recover_.ledger);
    AddPool(recover, recover_.pool, "The default is those that the ledger lists");
    AddPoolId(recover, recover_.pool_id, "default: that of those servers");
    recover
        ->add_flag("--keep-unproved", recover_.keep_unproved,
                   "Serve the replicas that may have missed a remove. Removed objects may return")
        ->transform(kSwitch);
    recover->add_flag("--drop-unproved", recover_.drop_unproved, "Destroy those replicas")
        ->transform(kSwitch);
    for (const auto& [flag, list, help] :
         {std::tuple("--only", &recover_.only, "Keep or drop only this node's. Those of others stay out"),
          std::tuple("--dead", &recover_.dead,
                     "A meta server that does not answer, and is sure not to be running")}) {
      recover->add_option(flag, *list, help)
          ->delimiter(',')
          ->transform(Kind(ParseAddress))
          ->type_name("HOST:PORT")
          ->default_str("");
    }
    recover
        ->add_flag("--leases-only", recover_.leases_only,
                   "Other nodes than those that answer may have served, so a roll call proves nothing")
        ->transform(kSwitch);
    recover
        ->add_option("--shards", recover_.shards,
                     "As the pool was founded with, if nobody who answers remembers it")
        ->transform(kCount)
        ->default_str("256");
    recover->add_flag("--yes", recover_.yes, "Do not ask for confirmation")->transform(kSwitch);
    recover
        ->add_option("--timeout", recover_.timeout, "Seconds to wait for the ledger, and then for the pool")
        ->transform(kSeconds);
    recover
        ->add_option("--token-file", recover_.token_file,
                     "An administrator's token, if the secret is not given")
        ->transform(kText);
    AddSecret(recover, recover_.secret_file);
    AddTls(recover, "--tls", recover_.tls);
    AddTls(recover, "--ledger-tls", recover_.ledger_tls, " for etcd, if not those");
    recover->footer(
        "Start the meta servers and the nodes first. It shows its plan, and changes nothing until you "
        "agree.\n");

    for (CLI::App* command : {init, pool_id, recover}) MakeConfigurable(command);
  }

  void AddAccessCommands() {
    const std::string group = "Access";
    const std::string output_help = "A file, which only you can read. - is standard output";

    Add(group, "secret", "Make a secret for a pool's servers", [this] {
      return MakeSecret(token_.output);
    })->add_option("-o,--output", token_.output, output_help);

    CLI::App* token = Add(group, "token", "Make a token for clients", [this] { return MakeToken(token_); });
    token->add_option("NAMESPACE", token_.name_spaces, "Those that it opens. '*' is all")
        ->required()
        ->default_str("");
    token
        ->add_option(
            "--allow", token_.right,
            "Each includes the last. watch sees only figures, and admin may also drain nodes and set quotas")
        ->transform(kText)
        ->check(CLI::IsMember({"watch", "read", "write", "admin"}));
    token->add_option("--name", token_.name, "By which it can be revoked (default: random)")
        ->transform(kText);
    AddSecret(token, token_.secret_file)->envname("RANGEWELL_SECRET_FILE");
    token->add_option("-o,--output", token_.output, output_help);

    CLI::App* certs = Add(group, "certs", "Make certificates with which to try TLS",
                          [this] { return MakeCertificates(up_.dir, hosts_, replace_); });
    certs->add_option("DIR", up_.dir, "Where to write ca.pem, cert.pem and key.pem")->required();
    certs->add_option("HOST", hosts_, "Every name or IP address by which a server is reached")
        ->transform(kText);
    certs->add_flag("--replace", replace_, "Overwrite those files if they exist");
  }

  static CLI::Option* AddSecret(CLI::App* command, std::string& file) {
    return command
        ->add_option("--secret-file", file, "The pool's secrets (default: the text of RANGEWELL_SECRET)")
        ->transform(kText);
  }

  static void AddTls(CLI::App* command, const std::string& prefix, io::TlsFiles& files,
                     const std::string& purpose = "") {
    command->add_option(prefix + "-ca", files.authority, "TLS: the authorities to trust" + purpose)
        ->transform(kText);
    command->add_option(prefix + "-cert", files.certificate, "TLS: the certificate to show" + purpose)
        ->transform(kText);
    command->add_option(prefix + "-key", files.key, "TLS: that certificate's key")->transform(kText);
  }

  static CLI::Option* AddShedding(CLI::App* command, auto& shedding) {
    return command
        ->add_option("--shedding", shedding,
                     "Whether full nodes give up the extra copies of older objects before any last copy")
        ->transform(kSwitch)
        ->type_name("on|off")
        ->default_str("on");
  }

  static CLI::Option* AddMemory(CLI::App* command, uint64_t& memory, bool& overcommit) {
    command
        ->add_flag("--overcommit", overcommit,
                   "Take memory only as objects need it, and allow more --memory than there is")
        ->transform(kSwitch);
    return command->add_option("--memory", memory, "Memory for objects on a node, such as 512MiB or 200GB")
        ->transform(kSize)
        ->type_name("SIZE");
  }

  void AddDisks(CLI::App* node) {
    const auto add_disks = [this](const std::vector<std::string>& lists) {
      for (const std::string& list : lists)
        std::ranges::move(MembersOf(list), std::back_inserter(node_.disks));
    };
    CLI::Option* disk =
        node->add_option_function<std::vector<std::string>>(
                "--disk", add_disks, "Keep what memory evicts in these folders, one on each SSD")
            ->check(kList)
            ->type_name("DIR,...")
            ->default_str("");
    CLI::Option* size = node->add_option("--disk-size", node_.disk_size, "Room to take in each, such as 2TB")
                            ->transform(Kind(ParseSize, storage::kMinDriveBytes, INT64_MAX))
                            ->type_name("SIZE")
                            ->default_str("");
    disk->needs(size);
    size->needs(disk);
    node->add_option("--disk-writes-per-day", node_.config.disks.writes_per_day,
                     "Write each at most this many times its --disk-size a day")
        ->transform(Kind(ParseNumber, 0.001, 1e6))
        ->needs(disk);
    node->add_flag("--skip-missing-disks", node_.skip_missing_disks,
                   "Start without a folder that is missing or another user's, as when its SSD is not mounted")
        ->transform(kSwitch);
  }

  static void AddAddresses(CLI::App* command, std::string& listen, std::string& advertise,
                           ServerOptions& server) {
    command->add_option("--listen", listen, "HOST:PORT")->transform(Kind(ParseListeningAddress));
    command->add_option("--advertise", advertise, "HOST:PORT by which others reach it, if not --listen")
        ->transform(OrEmpty(Kind(ParseAddress)));
    command
        ->add_option("--http", server.http,
                     "HOST:PORT for /metrics, /healthz, /readyz and a meta server's page")
        ->transform(OrEmpty(Kind(ParseListeningAddress)));
    command
        ->add_flag("--insecure", server.insecure,
                   "Without a secret, admit whoever can connect, and not only this user on loopback")
        ->transform(kSwitch);
    AddSecret(command, server.secret_file);
    AddTls(command, "--tls", server.tls);
  }

  static void AddLedger(CLI::App* command, std::string& ledger) {
    command->add_option("--ledger", ledger, "sqlite:PATH or etcd:HOST:PORT,...")
        ->transform(kText)
        ->required();
  }

  static CLI::Option* AddPool(CLI::App* command, PoolAddress& pool, const std::string& help) {
    const auto add = [&pool](const std::vector<std::string>& lists) {
      for (const std::string& list : lists) {
        const PoolAddress more = *ParsePoolAddress(list);
        if (more.pool_id != 0 && pool.pool_id != 0 && more.pool_id != pool.pool_id)
          throw CLI::ValidationError("--pool", "it names two pools");
        pool.pool_id |= more.pool_id;
        pool.servers.insert(pool.servers.end(), more.servers.begin(), more.servers.end());
      }
    };
    return command
        ->add_option_function<std::vector<std::string>>("--pool", add,
                                                        "Meta servers, [ID@]HOST:PORT,... " + help)
        ->transform(Kind(ParsePoolAddress))
        ->default_str("");
  }

  static void AddPoolId(CLI::App* command, uint64_t& id, const std::string& help) {
    command
        ->add_option_function<std::string>(
            "--pool-id", [&id](const std::string& text) { id = *ParsePoolId(text); },
            "The pool's id (" + help + ")")
        ->check(kPoolId)
        ->type_name("ID");
  }

  CLI::App app_{"A shared memory pool with verified ranged reads, for LLM serving.", "rangewell"};
  std::map<const CLI::App*, std::function<Status()>> actions_;
  std::map<const CLI::App*, std::vector<Need>> configurable_;
  std::string config_file_;

  UpOptions up_;
  NodeOptions node_;
  launch::CustodianOptions custodian_;
  MetaOptions meta_;
  InitOptions init_;
  RecoverCommand recover_;
  std::vector<std::string> etcd_command_;
  std::string note_;
  std::vector<std::string> etcd_http_urls_;
  PoolOptions pool_;
  PutCommand put_;
  ReadCommand read_;
  ClearCommand clear_;
  KeepCommand keep_;
  ResizeCommand resize_;
  TokenCommand token_;
  std::vector<std::string> hosts_ = {"127.0.0.1", "localhost"};
  std::string key_;
  bool json_ = false;
  std::optional<std::string> planned_;
  bool watch_ = false;
  bool replace_ = false;
  bool check_ = false;
  QuotaCommand quota_;
  DrainCommand drain_;
  ForgetCommand forget_;
};

}  // namespace
}  // namespace rangewell::cli

int main(int argc, char** argv) {
  // Standard output is for results, which may be an object's bytes.
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_color_sink_mt>()));
  spdlog::cfg::load_env_levels();
  // Under `ulimit -f` a log or a slab of shared memory can be too long. Both failures are handled.
  std::signal(SIGXFSZ, SIG_IGN);
  // A container's first process gets only the signals that it handles or waits for.
  if (getpid() == 1) {
    for (const int number : {SIGTERM, SIGINT}) std::signal(number, [](int which) { _exit(128 + which); });
  }
  try {
    return rangewell::cli::CommandLine().Run(argc, argv);
  } catch (const std::exception& error) {  // From the file system, or for lack of memory.
    rangewell::cli::Remark("rangewell: {}\n", error.what());
    return rangewell::cli::kFailure;
  }
}
