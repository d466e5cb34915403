#include "cli/cluster_file.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/json.h"
#include "base/pool_address.h"
#include "launch/private_file.h"

namespace rangewell::cli {

namespace fs = std::filesystem;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, name, pid, argv, listen, http, log)

void to_json(nlohmann::json& json, const Cluster& cluster) {
  json = {{"address", cluster.address},
          {"pool_id", FormatPoolId(cluster.pool_id)},
          {"processes", cluster.processes},
          {"custodian", cluster.custodian}};
}

void from_json(const nlohmann::json& json, Cluster& cluster) {
  json.at("address").get_to(cluster.address);
  if (const Result<uint64_t> id = ParsePoolId(json.value("pool_id", "")); id.ok()) cluster.pool_id = *id;
  json.at("processes").get_to(cluster.processes);
  cluster.custodian = json.value("custodian", Member());  // Release 0.1 has none.
}

Result<fs::path> PoolFolder(const std::string& dir) {
  if (!dir.empty()) {
    std::error_code error;
    const fs::path folder = fs::weakly_canonical(fs::absolute(dir), error);
    if (error) return Status(Code::kInvalid, fmt::format("cannot use {}: {}", dir, error.message()));
    return folder;
  }
  // python/rangewell/_pool.py looks here too.
  const char* temporary = std::getenv("TMPDIR");
  const fs::path folder = fs::absolute(temporary != nullptr && *temporary != '\0' ? temporary : "/tmp") /
                          fmt::format("rangewell-{}", getuid());
  mkdir(folder.c_str(), 0700);
  struct stat facts {};
  if (lstat(folder.c_str(), &facts) != 0 || facts.st_uid != getuid()) {
    return Status(Code::kUnavailable, fmt::format("cannot make {} my own; set TMPDIR", folder.string()));
  }
  return folder;
}

std::string Cluster::AddressForClients() const {
  return pool_id != 0 ? FormatPoolId(pool_id) + "@" + address : address;
}

fs::path ClusterFile(const fs::path& folder) { return folder / "cluster.json"; }

fs::path PlanFile(const fs::path& folder) { return folder / "starting.json"; }

Status WritePlan(const fs::path& folder, const Cluster& cluster) {
  return launch::WritePrivateFile(PlanFile(folder), JsonText(cluster) + "\n");
}

Result<Cluster> ReadCluster(const fs::path& folder) {
  std::error_code unknown;
  const bool starting = fs::exists(PlanFile(folder), unknown) && !fs::exists(ClusterFile(folder), unknown);
  const fs::path path = starting ? PlanFile(folder) : ClusterFile(folder);
  std::ifstream file(path);
  if (!file) return Status(errno == ENOENT ? Code::kMiss : Code::kInvalid, "cannot read " + path.string());
  try {
    return nlohmann::json::parse(file).get<Cluster>();
  } catch (const nlohmann::json::exception& error) {
    return Status(Code::kInvalid,
                  fmt::format("{} is not a file that `rangewell up` wrote: {}", path.string(), error.what()));
  }
}

Status WriteCluster(const fs::path& folder, const Cluster& cluster) {
  Status status = launch::WritePrivateFile(ClusterFile(folder), JsonText(cluster) + "\n");
  if (!status.ok()) return status;
  // Other users find an insecure pool's address here.
  fs::permissions(ClusterFile(folder), fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  fs::remove(PlanFile(folder));
  return {};
}

}  // namespace rangewell::cli
