// What the workers of a replay need to know about a workload's order, worked out once before they fork.
#pragma once

#include <vector>

#include "workload/record_file.h"

namespace rangewell::bench {

struct Schedule {
  Schedule(const Workload& workload, Share share);

  // The set-up runs many operations at once, yet close enough to its order that the newest objects are the
  // last to be evicted, and strictly in order on each key.
  struct Gate {
    uint32_t finished = 0;  // How many of the share's operations must have finished.
    OpId same_key = kNoOp;  // And this one.
  };
  std::vector<Gate> gates;  // For each operation of the set-up.

  std::vector<std::vector<OpId>> puts_by_key;
};

}  // namespace rangewell::bench
