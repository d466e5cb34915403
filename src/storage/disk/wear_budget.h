// How much may be written to a drive. Drives are rated for a number of full writes a day over their lives, so
// a quiet night's share may be spent at the next day's peak.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace rangewell::storage {

class WearBudget {
 public:
  // It starts with a day's worth, which is also the most that it saves up.
  WearBudget(double bytes_per_day, Time now) : per_day_(bytes_per_day), left_(bytes_per_day), as_of_(now) {}

  // An object that has never been read must leave a quarter, so that those which have been always go first.
  bool Allows(uint64_t bytes, bool ever_read, Time now) {
    Refill(now);
    return left_ - static_cast<double>(bytes) >= (ever_read ? 0 : per_day_ / 4);
  }
  bool CouldAllow(uint64_t bytes) const { return static_cast<double>(bytes) < per_day_; }
  void Spend(uint64_t bytes) { left_ -= static_cast<double>(bytes); }

  // For the next run. That gets nothing for the time in between, since only the date could tell it.
  uint64_t Spent(Time now) {
    Refill(now);
    return static_cast<uint64_t>(per_day_ - left_);
  }
  void Resume(uint64_t spent) { left_ = std::max(0.0, per_day_ - static_cast<double>(spent)); }

 private:
  void Refill(Time now) {
    left_ = std::min(per_day_, left_ + per_day_ * Seconds(now - as_of_) / Seconds(24h));
    as_of_ = now;
  }

  double per_day_;
  double left_;
  Time as_of_;
};

}  // namespace rangewell::storage
