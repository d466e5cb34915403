#include "cli/cluster_file.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/json.h"

namespace rangewell::cli {

namespace fs = std::filesystem;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, name, pid, argv, listen, http, log)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Cluster, address, processes)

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
