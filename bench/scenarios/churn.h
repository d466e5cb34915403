// Replays a trace of chat requests on a pool too small for it, and compares the hits with an ideal LRU's.
// What a request stores depends on what it found, so this scenario cannot be planned as a workload.
#pragma once

#include <filesystem>

#include "common/options.h"
#include "common/report.h"

namespace rangewell::bench {

Report Churn(const Options& options, const std::filesystem::path& trace);

}  // namespace rangewell::bench
