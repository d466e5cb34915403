// Keeps the timers of many processes out of step.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace rangewell {

// A span from `least` up to `most`, picked by `random`.
inline Duration Between(Duration least, Duration most, uint64_t random) {
  return least + Duration(random % static_cast<uint64_t>((most - least).count() + 1));
}

}  // namespace rangewell
