// Decides how many bytes a background transfer may have in flight to or from one peer.
//
// It grows while chunks come back promptly, and shrinks when they meet a queue, whoever made it. So it fills
// an idle path, and gives way to the foreground of any process. LEDBAT (RFC 6817) does the same for packets.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace rangewell::transfer {

class DelayWindow {
 public:
  DelayWindow();

  uint64_t size() const { return static_cast<uint64_t>(size_); }
  uint64_t ChunkSize() const;

  // Sets the window to what a path of this rate and round trip needs, for a transfer that follows a pause.
  void Restart(double rate, Duration round_trip);

  // Notes that a chunk of `bytes` took `trip` from its sending to its last byte. The window grows only if the
  // transfer was `using_it`. Its floor is half of what an idle path of `link_rate` needs.
  void Update(uint64_t bytes, Duration trip, Duration round_trip, bool using_it, double link_rate);

 private:
  double size_;
  Duration last_trip_{};
};

}  // namespace rangewell::transfer
