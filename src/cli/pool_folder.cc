#include "cli/pool_folder.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "base/time.h"
#include "cli/pool_plan.h"

namespace rangewell::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDiskFile = "rangewell.disk";

// By command line, not by recorded pid: a process may have been restarted, and its old pid reused.
std::vector<pid_t> Running(const Cluster& cluster, bool etcd) {
  std::vector<launch::Argv> command_lines;
  for (const Member& member : cluster.processes) {
    if (IsEtcd(member) != etcd) continue;
    command_lines.push_back(member.argv);
    // A guard turns into the command that it was given.
    const auto dashes = std::ranges::find(member.argv, "--");
    if (dashes != member.argv.end()) command_lines.emplace_back(dashes + 1, member.argv.end());
  }
  return launch::FindProcesses(command_lines);
}

// Where the pool was started, as its command lines spell it.
fs::path Home(const Cluster& cluster) {
  return cluster.processes.empty() ? fs::path() : fs::path(cluster.processes.front().log).parent_path();
}

bool IsAtHome(const fs::path& folder, const Cluster& cluster) {
  std::error_code missing;
  return fs::equivalent(folder, Home(cluster), missing);
}

}  // namespace

Status CheckUnused(const fs::path& folder) {
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    std::error_code unknown;
    const bool is_ledger = entry == LedgerFolder(folder) && !fs::is_empty(entry, unknown);
    const bool is_disk = entry.filename().string().starts_with("node-") && entry.extension() == ".disk" &&
                         fs::exists(entry / kDiskFile, unknown);
    if (!is_ledger && !is_disk) continue;
    return {Code::kInvalid, fmt::format("{} is left from a pool whose cluster.json is gone; delete it, or "
                                        "choose another --dir",
                                        entry.string())};
  }
  return {};
}

Status CheckNoCopy(const fs::path& folder, const Cluster& cluster) {
  if (IsAtHome(folder, cluster)) return {};
  const Result<Cluster> original = ReadCluster(Home(cluster));
  const bool moved = original.ok() ? original->address != cluster.address ||
                                         original->custodian.argv != cluster.custodian.argv
                                   : original.status().code() == Code::kMiss;
  if (moved) return {};
  return {Code::kInvalid, fmt::format("{} is a copy of the pool's folder, {}; give that as --dir, or delete "
                                      "the copy",
                                      folder.string(), Home(cluster).string())};
}

Status CheckResumable(const fs::path& folder, const Cluster& cluster, const UpOptions& options) {
  if (Status status = CheckNoCopy(folder, cluster); !status.ok()) return status;
  std::string obstacle;
  if (!Running(cluster, /*etcd=*/false).empty() || !Running(cluster, /*etcd=*/true).empty()) {
    obstacle = fmt::format("a pool is already running in {}; stop it with", folder.string());
  } else if (!IsAtHome(folder, cluster)) {
    obstacle = fmt::format("the pool in {} was started in {}; move it back to resume it, or delete it with",
                           folder.string(), Home(cluster).string());
  } else if (const std::string flags = UpFlags(OptionsOf(cluster)); flags != UpFlags(options)) {
    obstacle = fmt::format(
        "{} holds a pool that was started with `{}`; give those to resume it, or delete "
        "it with",
        folder.string(), flags);
  }
  if (obstacle.empty()) return {};
  return {Code::kInvalid, obstacle + " `rangewell down`, or choose another --dir"};
}

Status StopPool(const Cluster& cluster) {
  // First, so that the nodes stop for good.
  Status custodian = launch::StopProcesses(launch::FindProcesses({cluster.custodian.argv}), /*grace=*/0s);
  Status servers = launch::StopProcesses(Running(cluster, /*etcd=*/false));
  // Asked politely, each etcd member would spend seconds handing over to others that are leaving too.
  Status etcd = launch::StopProcesses(Running(cluster, /*etcd=*/true), /*grace=*/0s);
  if (!custodian.ok()) return custodian;
  if (!servers.ok()) return servers;
  return etcd;
}

void DeleteFiles(const fs::path& folder, const Cluster& cluster) {
  for (const Member& member : cluster.processes) {
    if (std::ranges::count(member.argv, DiskFolder(Home(cluster), member).string()) == 0) continue;
    // Its folder stays if it holds anything else.
    unlink((DiskFolder(folder, member) / kDiskFile).c_str());
    rmdir(DiskFolder(folder, member).c_str());
  }
  fs::remove_all(LedgerFolder(folder));
  fs::remove_all(LedgerTlsFolder(folder));
  fs::remove(PlanFile(folder));
  fs::remove(ClusterFile(folder));
}

Status Dismantle(const fs::path& folder, const Cluster& cluster) {
  const Status status = StopPool(cluster);
  if (status.ok()) DeleteFiles(folder, cluster);
  return status;
}

}  // namespace rangewell::cli
