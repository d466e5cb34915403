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
    const Time earliest = ends.empty() ? kNever : std::ranges::min(ends);
    all_end_ = std::min(all_end_.load(), earliest);
    std::ranges::copy(ends, ends_.begin());
    shards_ = ends.size();
    all_end_ = earliest;
  }

  bool CoverAll(Time now) const { return now < all_end_.load(); }
  bool Cover(uint64_t key_hash, Time now) const {
    const size_t shards = shards_;
    return shards == 0 || now < ends_[ShardOf(key_hash, shards)].load();
  }

 private:
  std::atomic<Time> all_end_ = kNever;
  std::atomic<size_t> shards_ = 0;
  std::array<std::atomic<Time>, kMaxShards> ends_{};
};

}  // namespace rangewell::node
