#include "meta/index/pin_mender.h"

namespace rangewell::meta {
namespace {

constexpr Duration kMargin = 2s;  // Holders that took the same pin differ by about a round trip.
constexpr Duration kStepEvery = 250ms;
constexpr size_t kKeysPerStep = 16;

}  // namespace

void PinMender::TakeListing(Entry& entry, NodeId node, Duration pinned_for) {
  if (pinned_for == 0s && entry.pinned_until == kLongAgo) return;
  const Time listed = loop_.Now() + pinned_for;
  const bool longer = pinned_for > 0s && listed > entry.pinned_until + kMargin;
  bool differs = longer || listed + kMargin < entry.pinned_until;
  if (longer && !entry.pin_was_ended) {
    // Those that have yet to list theirs are compared when they do.
    catalog_.NotePin(entry, listed);
    differs = std::ranges::any_of(
        entry.copies, [&](const Copy& copy) { return copy.node != node && catalog_.IsListed(copy); });
  }
  if (differs) Enqueue({entry.key, entry.serial});
}

void PinMender::Enqueue(Due due) {
  if (!serials_due_.insert(due.serial).second) return;
  due_.push_back(std::move(due));
  if (!timer_->pending()) timer_->Set(loop_.Now() + kStepEvery, [this] { MendSome(); });
}

void PinMender::MendSome() {
  for (size_t left = std::min(due_.size(), kKeysPerStep); left > 0; --left) {
    const Due due = std::move(due_.front());
    due_.pop_front();
    Mend(due);
  }
  if (!due_.empty()) timer_->Set(loop_.Now() + kStepEvery, [this] { MendSome(); });
}

// If no holder is left to tell, the next that lists the object is compared afresh.
void PinMender::Mend(const Due& due) {
  serials_due_.erase(due.serial);
  Entry* entry = catalog_.Find(due.key, due.serial);
  if (entry == nullptr || entry->phase != Entry::kLive || entry->Count(Copy::kHeld) == 0 ||
      (entry->pinned_until <= loop_.Now() && !entry->pin_was_ended))
    return;
  if (!catalog_.services().membership.confirmed()) return Enqueue(due);

  calls_.Mend(*entry, lifetime_.Guard([this, due](const wire::Message& answer) {
    const wire::Answer outcome = answer.response().answer();
    if (outcome == wire::RETRY || outcome == wire::QUEUED) Enqueue(due);
  }));
}

}  // namespace rangewell::meta
