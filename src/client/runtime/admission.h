// Refuses a read at once if, behind all that the client has taken on, it would probably miss its deadline.
// Without this, every read of an overloaded client gets part of the way and then times out. Puts are admitted
// by the same rule.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace rangewell::client {

// It measures how fast whole reads finish, lookups included. So it does not matter whether the limit is the
// client's threads, its link, the nodes, or a shortage of processors everywhere. Safe to use from any thread.
class Admission {
 public:
  // With fewer reads in flight nothing is refused, so the client always finds out when an overload has ended.
  static constexpr uint64_t kAlwaysAdmitted = 2;

  struct Ticket {
    Time issued;
    uint64_t cost = 0;
    bool unqueued = false;
  };

  // Every ticket must be given to Finished or to Withdraw.
  std::optional<Ticket> Admit(uint64_t bytes, Duration timeout, Time now);
  // Tells it that a library thread has taken the read up.
  void Started(const Ticket& ticket, Time now);
  void Finished(const Ticket& ticket, bool served, Time now);
  // For a read that waits for a fault to end. It is in no queue, so its wait says nothing about the load.
  void Withdraw(const Ticket& ticket, Time now);

 private:
  void Advance(Time now);
  Duration ExpectedWait(uint64_t cost) const;

  std::mutex mutex_;
  uint64_t reads_ = 0;
  uint64_t costs_ = 0;
  Time advanced_ = kLongAgo;
  Time refused_ = kLongAgo;
  Duration refused_timeout_{};  // A queue too long for that read says nothing of far more patient ones.
  double share_refused_ = 0;    // Of the latest calls.

  // Fading sums: the time in which some read was in flight, and the costs of the reads served in it.
  double recent_seconds_ = 0;
  double recent_costs_ = 0;
  // Follows the median wait of the latest reads. A few reads that are stuck at a silent node, and are in
  // nobody's way, do not move it.
  Duration typical_wait_{};
  Duration unqueued_wait_{};  // The same, of the reads that had next to none ahead of them.
  // Likewise for the time until a thread takes a read up. An update that is lost in a race does no harm.
  std::atomic<Duration> typical_lag_{};
};

}  // namespace rangewell::client
