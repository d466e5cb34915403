#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace rangewell::client {

// Asking another node because one is slow gets round a failure, but adds to an overload. So such retries
// are paid for by answers, and by time for the sake of a client that reads little.
class RetryBudget {
 public:
  void Earn() { balance_ = std::min(kMost, balance_ + kPerAnswer); }

  // It can go into debt, since many requests are sent before the first of them is given up.
  void Spend() { balance_ = std::max(-kMost, balance_ - 1); }

  bool Allows(Time now) {
    if (now > as_of_)
      balance_ = std::min(kMost, balance_ + kPerSecond * Seconds(now - std::exchange(as_of_, now)));
    return balance_ > 0;
  }

 private:
  static constexpr double kMost = 100;
  static constexpr double kPerAnswer = 0.02;
  static constexpr double kPerSecond = 50;

  double balance_ = kMost;
  Time as_of_ = kLongAgo;
};

}  // namespace rangewell::client
