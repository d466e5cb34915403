#pragma once

#include <cstdint>

#include "rangewell/status.h"

namespace rangewell::cli {

// Refuses so many nodes of that size if, once full, they would outgrow this host or control group.
Status CheckMemoryFits(uint64_t memory, uint32_t nodes, uint64_t disks_each);

}  // namespace rangewell::cli
