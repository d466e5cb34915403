// A bound on the chunks that may be in flight somewhere, and the jobs that are waiting for room there.
#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>

#include "base/time.h"

namespace rangewell::transfer {

// A job's place in a queue. It leaves the queue when it is destroyed.
struct Waiter : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  Time urgency;  // The earliest goes first.

  bool operator<(const Waiter& other) const { return urgency < other.urgency; }
};

struct Credit {
  // Each chunk needs a connection, whatever its size.
  static constexpr int kMaxChunks = 256;

  // A chunk may be larger than the room that it finds, or a large one could wait for ever.
  bool HasRoom() const { return chunks == 0 || (bytes < max_bytes && chunks < max_chunks); }
  // Whether `waiter` may send now, which it may not do past one that is more urgent.
  bool Admits(const Waiter& waiter) const {
    return HasRoom() && (queue.empty() || !(*queue.begin() < waiter));
  }

  void Take(uint64_t charge) {
    bytes += charge;
    ++chunks;
  }
  void GiveBack(uint64_t charge) {
    bytes -= charge;
    --chunks;
  }

  uint64_t max_bytes = UINT64_MAX;
  int max_chunks = kMaxChunks;
  uint64_t bytes = 0;
  int chunks = 0;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> queue{};
};

}  // namespace rangewell::transfer
