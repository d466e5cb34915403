#pragma once

#include <cmath>
#include <utility>

#include "base/time.h"

namespace rangewell {

// How many times something has happened lately. Each time counts for less as it ages, so a steady rate makes
// a count of that rate times `fade`.
class FadingCount {
 public:
  // Counts some more, and gives the count.
  double Add(Time now, Duration fade, double times = 1) {
    count_ = times + At(now, fade);
    as_of_ = now;
    return count_;
  }

  double At(Time now, Duration fade) const {
    return count_ * std::exp(-Seconds(now - as_of_) / Seconds(fade));
  }

 private:
  double count_ = 0;
  Time as_of_ = kLongAgo;
};

}  // namespace rangewell
