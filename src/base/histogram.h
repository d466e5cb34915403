// Counts durations in buckets that double from one microsecond up.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "base/time.h"

namespace rangewell {

// Safe to use from any thread. It takes no lock, since every read adds to one.
class Histogram {
 public:
  static constexpr size_t kBuckets = 40;
  // A bucket has the durations up to this that no earlier one has. The last also has any that are longer.
  static constexpr Duration UpperBound(size_t bucket) { return 1us * (int64_t{1} << bucket); }

  void Add(Duration duration) {
    const auto micros = static_cast<uint64_t>(std::max<int64_t>((duration + 999ns) / 1us, 1));
    counts_[std::min<size_t>(std::bit_width(micros - 1), kBuckets - 1)] += 1;
    total_micros_ += micros;
  }

  uint64_t count(size_t bucket) const { return counts_[bucket]; }
  double total_seconds() const { return static_cast<double>(total_micros_) / 1e6; }

 private:
  std::array<std::atomic<uint64_t>, kBuckets> counts_{};
  std::atomic<uint64_t> total_micros_ = 0;
};

}  // namespace rangewell
