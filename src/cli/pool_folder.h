// What a local pool's folder holds, and when that may be used again or deleted.
#pragma once

#include <filesystem>

#include "cli/cluster_file.h"
#include "cli/commands.h"

namespace rangewell::cli {

// A new pool would empty a ledger or a disk that it found there.
Status CheckUnused(const std::filesystem::path& folder);

// The cluster.json in a copy of a folder describes the processes of the original.
Status CheckNoCopy(const std::filesystem::path& folder, const Cluster& cluster);

// The pool must have stopped, be where it was started, and have been started with these options.
Status CheckResumable(const std::filesystem::path& folder, const Cluster& cluster, const UpOptions& options);

// For good: no node's memory is kept.
Status StopPool(const Cluster& cluster);

// The ledger, the disks that `up` made, and cluster.json. Keys and logs stay.
void DeleteFiles(const std::filesystem::path& folder, const Cluster& cluster);

// Both of those.
Status Dismantle(const std::filesystem::path& folder, const Cluster& cluster);

}  // namespace rangewell::cli
