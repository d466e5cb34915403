#include "cli/settings/memory_limit.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "base/limits.h"
#include "cli/settings/units.h"
#include "io/host_limits.h"

namespace rangewell::cli {
namespace {

// Keys, checksums and attributes may take a 32nd and 32 MiB more, and as much again for what is on disks.
uint64_t MostThatFits(uint64_t room, uint64_t disks) {
  const uint64_t tiers = disks > 0 ? 2 : 1;
  return (room - std::min<uint64_t>(room, tiers * 32 * kMiB)) / (32 + tiers) * 32;
}

// With the margins of docs/sizing.md, which are for buffers too.
uint64_t Advisable(uint64_t room, uint64_t disks) {
  const uint64_t margin = (128 + (disks > 0 ? 32 + 128 + 140 * disks : 0)) * kMiB;
  const uint64_t percent = disks > 0 ? 109 : 105;
  return std::max((room - std::min(room, margin)) / percent * 100, MostThatFits(room, disks) / 2);
}

}  // namespace

Status CheckMemoryFits(uint64_t memory, uint32_t nodes, uint64_t disks_each) {
  const auto of_host = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const uint64_t limit = std::min(of_host, io::ControlGroupMemoryLimit());
  if (memory <= MostThatFits(limit / nodes, disks_each)) return {};
  return {Code::kInvalid,
          fmt::format("{} with --memory {} would be killed once full, since {} {} and a node needs a little "
                      "more than its "
                      "objects; --memory {}MiB would fit, if little else runs there",
                      nodes == 1 ? "a node" : fmt::format("{} nodes", nodes), FormatSize(memory),
                      limit < of_host ? "the container's (cgroup's) limit is" : "this host has",
                      FormatSize(limit), Advisable(limit / nodes, disks_each) / kMiB)};
}

}  // namespace rangewell::cli
