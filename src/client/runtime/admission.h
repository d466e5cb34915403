// Refuses a read or a put at once if, behind all that the client has taken on, it would probably miss its
// deadline. Without this, every call of an overloaded client gets part of the way and then times out.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace rangewell::client {

// It measures how fast whole calls finish, lookups included. So it does not matter whether the limit is the
// client's threads, its link, the nodes, or a shortage of processors everywhere. Safe to use from any thread.
class Admission {
 public:
  // With fewer calls in a queue it is never too long, so the client always finds out when an overload has
  // ended.
  static constexpr uint64_t kAlwaysAdmitted = 2;

  struct Ticket {
    Time issued;
    uint64_t cost = 0;
    bool unqueued = false;
    bool put = false;
  };

  // For a read. Every ticket must be given to Finished or to Withdraw.
  std::optional<Ticket> Admit(uint64_t bytes, Duration timeout, Time now);
  std::optional<Ticket> AdmitPut(uint64_t bytes, Duration timeout, Time now);
  // For a batch of puts, which limits its own queue, and so needs no ticket.
  bool AdmitBatch(Time now);

  // Tells it that a library thread has taken the read up.
  void Started(const Ticket& ticket, Time now);
  void Finished(const Ticket& ticket, bool served, Time now);
  // For a read that waits for a fault to end. It is in no queue, so its wait says nothing about the load.
  void Withdraw(const Ticket& ticket, Time now);

 private:
  // The calls of one kind that are in flight, and how the latest went.
  struct Queue {
    void Advance(Time now);
    Duration ExpectedWait(uint64_t cost) const;

    uint64_t calls = 0;
    uint64_t costs = 0;
    Time advanced = kLongAgo;
    Time refused = kLongAgo;
    Time overloaded = kLongAgo;  // The latest refusal that was for more than a burst.
    Duration refused_timeout{};  // A queue too long for that call says nothing of far more patient ones.
    double share_refused = 0;    // Of the latest calls.

    // Fading sums: the time in which some call was in flight, and the costs of the calls served in it.
    double recent_seconds = 0;
    double recent_costs = 0;
    // Follows the median wait of the latest calls. A few that are stuck at a silent node, and are in nobody's
    // way, do not move it.
    Duration typical_wait{};
    Duration unqueued_wait{};  // The same, of the calls that had next to none ahead of them.
  };

  // These need `mutex_`.
  Queue& QueueOf(const Ticket& ticket) { return ticket.put ? puts_ : reads_; }
  std::optional<Ticket> Join(Queue& queue, uint64_t bytes, Duration timeout, Time now);
  bool WithinShareOfPuts(Time now);

  std::mutex mutex_;  // Guards the next three.
  Queue reads_;
  Queue puts_;              // They give way to reads on a link, so their queue is another.
  double put_turns_ = 0.5;  // Each put in an overload earns part of a turn, and takes a whole one.
  // Follows the median time until a thread takes a read up. An update that is lost in a race does no harm.
  std::atomic<Duration> typical_lag_{};
};

}  // namespace rangewell::client
