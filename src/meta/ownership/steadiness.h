// Notices that a meta server keeps losing touch with the ledger, though never for long enough to be expelled.
// Its nodes and clients probably lose it too, so it should leave its shards to a server that does not.
#pragma once

#include <utility>

#include "base/time.h"

namespace rangewell::meta {

class Steadiness {
 public:
  static constexpr Duration kShortestCalm = 4s;

  void InTouch(Time now) {
    const Time before = std::exchange(last_touch_, now);
    if (now <= before + kLongestGap) return;
    if (before < std::exchange(last_gap_ended_, now) + kShortestCalm) unsteady_until_ = now + kRememberedFor;
  }

  // It has not had two gaps close together of late.
  bool Steady(Time now) const { return now >= unsteady_until_; }
  // Nor even one.
  bool Calm(Time now) const { return now >= last_gap_ended_ + kRememberedFor; }

 private:
  static constexpr Duration kLongestGap = 1s;
  static constexpr Duration kRememberedFor = 6s;

  Time last_touch_ = kNever - kLongestGap;  // Its start is no gap.
  Time last_gap_ended_ = kLongAgo;
  Time unsteady_until_ = kLongAgo;
};

}  // namespace rangewell::meta
