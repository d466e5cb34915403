// Estimates the round trip to one peer when no queue is in the way, which is its distance.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace rangewell::transfer {

// It is the least of the recent samples. Old ones are forgotten in case the route has changed, but only in
// favour of samples that this process did not delay itself.
class RoundTrip {
 public:
  void Add(Duration sample, bool behind_own_bytes, Time now) {
    if (now - last_meeting_ >= kMeetingsApart) {
      ++meetings_;
      last_meeting_ = now;
    }
    newer_ = std::min(newer_, sample);
    if (behind_own_bytes || ++samples_in_newer_ < kSamplesPerBatch || now - batch_began_ < kShortestBatch)
      return;
    older_ = std::exchange(newer_, Duration::max());
    samples_in_newer_ = 0;
    batch_began_ = now;
  }

  // How many separate occasions the samples come from. After a single one, a queue may be passing for
  // distance.
  int meetings() const { return meetings_; }
  // Only meaningful after the first meeting.
  Duration least() const { return std::min(older_, newer_); }

 private:
  static constexpr Duration kMeetingsApart = 30ms;
  static constexpr int kSamplesPerBatch = 8;
  static constexpr Duration kShortestBatch = 2s;

  Duration older_ = Duration::max();
  Duration newer_ = Duration::max();
  int samples_in_newer_ = 0;
  Time batch_began_ = kLongAgo;
  int meetings_ = 0;
  Time last_meeting_ = kLongAgo;
};

}  // namespace rangewell::transfer
