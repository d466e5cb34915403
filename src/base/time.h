// Points in time. Only an io::Loop can say what the time is.
#pragma once

#include <chrono>

#include "rangewell/types.h"

namespace rangewell {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

// Keeps counting while the machine is suspended, so that a lease cannot outlive a pause. Each process has
// its own: only durations cross the wire.
struct BootClock {};
using Time = std::chrono::time_point<BootClock, Duration>;

// Far enough from the limits of Time that a duration can be added or subtracted.
inline constexpr Time kLongAgo{Duration::min() / 4};
inline constexpr Time kNever{Duration::max() / 4};

inline double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace rangewell
