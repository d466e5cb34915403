// The closed-loop scenarios, in which Rangewell and the systems named by --against take turns at the same
// reads on the same cores.
#pragma once

#include <memory>
#include <vector>

#include "closed/machine.h"
#include "closed/shared_memory.h"
#include "closed/systems/system.h"
#include "common/options.h"
#include "common/report.h"

namespace rangewell::bench {

// The options that only the scenarios in this folder take.
struct ClosedOptions {
  std::vector<int> readers;  // Several give a curve of wait against load. The last is the one reported.
  int node_threads = 0;      // 0 is the node's default.
  int rounds = 3;
};

// Four nodes with 5 GiB, times the scale, of objects that have 80 layers.
Deployment Deploy(uint64_t layer_bytes, int readers, const Machine& machine, const Options& options,
                  const ClosedOptions& closed);
inline constexpr uint64_t kLargeLayerBytes = 2 << 20;
inline constexpr uint64_t kSmallLayerBytes = 32 << 10;
inline constexpr int kStormReaders = 200;

// `name` is "rangewell", or one that --against takes.
std::unique_ptr<System> StartSystem(const std::string& name, const Deployment& deployment,
                                    const SharedMemory& memory);

// Another system's fields, with the ratios of Rangewell's to them.
Report BesideRangewell(const Report& rangewell, Report other);

Report Full(const Options& options, const ClosedOptions& closed);
Report Storm(const Options& options, const ClosedOptions& closed);
Report Single(const Options& options, const ClosedOptions& closed);

}  // namespace rangewell::bench
