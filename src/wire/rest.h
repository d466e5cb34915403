// In a large pool most streams between nodes and meta servers *rest*. See meta/rests.h.
#pragma once

#include "base/limits.h"

namespace rangewell::wire {

inline constexpr int kBeatsPerRest = 4;
inline constexpr Duration kRestInterval = kBeatsPerRest * kHeartbeatInterval;
inline constexpr Duration kRestingSilenceLimit = kRestInterval + kSilenceLimit - kHeartbeatInterval;
// A heartbeat that is later than this is overdue.
inline constexpr Duration kHeartbeatSlack = 250ms;

}  // namespace rangewell::wire
