// The arguments of the commands for a pool's ledger.
#pragma once

#include "cli/arguments/parser.h"
#include "cli/arguments/shared_options.h"

namespace rangewell::cli {

class LedgerArguments {
 public:
  explicit LedgerArguments(Parser& parser) {
    const std::string group = "A pool's ledger";

    CLI::App* init = parser.Add(group, "init", "Found a pool in an empty ledger, and print its id",
                                [this] { return Init(init_); });
    CLI::App* pool_id = parser.Add(group, "pool-id", "Print the id of the pool in a ledger",
                                   [this] { return ShowPoolId(init_); });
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
        parser.Add(group, "recover", "Bring back a pool that has halted, or let in what stays out of it",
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

    for (CLI::App* command : {init, pool_id, recover}) parser.MakeConfigurable(command);
  }

 private:
  InitOptions init_;
  RecoverCommand recover_;
};

}  // namespace rangewell::cli
