#include "meta/repair/repair_queue.h"

#include <utility>

namespace rangewell::meta {
namespace {

// The shards find their objects in no particular order, so the first to be found wait for the others.
constexpr Duration kGatherFor = 20ms;
constexpr Duration kRetryBusyAfter = 50ms;
constexpr Duration kRetryAfter = 500ms;
// So that a million objects without room cost no more of each second than ten thousand.
constexpr Duration kRetryLaterPerObject = 100us;
constexpr int kAttemptsPerTurn = 64;

}  // namespace

void RepairQueue::Add(Ticket& ticket, Time last_used) {
  ticket.unlink();
  ticket.last_used = last_used;
  ready_.insert(ticket);
  ServeBy(loop_.Now() + kGatherFor);
}

void RepairQueue::Wake() {
  if (!ready_.empty()) ServeBy(loop_.Now());
}

void RepairQueue::RetrySoon() {
  if (without_room_.empty()) return;
  retry_at_ = loop_.Now();
  ServeBy(retry_at_);
}

void RepairQueue::ServeBy(Time when) {
  if (when >= serve_at_) return;
  serve_at_ = when;
  timer_->Set(when, [this] { Serve(); });
}

void RepairQueue::Serve() {
  const Time now = loop_.Now();
  serve_at_ = kNever;
  if (ready_.empty() && now >= retry_at_) {
    ready_.swap(without_room_);
    retry_at_ = kNever;
    ++round_;
  }
  for (int i = 0; i < kAttemptsPerTurn && !ready_.empty(); ++i) {
    Ticket& ticket = *ready_.begin();
    const Outcome outcome = ticket.attempt();
    if (outcome == Outcome::kBusy) return ServeBy(now + kRetryBusyAfter);
    ticket.unlink();
    if (outcome == Outcome::kDone) continue;
    without_room_.insert(ticket);
    if (retry_at_ == kNever) retry_at_ = now + kRetryAfter;
    // Every review of an object adds it again, and must not put the retry off again.
    if (std::exchange(ticket.set_aside_in, round_) != round_) retry_at_ += kRetryLaterPerObject;
  }
  ServeBy(ready_.empty() ? retry_at_ : now);
}

}  // namespace rangewell::meta
