// The arguments of the commands that use a pool.
#pragma once

#include "cli/arguments/parser.h"
#include "cli/commands.h"

namespace rangewell::cli {

class ClientArguments {
 public:
  explicit ClientArguments(Parser& parser) {
    const auto add = [this, &parser](const std::string& name, const std::string& description, auto action) {
      CLI::App* command = parser.Add("Using a pool", name, description, action);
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

    // After the options, so that the help does not show it. As for RANGEWELL_CONFIG, envname would not do.
    pool_.address = FromEnvironment("RANGEWELL_POOL");
  }

 private:
  PoolOptions pool_;
  PutCommand put_;
  ReadCommand read_;
  ClearCommand clear_;
  KeepCommand keep_;
  ResizeCommand resize_;
  QuotaCommand quota_;
  DrainCommand drain_;
  ForgetCommand forget_;
  std::string key_;
  std::optional<std::string> planned_;
  bool json_ = false;
  bool watch_ = false;
};

}  // namespace rangewell::cli
