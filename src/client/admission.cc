#include "client/admission.h"

#include <algorithm>

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr uint64_t kCostOfAsking = 32 * kKiB;  // A request takes about as long as this many bytes do.
constexpr Duration kForgetAfter = 1s;
// Waits scatter widely, so a read is refused if its expected wait is half its timeout. Once that has happened
// the client is overloaded, and a much shorter queue serves more reads, each of them sooner.
constexpr int kTimeoutsPerWait = 2;
constexpr int kTimeoutsPerWaitInOverload = 10;

}  // namespace

void Admission::Advance(Time now) {
  Duration passed = std::max(now, advanced_) - advanced_;
  advanced_ += passed;
  if (queueing()) {
    last_queueing_ = advanced_;
    queued_for_ += passed;
    recent_seconds_ += Seconds(passed);
  } else if (advanced_ > last_queueing_ + kForgetAfter) {
    ForgetQueue();
  }
}

void Admission::ForgetQueue() {
  queued_for_ = {};
  recent_seconds_ = recent_costs_ = 0;
}

bool Admission::TooLong(uint64_t reads, uint64_t cost, Duration longest_wait) const {
  // Reads take turns, so a small one does not wait for all of a large one.
  auto ahead = static_cast<double>(std::min(costs_, reads * cost));
  return reads >= kAlwaysAdmitted && ahead * recent_seconds_ > Seconds(longest_wait) * recent_costs_;
}

std::optional<Admission::Ticket> Admission::Admit(uint64_t bytes, Duration timeout, Time now) {
  uint64_t cost = std::min(bytes, kMaxObjectBytes) + kCostOfAsking;
  std::lock_guard lock(mutex_);
  bool overloaded = now < refused_ + timeout && timeout <= refused_timeout_;
  Duration longest_wait = timeout / (overloaded ? kTimeoutsPerWaitInOverload : kTimeoutsPerWait);
  Advance(now);
  // A burst is given time to show how fast it drains.
  if (queued_for_ > longest_wait && TooLong(reads_, cost, longest_wait)) {
    uint64_t moving = reads_ - std::min(reads_, count_stuck_(now));
    if (TooLong(moving, cost, longest_wait)) {
      refused_ = now;
      refused_timeout_ = timeout;
      return std::nullopt;
    }
    if (moving < kAlwaysAdmitted) ForgetQueue();  // What was measured was no queue.
  }
  ++reads_;
  costs_ += cost;
  return Ticket{now, cost};
}

void Admission::Finished(const Ticket& ticket, bool served, Time now) {
  std::lock_guard lock(mutex_);
  Advance(now);
  if (queueing()) {
    // The rate is that of the last few times through the queue.
    double kept = 1 - 1 / (4 * static_cast<double>(reads_));
    recent_seconds_ *= kept;
    recent_costs_ = recent_costs_ * kept + (served ? static_cast<double>(ticket.cost) : 0);
  }
  --reads_;
  costs_ -= ticket.cost;
}

}  // namespace rangewell::client
