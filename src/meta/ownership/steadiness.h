// Notices that a meta server keeps losing touch with the ledger, though never for long enough to be expelled.
// Its nodes and clients probably lose it too, so it should leave its shards to a server that does not.
#pragma once

#include <utility>

#include "base/time.h"

namespace rangewell::meta {

class Steadiness {
 public:
  void InTouch(Time now) {
    if (Relapsing(now)) unsteady_until_ = now + kRememberedFor;
    if (now > std::exchange(last_touch_, now) + kLongestGap) last_gap_ended_ = now;
  }

  // Whether it is out of touch, soon after the last time.
  bool Relapsing(Time now) const {
    return now > last_touch_ + kLongestGap && last_touch_ < last_gap_ended_ + kShortestCalm;
  }
  bool Steady(Time now) const { return now >= unsteady_until_; }

 private:
  static constexpr Duration kLongestGap = 1s;
  static constexpr Duration kShortestCalm = 4s;
  static constexpr Duration kRememberedFor = 6s;

  Time last_touch_ = kNever - kLongestGap;  // Its start is no gap.
  Time last_gap_ended_ = kLongAgo;
  Time unsteady_until_ = kLongAgo;
};

}  // namespace rangewell::meta
