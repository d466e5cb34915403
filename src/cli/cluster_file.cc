#include "cli/cluster_file.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/json.h"

namespace rangewell::cli {

namespace fs = std::filesystem;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, name, pid, argv, listen, http, log)

void to_json(nlohmann::json& json, const Cluster& cluster) {
  json = {{"address", cluster.address}, {"processes", cluster.processes}, {"custodian", cluster.custodian}};
}

void from_json(const nlohmann::json& json, Cluster& cluster) {
  json.at("address").get_to(cluster.address);
  json.at("processes").get_to(cluster.processes);
  cluster.custodian = json.value("custodian", Member());  // Release 0.1 has none.
}

Result<fs::path> PoolFolder(const std::string& dir) {
  if (!dir.empty()) return fs::absolute(dir).lexically_normal();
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

fs::path ClusterFile(const fs::path& folder) { return folder / "cluster.json"; }

Result<Cluster> ReadCluster(const fs::path& folder) {
  std::ifstream file(ClusterFile(folder));
  if (!file)
    return Status(errno == ENOENT ? Code::kMiss : Code::kInvalid,
                  "cannot read " + ClusterFile(folder).string());
  try {
    return nlohmann::json::parse(file).get<Cluster>();
  } catch (const nlohmann::json::exception& error) {
    return Status(Code::kInvalid, fmt::format("{} is not a file that `rangewell up` wrote: {}",
                                              ClusterFile(folder).string(), error.what()));
  }
}

Status WriteCluster(const fs::path& folder, const Cluster& cluster) {
  const fs::path draft = ClusterFile(folder) += ".new";
  if (!(std::ofstream(draft) << JsonText(cluster) << '\n' << std::flush)) {
    return {Code::kUnavailable, "cannot write " + draft.string()};
  }
  fs::rename(draft, ClusterFile(folder));
  return {};
}

}  // namespace rangewell::cli
