// The arguments of the processes of a deployment.
#pragma once

#include "cli/arguments/parser.h"
#include "cli/arguments/shared_options.h"
#include "ledger/guard/guard.h"

namespace rangewell::cli {

class ServerArguments {
 public:
  explicit ServerArguments(Parser& parser) {
    const std::string group = "The processes of a deployment";

    CLI::App* node =
        parser.Add(group, "node", "Lend this machine's memory to a pool", [this] { return RunNode(node_); });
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

    CLI::App* custodian = parser.Add(
        group, "custodian", "Hold a node's memory while the node restarts",
        [this] { return check_ ? launch::FindCustodian(custodian_.name) : RunCustodian(custodian_); });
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

    CLI::App* meta = parser.Add(group, "meta", "Run a meta server", [this] { return RunMeta(meta_); });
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

    CLI::App* guard = parser.Add(group, "guard", "Start an etcd member once it cannot vote with an old disk",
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

    for (CLI::App* command : {node, meta}) parser.MakeConfigurable(command);
  }

 private:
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

  NodeOptions node_;
  launch::CustodianOptions custodian_;
  bool check_ = false;
  MetaOptions meta_;
  std::vector<std::string> etcd_command_;
  std::string note_;
  std::vector<std::string> etcd_http_urls_;
};

}  // namespace rangewell::cli
