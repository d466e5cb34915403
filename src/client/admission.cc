#include "client/admission.h"

#include <algorithm>

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr uint64_t kCostOfAsking = 32 * kKiB;  // A request takes about as long as this many bytes do.
// Waits scatter widely, so a read is refused if its expected wait is half its timeout. Once that has happened
// the client is overloaded, and a much shorter queue serves more reads, each of them sooner.
constexpr double kTimeoutsPerWait = 2;
constexpr double kTimeoutsPerWaitInOverload = 10;
// The typical wait rises by at most this factor with each read, and falls by it.
constexpr double kStepOfTypicalWait = 1.5;
constexpr Duration kLeastTypicalWait = 100us;

}  // namespace

void Admission::Advance(Time now) {
  const Duration passed = std::max(now, advanced_) - advanced_;
  advanced_ += passed;
  if (reads_ > 0) recent_seconds_ += Seconds(passed);
}

Duration Admission::ExpectedWait(uint64_t cost) const {
  // A small read passes large ones, so it does not wait for all their bytes.
  const auto ahead = static_cast<double>(std::min(costs_, reads_ * cost));
  return FromSeconds(std::min(ahead * recent_seconds_ / std::max(recent_costs_, 1.0), Seconds(24h)));
}

std::optional<Admission::Ticket> Admission::Admit(uint64_t bytes, Duration timeout, Time now) {
  const uint64_t cost = std::min(bytes, kMaxObjectBytes) + kCostOfAsking;
  const std::lock_guard lock(mutex_);
  const bool overloaded = now < refused_ + timeout && timeout <= refused_timeout_;
  const Duration longest_wait =
      FromSeconds(Seconds(timeout) / (overloaded ? kTimeoutsPerWaitInOverload : kTimeoutsPerWait));
  Advance(now);
  // The prediction is believed only if the reads that have just finished bear it out.
  if (reads_ >= kAlwaysAdmitted && typical_wait_ > longest_wait / 2 && ExpectedWait(cost) > longest_wait) {
    refused_ = now;
    refused_timeout_ = timeout;
    return std::nullopt;
  }
  ++reads_;
  costs_ += cost;
  return Ticket{now, cost};
}

void Admission::Finished(const Ticket& ticket, bool served, Time now) {
  const std::lock_guard lock(mutex_);
  Advance(now);
  // The rate is that of the last few times through the queue.
  const double kept = 1 - 1 / (4 * static_cast<double>(reads_ + 1));
  recent_seconds_ *= kept;
  recent_costs_ = recent_costs_ * kept + (served ? static_cast<double>(ticket.cost) : 0);
  const double typical = Seconds(std::max(typical_wait_, kLeastTypicalWait));
  typical_wait_ = std::clamp(now - ticket.issued, FromSeconds(typical / kStepOfTypicalWait),
                             FromSeconds(typical * kStepOfTypicalWait));
  --reads_;
  costs_ -= ticket.cost;
}

}  // namespace rangewell::client
