#include "cli/settings/memory_limit.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "base/limits.h"
#include "cli/settings/units.h"
#include "io/host_limits.h"

namespace rangewell::cli {
namespace {

// Keys, checksums and attributes may take a 32nd and 32 MiB more.
uint64_t MostThatFits(uint64_t room) { return (room - std::min<uint64_t>(room, 32 * kMiB)) / 33 * 32; }

// With the margin of docs/operations.md, which is for buffers too.
uint64_t Advisable(uint64_t room) {
  return std::max((room - std::min<uint64_t>(room, 128 * kMiB)) / 105 * 100, MostThatFits(room) / 2);
}

}  // namespace

Status CheckMemoryFits(uint64_t memory, uint32_t nodes) {
  const auto of_host = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const uint64_t limit = std::min(of_host, io::ControlGroupMemoryLimit());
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
