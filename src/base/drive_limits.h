// What nodes and clients must agree on about drives.
#pragma once

#include "base/time.h"

namespace rangewell {

inline constexpr Duration kDriveRestsFor = 10s;  // After its writes have kept failing.

}  // namespace rangewell
