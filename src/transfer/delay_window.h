// A congestion window that is steered by queueing delay, as in LEDBAT and Swift. It keeps a transfer that
// nobody is in a hurry for from delaying those that are.
//
// Left to itself, TCP fills every queue on its path, and a read that shares the link then waits behind that
// queue. A transfer with this window still fills an idle link, but keeps only a short queue there. When other
// bytes queue ahead of its own, even those of another process, it gives way.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace rangewell::transfer {

class DelayWindow {
 public:
  // The window aims at a queue of `target` on a short path, and never falls below `least` bytes.
  DelayWindow(Duration target, uint64_t least);

  uint64_t size() const { return static_cast<uint64_t>(size_); }

  // The longest trip of a chunk that does not shrink the window, to a peer with this round trip.
  Duration AllowedTrip(Duration round_trip) const;

  // While there is nobody to give way to, the window may keep this much more queue. It then fills even a path
  // whose delays are too noisy to steer by.
  void SetSlack(Duration slack) { slack_ = slack; }

  // Multiplies its least size, which is what decides its share of a crowded link.
  void SetWeight(double weight) { weight_ = weight; }

  uint64_t ChunkSize(Duration round_trip) const;

  // A window that is smaller than a chunk is kept by waiting this long between chunks.
  Duration PauseBefore(uint64_t chunk_bytes) const;

  // Sets the window to what a path of this rate needs, for a transfer that follows a pause.
  void Restart(double rate, Duration round_trip);

  // Notes that a chunk of `bytes` took `trip` from its sending to its last byte. The window grows only if the
  // transfer was `using_it`.
  void Update(uint64_t bytes, Duration trip, Duration round_trip, bool using_it);

 private:
  void LearnJitter(Duration passed, Duration queue, Duration change);

  const Duration target_;
  const double least_;
  double weight_ = 1;
  double size_;
  Duration last_trip_{};
  Duration slack_{};
  Duration jitter_{};
  Duration stuck_for_{};  // At the least window, since the path was last calm.
  Duration usual_queue_{};
  Duration usual_change_{};
  int calm_trips_ = 0;
};

}  // namespace rangewell::transfer
