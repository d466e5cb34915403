// A node's one lease, and what it knows of the pool's view log. See meta/views/view_log.h for the words.
#pragma once

#include "base/time.h"
#include "node/restart/kept.pb.h"

namespace rangewell::node {

class Lease {
 public:
  Lease() = default;
  explicit Lease(const kept::Control& saved);  // It does not run.
  void Save(kept::Control& saved) const;
  // In a later generation. It runs on, and that generation waits for it or extends it.
  Lease Entered(const kept::Control& entered) const;

  Time ends() const { return ends_; }
  uint64_t stay() const { return stay_; }
  const wire::PoolMark& mark() const { return mark_; }
  void AddTo(wire::NodeHeartbeat& heartbeat) const;
  void AddTo(wire::NodeRoll& roll, Time now) const;

  void TakeMark(const wire::PoolMark& mark);
  // Gives up its mark, and says so, if the log of `latest` can no longer tell whether that is of its history.
  bool DropMarkIfForgottenBy(const wire::PoolMark& latest);
  // A lease counts from when it was `asked` for.
  bool Accepts(const wire::Grant& grant, Time asked, Time now) const;
  // Whether changes have left no tombstones for this node, at some time since its last lease.
  bool WasStranger(const wire::Grant& grant) const;
  void TakeGrant(const wire::Grant& grant, Time asked);  // It accepts that.
  void TakeRenewal(const wire::Renewal& renewal);
  // It takes no further lease of this stay, so nothing need wait for one to run out.
  void GiveUp();

  bool IsFresh(Time now) const;    // The last round of heartbeats has renewed it.
  bool IsOverdue(Time now) const;  // So it needs a poll.
  bool IsShort(Time now) const;    // The polls that it has asked for have not renewed it.

 private:
  Time ends_ = kLongAgo;
  Time granted_ = kLongAgo;  // When it asked for the last that did not come from a poll.
  uint64_t stay_ = 0;
  uint64_t given_up_ = 0;
  uint64_t leased_under_ = 0;
  wire::PoolMark mark_;
};

}  // namespace rangewell::node
