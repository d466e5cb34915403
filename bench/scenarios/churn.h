// Replays a trace of chat requests on a pool too small for it, and compares the hits with an ideal LRU's.
// What a request stores depends on what it found, so this scenario cannot be planned as a workload.
#pragma once

#include <filesystem>
#include <optional>

#include "common/options.h"
#include "common/report.h"

namespace rangewell::bench {

// Without a trace, each request is for one whole prompt, drawn by Zipf's law from a set that never changes.
Report Churn(const Options& options, const std::filesystem::path& trace, std::optional<uint32_t> nodes);

}  // namespace rangewell::bench
