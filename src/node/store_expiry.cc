// How a Store drops what has expired. Reads look at no expiry unless a sweep is overdue, as after a pause or
// when a million objects expire together. See journal/expiry.md.
#include "node/store.h"

namespace rangewell::node {
namespace {

constexpr Duration kOverdueAfter = 200ms;

}  // namespace

void Store::SetClocks(std::span<const uint32_t> shards, const ClockReading& reading) {
  std::lock_guard lock(mutex_);
  expiries_.SetClocks(shards, reading);
}

void Store::ExpectExpiry(const Replica& replica) {
  expiries_.Add(replica);
  NoteExpiry(replica.key(), replica.origin().expires_ms);
}

void Store::ExpectRelay(std::string_view key, uint64_t expires_ms) {
  std::lock_guard lock(mutex_);
  NoteExpiry(key, expires_ms);
}

void Store::NoteExpiry(std::string_view key, uint64_t expires_ms) {
  const Time expires = expiries_.TimeOf(key, expires_ms);
  if (expires >= next_expiry_) return;
  next_expiry_ = expires;
  leases_.SetSweepOverdueAt(expires - expiries_.longest_doubt() + kOverdueAfter);
  hooks_.on_earlier_expiry();
}

bool Store::HasExpired(const Version& version, Time now) {
  const auto relay = relays_.Peek(version);
  std::lock_guard lock(mutex_);
  if (const Replica* replica = FindPublished(version))
    return now >= expiries_.EndOfService(replica->key(), replica->origin().expires_ms);
  return relay && now >= expiries_.EndOfService(relay->options().key, relay->options().expires_ms);
}

Time Store::SweepExpired(size_t most) {
  const auto relays = relays_.List();
  std::vector<Relay*> expired_relays;
  std::vector<Pin> expired;  // Freed after the lock is released.
  std::unique_lock lock(mutex_);
  const Time now = hooks_.now();
  for (const Version& version : expiries_.Due(now, most)) {
    ++stats_.expirations;
    expired.push_back(Lose(*FindPublished(version), ReplicaEvent::kExpired));
  }
  Time next = expiries_.next();
  for (const auto& relay : relays) {
    const Time expires = expiries_.TimeOf(relay->options().key, relay->options().expires_ms);
    if (now >= expires) {
      expired_relays.push_back(relay.get());
    } else {
      next = std::min(next, expires);
    }
  }
  next_expiry_ = next;
  lock.unlock();
  for (Relay* relay : expired_relays) relays_.Lose(*relay);
  lock.lock();
  leases_.SetSweepOverdueAt(next_expiry_ - expiries_.longest_doubt() + kOverdueAfter);
  return next;
}

}  // namespace rangewell::node
