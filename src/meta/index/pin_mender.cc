#include "meta/index/pin_mender.h"

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr Duration kMargin = 2s;  // Holders that took the same pin differ by about a round trip.
constexpr Duration kStepEvery = 250ms;
constexpr size_t kKeysPerStep = 16;

}  // namespace

Respond PinMender::Noting(const wire::ObjectCall& pin, const Entry& entry, Respond respond) {
  return [this, key = entry.key, serial = entry.serial, span = wire::FromPinMillis(pin.pin_ms()),
          respond = std::move(respond)](wire::Message answer) {
    if (answer.response().answer() == wire::OK && catalog_.Find(key, serial) != nullptr) {
      Catalog::KnownPin& known = catalog_.known_pins()[serial];
      known.until = span > 0s ? std::max(known.until, loop_.Now() + span) : loop_.Now();
      known.was_ended |= span == 0s;
    }
    respond(std::move(answer));
  };
}

void PinMender::TakeListing(const Entry& entry, NodeId node, Duration pinned_for) {
  if (pinned_for == 0s && !catalog_.known_pins().contains(entry.serial)) return;
  Catalog::KnownPin& known = catalog_.known_pins()[entry.serial];
  const Time listed = loop_.Now() + pinned_for;
  bool differs = listed + kMargin < known.until;
  if (known.was_ended) {
    differs |= pinned_for > 0s && known.until <= loop_.Now();
  } else if (listed > known.until + kMargin) {
    // Those that have yet to list theirs are compared when they do.
    known.until = listed;
    differs = std::ranges::any_of(
        entry.copies, [&](const Copy& copy) { return copy.node != node && catalog_.IsListed(copy); });
  }
  if (differs) Enqueue({entry.key, entry.serial});
}

void PinMender::Enqueue(Due due) {
  const auto known = catalog_.known_pins().find(due.serial);
  if (known == catalog_.known_pins().end() || std::exchange(known->second.due, true)) return;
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
  Entry* entry = catalog_.Find(due.key, due.serial);
  if (entry == nullptr) return;
  Catalog::KnownPin& known = catalog_.known_pins()[due.serial];
  known.due = false;
  const Duration left = std::max(known.until, loop_.Now()) - loop_.Now();
  if (entry->phase != Entry::kLive || entry->Count(Copy::kHeld) == 0 || (left == 0s && !known.was_ended))
    return;
  if (!catalog_.services().membership.confirmed()) return Enqueue(due);

  wire::ObjectCall call;
  call.set_kind(wire::ObjectCall::PIN);
  call.set_pin_ms(wire::ToPinMillis(left));
  calls_.Handle(call, *entry, lifetime_.Guard([this, due](const wire::Message& answer) {
    const wire::Answer outcome = answer.response().answer();
    if (outcome == wire::RETRY || outcome == wire::QUEUED) Enqueue(due);
  }));
}

}  // namespace rangewell::meta
