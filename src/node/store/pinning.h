// How a Store keeps what clients have pinned. See journal/pins.md.
//
// A pinned replica is taken out of the eviction policy, so nothing that makes room ever comes upon it. That
// is all: a spare stays one. Its pin is a time on this node's clock, which each copy of it is given.
#pragma once

#include "node/store.h"
#include "storage/eviction/client_pins.h"

namespace rangewell::node {

class Store::Pinning {
 public:
  explicit Pinning(Store& store) : store_(store) {}

  // Unless it `shortens`, a longer pin stays, but 0 ends one. `budget` limits the namespace's pinned bytes,
  // beside the node's own limits. Without one, none applies.
  Keeping PinFor(const Version& version, Duration span, std::optional<uint64_t> budget,
                 bool shortens = false);
  Time PinnedUntil(const Replica& visited) const { return client_pins_.Until(visited); }
  // Ends some of the pins whose time has come, and says when the next one's does.
  Time EndExpired();

  // The rest are for the store and its other parts, which hold its lock.
  void AddClientPin(Replica& replica, Time until);
  void EndClientPins();           // Some of those whose time has come.
  void EndPinsForPuts();          // And those that leave puts less than their share of the node.
  bool BreakOne();                // Of the namespace that has most. False if there is none.
  void Remove(Replica& replica);  // It is being taken off the list.
  uint64_t cost() const { return client_pins_.cost(); }
  uint64_t broken_pins() const { return broken_pins_; }

 private:
  // These are called with the store's lock held.
  uint64_t CostOfPin(const Replica& replica) const;
  void EndClientPin(Replica& replica);

  // The store, and what this uses of it.
  Store& store_;
  const Hooks& hooks_ = store_.hooks_;
  std::mutex& mutex_ = store_.mutex_;
  const std::shared_ptr<Arena>& arena_ = store_.arena_;
  const std::unique_ptr<Disk>& disk_ = store_.disk_;

  // The store's lock guards these.
  storage::ClientPins client_pins_;  // The policy has none of them.
  uint64_t broken_pins_ = 0;
};

}  // namespace rangewell::node
