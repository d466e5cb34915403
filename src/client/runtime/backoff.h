#pragma once

#include <algorithm>
#include <utility>

#include "io/loop.h"

namespace rangewell::client {

// Pauses that double, with jitter so that clients that failed together don't return together.
class Backoff {
 public:
  Duration Next(io::Loop& loop) {
    Duration pause = std::exchange(next_, std::min<Duration>(2 * next_, kLongest));
    return pause / 2 + Duration(loop.Random() % pause.count());
  }

 private:
  static constexpr Duration kLongest = 200ms;
  Duration next_ = 2ms;
};

}  // namespace rangewell::client
