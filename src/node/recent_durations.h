// The quantiles of what has lately been added to a Histogram.
#pragma once

#include <cmath>
#include <numeric>
#include <utility>

#include "base/histogram.h"

namespace rangewell::node {

class RecentDurations {
 public:
  // Takes in what is new since the last call, which was `elapsed` ago.
  void Follow(const Histogram& histogram, Duration elapsed) {
    const double left = std::exp(-Seconds(elapsed) / Seconds(kFadeOver));
    for (size_t i = 0; i < Histogram::kBuckets; ++i) {
      const uint64_t count = histogram.count(i);
      weights_[i] = weights_[i] * left + static_cast<double>(count - std::exchange(seen_[i], count));
    }
  }

  // In seconds, and good to within a bucket. 0 if nothing has been added for some minutes.
  float Quantile(double share) const {
    const double total = std::accumulate(weights_.begin(), weights_.end(), 0.0);
    if (total < kLeastWeight) return 0;
    double below = share * total;
    size_t i = 0;
    for (; i + 1 < Histogram::kBuckets && below >= weights_[i]; ++i) below -= weights_[i];
    return static_cast<float>(Seconds(Histogram::UpperBound(i)) * std::exp2(below / weights_[i] - 1));
  }

 private:
  static constexpr Duration kFadeOver = 1min;
  static constexpr double kLeastWeight = 0.01;

  std::array<uint64_t, Histogram::kBuckets> seen_{};
  std::array<double, Histogram::kBuckets> weights_{};
};

}  // namespace rangewell::node
