// What a process has found out about its host's link, since nobody tells it. Safe to use from any thread.
#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <unordered_map>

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
  // How many bytes it carries in two round trips to `peer` and `more`.
  uint64_t BytesIn(const std::string& peer, Duration more) const;
  // The least round trip to `peer`. The first few samples may all have been taken behind a queue, so until
  // there are enough, it is that of the nearest peer.
  Duration RoundTrip(const std::string& peer) const;

  // `time` runs from before the first byte was sent until after the last arrived, so it is never too short.
  void Saw(uint64_t bytes, Duration time);
  void SawRoundTrip(const std::string& peer, Duration time);
  // For a time that includes a whole transfer, and so would make any one peer seem too far.
  void SawRoundTrip(Duration time);

  // True now and then, which makes the gauge forget its older rates in case the link has changed. The caller
  // then sends freely for a moment, to show what the link can do.
  bool BeginProbe(Time now);
  bool ProbeDue(Time now) const;

  std::atomic<int> windows = 0;  // That are open on the link.

 private:
  static constexpr double kLeastRate = 10e6;  // Bytes a second: slower than any link that is likely.
  static constexpr int kEnoughSamples = 4;
  static constexpr size_t kMaxPeers = 16384;

  struct Peer {
    Duration round_trip = Duration::max();
    int samples = 0;  // Up to kEnoughSamples.
  };

  mutable std::mutex mutex_;
  double rate_ = kLeastRate;
  double rate_since_probe_ = kLeastRate;
  Duration round_trip_{};  // To the nearest peer.
  std::unordered_map<std::string, Peer> peers_;
  Time last_probe_ = kLongAgo;
};

}  // namespace rangewell::transfer
