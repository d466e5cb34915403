// The arguments of the commands for a pool on this machine.
#pragma once

#include "cli/arguments/parser.h"
#include "cli/arguments/shared_options.h"

namespace rangewell::cli {

class LocalPoolArguments {
 public:
  explicit LocalPoolArguments(Parser& parser) {
    const std::string group = "A pool on this machine";
    const std::string dir_help = "The pool's folder, with cluster.json and the logs";

    CLI::App* up = parser.Add(group, "up", "Start a pool", [this] { return Up(up_); });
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

    CLI::App* down =
        parser.Add(group, "down", "Stop a pool that `up` started", [this] { return Down(up_.dir); });
    down->add_option("--dir", up_.dir, dir_help)->transform(kText);
  }

 private:
  UpOptions up_;
};

}  // namespace rangewell::cli
