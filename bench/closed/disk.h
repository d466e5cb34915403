// The reads of `full` from a node's disk, beside fio on the same file. docs/benchmarks.md describes it.
#pragma once

#include "closed/comparison.h"

namespace rangewell::bench {

struct DiskOptions {
  uint64_t layer_bytes = kLargeLayerBytes;
  uint64_t range_bytes = 0;  // 0 is the share of a layer that `full` reads.
};

Report Disk(const Options& options, const ClosedOptions& closed, const DiskOptions& disk);

}  // namespace rangewell::bench
