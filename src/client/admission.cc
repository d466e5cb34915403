#include "client/admission.h"

#include <algorithm>

namespace rangewell::client {
namespace {

// The shares of their timeouts that calls take when a limit is set, and that it then aims for.
constexpr double kStandingShare = 0.4;
constexpr double kTargetShare = 0.1;
// CoDel takes one prompt packet to show that the queue is gone. But calls overtake each other, and reads from
// this host's own node are prompt however full the link is. So this goes by the majority.
constexpr int kMajority = 8;
// So many calls are always admitted, which is how the client finds out that an overload has ended.
constexpr double kLeastLimit = 2;
// Each call that leaves moves the limit by this, so it changes by a quarter in one pass through the queue.
constexpr double kStep = 0.25;
constexpr int kTimeoutsRemembered = 4;  // The limit is lifted once no call has been slow for so long.
// Refusals alone can empty the queue for a moment, so it must stay empty to show that the load is gone.
constexpr Duration kEmptyFor = 100ms;
// No refusal makes a call faster than it is with no queue, so aiming lower would go on refusing for ever.
constexpr double kRoomAboveUnqueued = 1.25;
constexpr double kMostUnqueuedShare = 0.5;

}  // namespace

std::optional<Admission::Ticket> Admission::Admit(Duration timeout, Time now) {
  if (length_ == 0 && now - last_left_ > kEmptyFor) {
    limit_.reset();
    slow_lead_ = 0;
  }
  // A queue is no obstacle to a far more patient call. Nor are calls that are stuck, with none leaving.
  const bool applies = last_slow_wait_ > kTargetShare * timeout && now - last_slow_ < timeout;
  if (limit_ && applies && length_ >= *limit_) return std::nullopt;
  return Ticket{.issued = now, .timeout = timeout, .ahead = length_++};
}

void Admission::Leave(const Ticket& ticket, Time now) {
  const Duration wait = now - ticket.issued;
  const double share = wait < ticket.timeout ? Seconds(wait) / Seconds(ticket.timeout) : 1;
  if (share < 1 && ticket.ahead < kLeastLimit) unqueued_share_ = std::min(share, kMostUnqueuedShare);
  if (now - last_slow_ > kTimeoutsRemembered * ticket.timeout) limit_.reset();
  const bool slow =
      share > std::max(limit_ ? kTargetShare : kStandingShare, kRoomAboveUnqueued * unqueued_share_);
  if (slow) {
    last_slow_ = now;
    last_slow_wait_ = wait;
  }
  slow_lead_ = std::clamp(slow_lead_ + (slow ? 1 : -1), 0, kMajority);
  if (slow_lead_ == kMajority) limit_ = std::min<double>(limit_.value_or(length_), ticket.ahead + 1);
  if (limit_) limit_ = std::max(*limit_ + (slow ? -kStep : kStep), kLeastLimit);
  --length_;
  last_left_ = now;
}

}  // namespace rangewell::client
