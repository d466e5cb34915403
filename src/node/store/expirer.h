// How a Store drops what has expired. Reads look at no expiry unless a sweep is overdue, as after a pause or
// when a million objects expire together. See journal/expiry.md.
#pragma once

#include <deque>

#include "node/control/expiries.h"
#include "node/store.h"

namespace rangewell::node {

class Store::Expirer {
 public:
  explicit Expirer(Store& store) : store_(store) {}

  // These three are for the thread that sets the leases and publishes replicas. A sweep follows SetClocks. It
  // drops the relays and a batch of the replicas that have expired, and gives TakeLosses up to `most` of
  // those that have gone so. It ends pins too. It says when there is more to do, or kNever.
  void SetClocks(std::span<const uint32_t> shards, const ClockReading& reading);
  Time SweepExpired(size_t most);
  void ExpectRelay(std::string_view key, uint64_t expires_ms);  // Before it is opened.
  bool HasExpired(const Version& version, Time now);

  // The rest are for the store and its other parts, which hold its lock.
  void ExpectExpiry(const Replica& replica);  // For each that is published.
  void Remove(const Replica& replica) { expiries_.Remove(replica); }
  void FollowShards();  // Their number has been set.
  void ForgetUnreported() { expired_.clear(); }
  uint64_t expirations() const { return expirations_; }

 private:
  // These are called with the store's lock held.
  void NoteExpiry(std::string_view key, uint64_t expires_ms);
  void ReportExpired(size_t most);

  // The store, and what this uses of it.
  Store& store_;
  const Hooks& hooks_ = store_.hooks_;
  std::mutex& mutex_ = store_.mutex_;
  storage::Index& index_ = store_.index_;
  RelayCache& relays_ = store_.relays_;
  Leases& leases_ = store_.leases_;

  // The store's lock guards these.
  Expiries expiries_;  // It has every published replica that expires.
  Time next_expiry_ = kNever;
  std::deque<Loss> expired_;  // Their owners know that they have expired, so this news can wait.
  uint64_t expirations_ = 0;
};

}  // namespace rangewell::node
