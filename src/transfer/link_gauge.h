// What a process has found out about its host's link, since nobody tells it. Safe to use from any thread.
#pragma once

#include <atomic>
#include <mutex>

#include "base/time.h"

namespace rangewell::transfer {

// It keeps the best that it has seen, since a link that is busy only looks slower. A round trip measured anew
// for each transfer would include the queues of the moment, and so make a window largest just when it should
// be small.
class LinkGauge {
 public:
  // A transfer that takes no longer than this delays no other by much, and is not worth managing.
  static constexpr Duration kBrief = 3ms;

  // How long these bytes take on the idle link.
  Duration TimeFor(uint64_t bytes) const;
  // How many bytes it carries in two round trips and `more`.
  uint64_t BytesIn(Duration more) const;

  // `time` runs from before the first byte was sent until after the last arrived, so it is never too short.
  void Saw(uint64_t bytes, Duration time);
  void SawRoundTrip(Duration time);

  // True now and then, which makes the gauge forget its older rates in case the link has changed. The caller
  // then sends freely for a moment, to show what the link can do.
  bool BeginProbe(Time now);
  bool ProbeDue(Time now) const;

  std::atomic<int> windows = 0;  // That are open on the link.

 private:
  static constexpr double kLeastRate = 10e6;  // Bytes a second: slower than any link that is likely.

  mutable std::mutex mutex_;
  double rate_ = kLeastRate;
  double rate_since_probe_ = kLeastRate;
  Duration round_trip_{};
  Time last_probe_ = kLongAgo;
};

}  // namespace rangewell::transfer
