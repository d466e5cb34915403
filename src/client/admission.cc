#include "client/admission.h"

#include <algorithm>

namespace rangewell::client {
namespace {

// A call is slow once it has used this part of its timeout. Offered k times what it can serve, a client admits
// calls that wait k times as long, so the rest of the timeout is room for an overload of up to five times.
constexpr int kTargetsPerTimeout = 5;
// CoDel takes one prompt packet to show that the queue is gone. But calls overtake each other, and reads from
// this host's own node are prompt however full the link is. So it goes by the majority.
constexpr int kStandingLead = 8;

}  // namespace

std::optional<Admission::Ticket> Admission::Admit(Duration timeout, Time now) {
  const Duration target = timeout / kTargetsPerTimeout;
  // Calls that are stuck at a silent node are old too, but none of them is leaving, and they delay nobody.
  const bool standing = slow_lead_ >= kStandingLead && now - last_slow_ < target;
  if (standing && now - queue_.begin()->second > target) return std::nullopt;
  queue_.emplace(++tickets_, now);
  return Ticket{.number = tickets_, .slow_after = now + target};
}

void Admission::Leave(const Ticket& ticket, Time now) {
  if (now > ticket.slow_after) {
    slow_lead_ = std::min(slow_lead_ + 1, 2 * kStandingLead);
    last_slow_ = now;
    // The queue has moved past the older calls, so they are waiting for something else.
    queue_.erase(queue_.begin(), queue_.upper_bound(ticket.number));
  } else {
    slow_lead_ = std::max(slow_lead_ - 1, 0);
    queue_.erase(ticket.number);
  }
  if (queue_.empty()) slow_lead_ = 0;
}

}  // namespace rangewell::client
