// The addresses and command lines of a local pool.
#pragma once

#include <filesystem>
#include <string>

#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "launch/keys.h"
#include "launch/ports.h"

namespace rangewell::cli {

// Where the pool in `folder` keeps its ledger, of either kind.
std::filesystem::path LedgerFolder(const std::filesystem::path& folder);
// Where it keeps the certificates of an etcd that has its own.
std::filesystem::path LedgerTlsFolder(const std::filesystem::path& folder);
std::filesystem::path DiskFolder(const std::filesystem::path& folder, const Member& node);

inline bool IsEtcd(const Member& member) { return member.name.starts_with("etcd:"); }

// With no pids yet, and no id.
Result<Cluster> PlanPool(const UpOptions& options, const std::filesystem::path& folder,
                         const launch::PoolKeys& keys, launch::PortReservations& ports);

// Tells every meta server and node.
void SetPoolId(Cluster& cluster, uint64_t id);

struct LocalLedger {
  std::string address;  // As --ledger takes it.
  io::TlsFiles tls;
};
// As the meta servers reach it.
LocalLedger LedgerOf(const Cluster& cluster);
// The command, but for an order, with which an operator would recover the pool.
std::string RecoverCommandFor(const Cluster& cluster);

// The options from which `cluster` was planned, apart from `dir` and `detach`.
UpOptions OptionsOf(const Cluster& cluster);
// Those options as they are typed.
std::string UpFlags(const UpOptions& options);

}  // namespace rangewell::cli
