#include "node/store/expirer.h"

#include "node/store/pinning.h"

namespace rangewell::node {
namespace {

constexpr Duration kOverdueAfter = 200ms;
constexpr size_t kDroppedAtOnce = 128;  // Readers wait meanwhile.

}  // namespace

void Store::Expirer::SetClocks(std::span<const uint32_t> shards, const ClockReading& reading) {
  std::lock_guard lock(mutex_);
  expiries_.SetClocks(shards, reading);
}

void Store::Expirer::FollowShards() {
  expiries_.Reset(index_.shard_count());
  index_.ForEach([&](const Replica& replica) {
    if (replica.published()) expiries_.Add(replica);
  });
}

void Store::Expirer::ExpectExpiry(const Replica& replica) {
  ReportExpired(2);  // So the news that waits shrinks, however fast replicas come.
  expiries_.Add(replica);
  NoteExpiry(replica.key(), replica.origin().expires_ms);
}

void Store::Expirer::ReportExpired(size_t most) {
  for (; most > 0 && !expired_.empty(); --most, expired_.pop_front()) {
    // A writer can give the version to a later put.
    if (index_.Find(expired_.front().version) == nullptr) store_.NoteLoss(std::move(expired_.front()));
  }
}

void Store::Expirer::ExpectRelay(std::string_view key, uint64_t expires_ms) {
  std::lock_guard lock(mutex_);
  NoteExpiry(key, expires_ms);
}

void Store::Expirer::NoteExpiry(std::string_view key, uint64_t expires_ms) {
  const Time expires = expiries_.TimeOf(key, expires_ms);
  if (expires >= next_expiry_) return;
  next_expiry_ = expires;
  leases_.SetSweepOverdueAt(expires - expiries_.longest_doubt() + kOverdueAfter);
  hooks_.on_earlier_expiry();
}

bool Store::Expirer::HasExpired(const Version& version, Time now) {
  const auto relay = relays_.Peek(version);
  std::lock_guard lock(mutex_);
  if (const Replica* replica = store_.FindPublished(version))
    return now >= expiries_.EndOfService(replica->key(), replica->origin().expires_ms);
  return relay && now >= expiries_.EndOfService(relay->options().key, relay->options().expires_ms);
}

Time Store::Expirer::SweepExpired(size_t most) {
  const Time next_pin = store_.pinning().EndExpired();
  const auto relays = relays_.List();
  std::vector<Relay*> expired_relays;
  std::vector<ObjectRef> expired;  // Freed after the lock is released.
  std::unique_lock lock(mutex_);
  const Time now = hooks_.now();
  for (const Version& version : expiries_.Due(now, kDroppedAtOnce)) {
    ++expirations_;
    Replica& replica = *store_.FindPublished(version);
    expired_.push_back({std::string(replica.key()), version, /*evicted=*/true});
    expired.push_back(store_.Unlist(replica, ReplicaEvent::kExpired));
  }
  ReportExpired(most);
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
  // Only the news is paced. What has expired would otherwise take the room of what has not.
  next = std::min(next, next_pin);
  if (next <= now) hooks_.on_earlier_expiry();
  return expired_.empty() ? next : kLongAgo;
}

}  // namespace rangewell::node
