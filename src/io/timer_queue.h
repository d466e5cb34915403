#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "io/loop.h"

namespace rangewell::io {

// A loop's timers. Every read sets some that almost never fire, so setting and cancelling one makes no system
// call: the loop asks for `next` when it is about to sleep.
class TimerQueue {
 public:
  std::unique_ptr<Timer> NewTimer();

  Time next() const { return timers_.empty() ? kNever : timers_.begin()->first.first; }

  // A timer that one of the callbacks sets is left for the next call, or it could starve the sockets.
  void RunDue(Time now);

 private:
  class QueuedTimer;
  using Key = std::pair<Time, uint64_t>;  // The second orders timers set for the same time.

  absl::btree_map<Key, QueuedTimer*> timers_;
  uint64_t timers_set_ = 0;
};

}  // namespace rangewell::io
