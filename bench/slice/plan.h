// The objects of a `slice` run, and when each client process puts and reads them.
#pragma once

#include <cstdint>
#include <vector>

#include "rangewell/types.h"
#include "slice/slice.h"

namespace rangewell::bench {

struct SlicePlan {
  static constexpr uint32_t kHosts = 12;
  static constexpr uint32_t kLoadedHosts = 3;
  static constexpr uint32_t kReplicas = 2;
  static constexpr uint64_t kLayers = 80;
  static constexpr double kReadDeadline = 0.250;

  struct Object {
    uint64_t layer_bytes = 0;

    uint64_t size() const { return kLayers * layer_bytes; }
    Range prefixes() const { return {0, layer_bytes * 3 / 10, layer_bytes, kLayers}; }
    uint64_t read_bytes() const { return kLayers * prefixes().length; }
  };

  struct Call {
    double due = 0;  // Seconds from the start of the warm-up.
    uint32_t process = 0;
    uint32_t object = 0;
    bool put = false;
  };

  SlicePlan(const Options& options, const SliceOptions& slice);

  static uint32_t HostOf(uint32_t process) { return process % kLoadedHosts; }

  uint64_t node_bytes;
  uint64_t largest_object;
  uint32_t processes;
  double warm_up;
  double end;
  std::vector<Object> objects;  // In the order in which they are put.
  uint32_t first_objects = 0;   // These fill the pool before the clock starts.
  std::vector<Call> calls;      // In the order in which they are due.
};

}  // namespace rangewell::bench
