// Until when a node may serve each shard. A node that has a lease has missed no remove.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "base/ids.h"
#include "base/limits.h"

namespace rangewell::node {

// One thread sets them, and any may ask. A reader asks before it finds its replica: a lease that came between
// the two could follow the drop of what it had found.
class Leases {
 public:
  // With none, the node belongs to no pool.
  void Set(std::span<const Time> ends) {
    first_end_ = ends.empty() ? kNever : std::ranges::min(ends);
    const Time earliest = std::min(first_end_, sweep_overdue_at_);
    all_end_ = std::min(all_end_.load(), earliest);
    std::ranges::copy(ends, ends_.begin());
    shards_ = ends.size();
    all_end_ = earliest;
  }

  // From then on the node may still have copies that expired a while ago.
  void SetSweepOverdueAt(Time when) { all_end_ = std::min(first_end_, sweep_overdue_at_ = when); }

  // Whether all that the node has may be served. If not, a reader checks its own copy's lease and expiry.
  bool CoverAll(Time now) const { return now < all_end_.load(); }
  bool Cover(uint64_t key_hash, Time now) const {
    const size_t shards = shards_;
    return shards == 0 || now < ends_[ShardOf(key_hash, shards)].load();
  }

 private:
  Time first_end_ = kNever;  // These two belong to the thread that sets them.
  Time sweep_overdue_at_ = kNever;
  std::atomic<Time> all_end_ = kNever;
  std::atomic<size_t> shards_ = 0;
  std::array<std::atomic<Time>, kMaxShards> ends_{};
};

}  // namespace rangewell::node
