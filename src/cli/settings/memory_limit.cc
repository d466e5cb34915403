#include "cli/settings/memory_limit.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/limits.h"
#include "cli/settings/units.h"

namespace rangewell::cli {
namespace {

namespace fs = std::filesystem;

// The limits of the groups above count too. In a container, only the top may be there to see.
uint64_t LeastLimit(const fs::path& mount, const fs::path& group, const char* file) {
  uint64_t least = UINT64_MAX;
  for (fs::path path = group.relative_path();; path = path.parent_path()) {
    if (uint64_t limit = 0; std::ifstream(mount / path / file) >> limit) least = std::min(least, limit);
    if (path.empty()) return least;
  }
}

uint64_t ControlGroupLimit() {
  uint64_t least = UINT64_MAX;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.at(1).empty())
      least = std::min(least, LeastLimit("/sys/fs/cgroup", fields.at(2), "memory.max"));
    if (fields.at(1) == "memory")
      least = std::min(least, LeastLimit("/sys/fs/cgroup/memory", fields.at(2), "memory.limit_in_bytes"));
  }
  return least;
}

// Keys, checksums and attributes may take a 32nd and 32 MiB more.
uint64_t MostThatFits(uint64_t room) { return (room - std::min<uint64_t>(room, 32 * kMiB)) / 33 * 32; }

// With the margin of docs/operations.md, which is for buffers too.
uint64_t Advisable(uint64_t room) {
  return std::max((room - std::min<uint64_t>(room, 128 * kMiB)) / 105 * 100, MostThatFits(room) / 2);
}

}  // namespace

Status CheckMemoryFits(uint64_t memory, uint32_t nodes) {
  const auto of_host = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const uint64_t limit = std::min(of_host, ControlGroupLimit());
  if (memory <= MostThatFits(limit / nodes)) return {};
  return {Code::kInvalid,
          fmt::format("{} with --memory {} would be killed once full, since {} {} and a node needs a little "
                      "more than its "
                      "objects; --memory {}MiB would fit, if little else runs there",
                      nodes == 1 ? "a node" : fmt::format("{} nodes", nodes), FormatSize(memory),
                      limit < of_host ? "the container's (cgroup's) limit is" : "this host has",
                      FormatSize(limit), Advisable(limit / nodes) / kMiB)};
}

}  // namespace rangewell::cli
