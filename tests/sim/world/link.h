// One direction of a host's link: a queue that is served in order, at a fixed rate.
#pragma once

#include <algorithm>

#include "world/scheduler.h"

namespace rangewell::sim {

class Link {
 public:
  // When `bytes` that join the queue now will have left it. An idle link lets `burst` of its time through at
  // once, as one that is shaped by a token bucket does.
  Instant Carry(Instant now, size_t bytes, uint64_t bytes_per_second, Duration burst) {
    carried_ += bytes;
    free_at_ = std::max(free_at_, now - burst) + Duration(1s) * bytes / bytes_per_second;
    return std::max(free_at_, now);
  }

  // How long what is queued will take to leave.
  Duration Backlog(Instant now) const { return std::max(free_at_, now) - now; }

  uint64_t carried() const { return carried_; }

 private:
  Instant free_at_{};
  uint64_t carried_ = 0;
};

}  // namespace rangewell::sim
