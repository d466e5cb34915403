#pragma once

#include "base/limits.h"

namespace rangewell::wire {

inline constexpr uint64_t kMinResize = 64 * kKiB;  // Less is probably a size without its unit.

}  // namespace rangewell::wire
