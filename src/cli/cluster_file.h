// DIR/cluster.json: how to reach, restart and stop each process of a local pool.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/process.h"
#include "rangewell/status.h"

namespace rangewell::cli {

struct Member {
  std::string name;  // ROLE:INDEX
  pid_t pid = 0;
  launch::Argv argv;
  std::string listen;
  std::string http;
  std::string log;
};

struct Cluster {
  std::string address;
  uint64_t pool_id = 0;  // 0 if the file is an earlier release's.
  std::vector<Member> processes;
  Member custodian;  // Of all the nodes. It has no port.

  std::string AddressForClients() const;  // With the id.
};

// `dir` as an absolute path without links, or if it is empty the default folder, which must be this user's
// own.
Result<std::filesystem::path> PoolFolder(const std::string& dir);

std::filesystem::path ClusterFile(const std::filesystem::path& folder);

// It stands in for the cluster file until the pool serves, in case `up` is killed before that.
std::filesystem::path PlanFile(const std::filesystem::path& folder);
Status WritePlan(const std::filesystem::path& folder, const Cluster& cluster);

// kMiss if there is neither.
Result<Cluster> ReadCluster(const std::filesystem::path& folder);

// Readers see all of the file or none.
Status WriteCluster(const std::filesystem::path& folder, const Cluster& cluster);

}  // namespace rangewell::cli
