// Estimates how many bytes a second a path carries, from the chunks that have crossed it.
//
// It counts only the time during which some chunk was arriving. The pauses between chunks depend on how much
// was asked for, so an estimate that included them would shrink the window that caused them, and then fall
// further.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace rangewell::transfer {

class RateEstimator {
 public:
  // The first guess weighs about as much as a single chunk.
  explicit RateEstimator(double first_guess);

  // Notes that `bytes` arrived between the two times. Chunks may overlap, and are added as they end.
  void Add(uint64_t bytes, Time begin, Time end);

  double rate() const { return bytes_ / seconds_; }
  Duration TimeFor(uint64_t bytes) const { return FromSeconds(static_cast<double>(bytes) / rate()); }
  uint64_t BytesIn(Duration time) const { return static_cast<uint64_t>(rate() * Seconds(time)); }

 private:
  // Both sums fade as further chunks are added, and not while the path is idle.
  double bytes_;
  double seconds_;
  Time counted_until_ = kLongAgo;
  int slow_in_a_row_ = 0;
};

}  // namespace rangewell::transfer
