// The replicas that clients have pinned, until when, and what that costs each namespace.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "storage/index/replica.h"

namespace rangewell::storage {

// Its user has a lock around it.
class ClientPins {
 public:
  // It shortens no pin. `cost` counts only for a replica that has none.
  void Add(Replica& replica, Time until, uint64_t cost);
  void Remove(Replica& replica);

  Time Until(const Replica& replica) const;  // kLongAgo if it has none.
  uint64_t cost() const { return cost_; }
  uint64_t CostTo(uint64_t mark) const;
  uint64_t BytesOf(uint64_t mark) const;

  Time next_end() const { return by_end_.empty() ? kNever : by_end_.begin()->first; }
  std::optional<Version> NextEnded(Time now) const;
  // One of the namespace that has pinned the most.
  std::optional<Version> OfLargest() const;

 private:
  struct Lease {
    Time until;
    uint64_t cost = 0;
  };
  struct Share {
    uint64_t cost = 0;
    uint64_t bytes = 0;
  };

  absl::btree_map<Version, Lease> leases_;
  absl::btree_set<std::pair<Time, Version>> by_end_;
  absl::btree_map<uint64_t, Share> shares_;  // By mark.
  uint64_t cost_ = 0;
};

}  // namespace rangewell::storage
