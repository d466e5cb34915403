// Sizes and ranges as people write them.
#pragma once

#include <cstdint>
#include <string>

#include "rangewell/status.h"
#include "rangewell/types.h"

namespace rangewell::cli {

// A finite one, with no unit.
Result<double> ParseNumber(std::string_view text);

// "4096", "200GB", "1.5 GiB" or "16Gi". GB counts in thousands; GiB, Gi and a bare G count in 1024s.
Result<uint64_t> ParseSize(std::string_view written);

// OFFSET:LENGTH or OFFSET:LENGTH:STRIDE:COUNT, each a size.
Result<Range> ParseRange(const std::string& text);

std::string FormatSize(uint64_t bytes);

}  // namespace rangewell::cli
