// Remembers that a peer has been late or unreachable, so that transfers keep away from it for a while, and
// lets a single trial through now and then to find out whether it has healed.
#pragma once

#include "base/time.h"

namespace rangewell::transfer {

class CircuitBreaker {
 public:
  enum class State {
    kHealthy,
    kSuspect,  // It answers, but has been far slower than expected.
    kDown,     // It has not answered since a request failed or went unanswered.
  };

  State state() const { return state_; }

  // Whether a healthy peer should be preferred to this one. It is false when a trial is due.
  bool Open(Time now) const { return state_ != State::kHealthy && now < trial_due_; }
  // Whether it has been in trouble lately and has not yet passed a trial. A put should not be the trial.
  bool Distrusted(Time now) const;
  // While it is open: how late the peer was last seen to be.
  Duration Penalty(Time now) const { return Open(now) ? lateness_ : 0s; }

  void OnRequest(Time now);
  // `sent` is when the request that these report on was sent.
  void OnLate(Time sent, Duration lateness, bool silent, Time now);
  void OnAnswer();
  void OnDeliveredInTime(Time sent);

 private:
  Duration Backoff() const;

  State state_ = State::kHealthy;
  double episodes_ = 0;  // Of trouble. Good deliveries wear the count down.
  Time episode_began_ = kLongAgo;
  Time trial_due_ = kLongAgo;
  Duration lateness_{};
};

}  // namespace rangewell::transfer
