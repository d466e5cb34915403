// Remembers that a peer has been late or unreachable, so that transfers keep away from it for a while, and
// lets a single trial through now and then to find out whether it has healed.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace rangewell::transfer {

class CircuitBreaker {
 public:
  // It has delivered nothing that was asked of it since its latest episode of lateness began.
  bool suspect() const { return suspect_; }
  Time trial_due() const { return trial_due_; }

  // Whether a healthy peer should be preferred to this one. It is false when a trial is due.
  bool Open(Time now) const { return suspect_ && now < trial_due_; }
  // Whether it has been in trouble lately and has not yet passed a trial. A put should not be the trial.
  bool Distrusted(Time now) const { return suspect_ && now < trial_due_ + Backoff(); }
  // For how long it has been suspect and has sent nothing at all. A peer that is only overloaded sends
  // something.
  Duration Silence(Time now) const { return suspect_ ? now - heard_ : 0s; }

  void OnHeard(Time when) { heard_ = std::max(heard_, when); }
  void OnRequest(Time now);
  // `sent` is when the request that these report on was sent.
  void OnLate(Time sent, Time now);
  void OnDelivered(Time sent);

 private:
  Duration Backoff() const;

  bool suspect_ = false;
  double episodes_ = 0;  // Good deliveries wear the count down.
  Time episode_began_ = kLongAgo;
  Time trial_due_ = kLongAgo;
  Time heard_ = kLongAgo;  // Or when it became suspect, if that was later.
};

}  // namespace rangewell::transfer
