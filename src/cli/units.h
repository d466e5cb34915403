// Sizes and ranges as people write them.
#pragma once

#include <cstdint>
#include <string>

#include "rangewell/status.h"
#include "rangewell/types.h"

namespace rangewell::cli {

// "4096", "200GB" or "1.5GiB". GB counts in thousands; GiB and a bare G count in 1024s.
Result<uint64_t> ParseSize(const std::string& text);

// OFFSET:LENGTH or OFFSET:LENGTH:STRIDE:COUNT, each a size.
Result<Range> ParseRange(const std::string& text);

std::string FormatSize(uint64_t bytes);

}  // namespace rangewell::cli
