// Refuses a read at once if, behind all that the client has taken on, it would probably miss its deadline.
// Without this, every read of an overloaded client gets part of the way and then times out.
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace rangewell::client {

// It measures how fast reads finish while there is a queue, so it does not matter whether the limit is the
// client's threads, its link or the nodes. Safe to use from any thread.
class Admission {
 public:
  // With fewer reads in flight, a long wait means a slow node rather than a queue, and nothing is refused.
  static constexpr uint64_t kAlwaysAdmitted = 32;

  struct Ticket {
    Time issued;
    uint64_t cost = 0;
  };

  // `count_stuck` says how many reads are waiting for nodes that have fallen silent. Those are in nobody's
  // way.
  explicit Admission(std::function<uint64_t(Time now)> count_stuck = [](Time) { return 0; })
      : count_stuck_(std::move(count_stuck)) {}

  // Every ticket must be given to Finished.
  std::optional<Ticket> Admit(uint64_t bytes, Duration timeout, Time now);
  void Finished(const Ticket& ticket, bool served, Time now);

 private:
  bool queueing() const { return reads_ >= kAlwaysAdmitted; }
  void Advance(Time now);
  void ForgetQueue();

  bool TooLong(uint64_t reads, uint64_t cost, Duration longest_wait) const;

  const std::function<uint64_t(Time)> count_stuck_;
  std::mutex mutex_;
  uint64_t reads_ = 0;
  uint64_t costs_ = 0;
  Time advanced_ = kLongAgo;
  Time last_queueing_ = kLongAgo;
  Time refused_ = kLongAgo;
  Duration refused_timeout_{};  // A queue too long for that read says nothing of more patient ones.

  // These count only time with a queue, and start again once there has been none for a while.
  Duration queued_for_{};
  double recent_seconds_ = 0;
  double recent_costs_ = 0;  // Of the reads served in those seconds.
};

}  // namespace rangewell::client
