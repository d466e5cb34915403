#include "io/host_limits.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace rangewell::io {
namespace {

namespace fs = std::filesystem;

// The folders of this process's groups for a controller, in either version of cgroups. The limits of the
// groups above count too. In a container, only the top may be there to see.
std::vector<fs::path> GroupsOf(const std::string& controller, const fs::path& root) {
  std::vector<fs::path> folders;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, group; std::getline(groups, id, ':') &&
                                           std::getline(groups, controllers, ':') &&
                                           std::getline(groups, group);) {
    if (!controllers.empty() && ("," + controllers + ",").find("," + controller + ",") == std::string::npos)
      continue;
    const fs::path mount = root / "sys/fs/cgroup" / (controllers.empty() ? "" : controller);
    for (fs::path path = fs::path(group).relative_path();; path = path.parent_path()) {
      folders.push_back(mount / path);
      if (path.empty()) break;
    }
  }
  return folders;
}

}  // namespace

int UsableCores(const fs::path& root) {
  cpu_set_t allowed;
  int64_t cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
  for (const fs::path& group : GroupsOf("cpu", root)) {
    int64_t quota = 0;
    int64_t period = 0;
    if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
      std::ifstream(group / "cpu.cfs_quota_us") >> quota;
      std::ifstream(group / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0) cores = std::min(cores, (quota + period - 1) / period);
  }
  return static_cast<int>(cores);
}

uint64_t ControlGroupMemoryLimit(const fs::path& root) {
  uint64_t least = UINT64_MAX;
  for (const fs::path& group : GroupsOf("memory", root)) {
    for (const char* file : {"memory.max", "memory.limit_in_bytes"}) {
      if (uint64_t limit = 0; std::ifstream(group / file) >> limit) least = std::min(least, limit);
    }
  }
  return least;
}

double AvailableShareOfMemory(const fs::path& root) {
  std::ifstream lines(root / "proc/meminfo");
  double total = 0;
  double amount = 0;
  for (std::string name, unit; lines >> name >> amount && std::getline(lines, unit);) {
    if (name == "MemTotal:") total = amount;
    if (name == "MemAvailable:" && total > 0) return amount / total;
  }
  return 0;
}

std::string BootId() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

}  // namespace rangewell::io
