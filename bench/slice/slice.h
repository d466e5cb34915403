// The `slice` scenario: twelve hosts of a large pool at real size, three of which carry a real host's load.
// Rangewell and the floor replay the same schedule, one after the other, since memory holds only one.
#pragma once

#include <optional>

#include "common/options.h"
#include "common/report.h"

namespace rangewell::bench {

struct SliceOptions {
  double reads_per_s = 250;
  std::optional<uint64_t> node_bytes;
  uint32_t processes_per_host = 8;
};

// --scale shrinks the objects and the nodes together. Call it before the process has any other thread.
Report Slice(const Options& options, const SliceOptions& slice);

}  // namespace rangewell::bench
