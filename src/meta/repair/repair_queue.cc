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
// Beginning a copy takes connections and processor time, and thousands at once would starve reads. So the
// whole pool has only so many that are new. An older one is waiting for a link, where it gives way to reads.
constexpr size_t kMaxNewCopies = 64;
constexpr size_t kMinNewCopiesPerServer = 4;
constexpr Duration kNewFor = 100ms;

}  // namespace

void RepairQueue::Add(Ticket& ticket, Time last_used) {
  ticket.unlink();
  ticket.last_used = last_used;
  ready_.insert(ticket);
  ServeBy(loop_.Now() + kGatherFor);
}

void RepairQueue::NoteOrdered(const std::shared_ptr<void>& copy, int servers) {
  new_copies_.emplace_back(loop_.Now() + kNewFor, copy);
  max_new_copies_ = std::max(kMinNewCopiesPerServer, kMaxNewCopies / std::max(servers, 1));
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
  std::erase_if(new_copies_, [&](const auto& copy) { return now >= copy.first || copy.second.expired(); });
  for (int i = 0; i < kAttemptsPerTurn && !ready_.empty(); ++i) {
    if (new_copies_.size() >= max_new_copies_) return ServeBy(new_copies_.front().first);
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
