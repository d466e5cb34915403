#include "node/control/lease.h"

#include <algorithm>

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kOverdueAfter = 2 * kHeartbeatInterval;

}  // namespace

Lease::Lease(const kept::Control& saved)
    : stay_(saved.stay()),
      given_up_(saved.stay()),
      leased_under_(saved.leased_under()),
      mark_(saved.mark()) {}

void Lease::Save(kept::Control& saved) const {
  saved.set_stay(stay_);
  saved.set_leased_under(leased_under_);
  if (mark_.has_position()) *saved.mutable_mark() = mark_;
}

Lease Lease::Entered(const kept::Control& entered) const {
  Lease lease(entered);
  lease.ends_ = ends_;
  return lease;
}

void Lease::AddTo(wire::NodeHeartbeat& heartbeat) const {
  if (mark_.has_position()) *heartbeat.mutable_mark() = mark_.position();
  heartbeat.set_stay(stay_);
  heartbeat.set_given_up(given_up_ == stay_ ? given_up_ : 0);
}

void Lease::AddTo(wire::NodeRoll& roll, Time now) const {
  if (mark_.has_position()) *roll.mutable_mark() = mark_;
  roll.set_leased(now < ends_);
  roll.set_leased_under(leased_under_);
}

void Lease::TakeMark(const wire::PoolMark& mark) {
  if (mark.position().index() > mark_.position().index()) mark_ = mark;
}

bool Lease::DropMarkIfForgottenBy(const wire::PoolMark& latest) {
  const bool forgotten =
      mark_.position().index() != 0 && mark_.position().index() <= latest.forgotten_up_to();
  if (forgotten) mark_.Clear();
  return forgotten;
}

bool Lease::Accepts(const wire::Grant& grant, Time asked, Time now) const {
  return grant.stay() > given_up_ && grant.stay() >= stay_ && now < asked + kLease;
}

bool Lease::WasStranger(const wire::Grant& grant) const {
  return stay_ < grant.on_roster_since() && (stay_ != 0 || !grant.as_nameless());
}

void Lease::TakeGrant(const wire::Grant& grant, Time asked) {
  stay_ = grant.stay();
  leased_under_ = std::max(leased_under_, grant.under());
  granted_ = std::max(granted_, asked);
  ends_ = std::max(ends_, asked + kLease);
}

// A lease of another stay would be of no use, since no shard can be synced without the ledger.
void Lease::TakeRenewal(const wire::Renewal& renewal) {
  if (renewal.stay() != stay_ || stay_ == given_up_) return;
  const Duration length = std::min(wire::FromMicros(renewal.lease_us()), kRenewal);
  ends_ = std::max(ends_, Time(Duration(renewal.node_clock_ns())) + length);
}

void Lease::GiveUp() {
  given_up_ = stay_;
  ends_ = kLongAgo;
}

bool Lease::IsFresh(Time now) const {
  return stay_ > given_up_ && now < granted_ + kHeartbeatInterval * 3 / 2;
}

bool Lease::IsOverdue(Time now) const { return stay_ > given_up_ && now > granted_ + kOverdueAfter; }

bool Lease::IsShort(Time now) const {
  return ends_ < now + kRenewal - kOverdueAfter - kHeartbeatInterval / 2;
}

}  // namespace rangewell::node
