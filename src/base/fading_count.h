#pragma once

#include <cmath>
#include <utility>

#include "base/time.h"

namespace rangewell {

// How many times something has happened lately. Each time counts for less as it ages, so a steady rate makes
// a count of that rate times `fade`.
class FadingCount {
 public:
  // Counts one more, and gives the count.
  double Add(Time now, Duration fade) {
    return count_ = 1 + count_ * std::exp(-Seconds(now - std::exchange(as_of_, now)) / Seconds(fade));
  }

 private:
  double count_ = 0;
  Time as_of_ = kLongAgo;
};

}  // namespace rangewell
