// What a node may serve: the shards that are current, while its lease runs. It has missed no remove in those.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "base/ids.h"
#include "base/limits.h"

namespace rangewell::node {

// One thread sets them, and any may ask. A reader asks before it finds its replica: a lease that came between
// the two could follow the drop of what it had found. Until they are set, the node belongs to no pool.
class Leases {
 public:
  // `current` says it of each shard. With none, nothing is served.
  void Set(Time end, const std::vector<bool>& current) {
    all_current_ = !current.empty() && std::ranges::count(current, false) == 0;
    // A shard that has ceased to be current must never be seen beside the new end.
    end_ = std::min(end_.load(), end);
    if (!all_current_) all_end_ = kLongAgo;
    for (size_t i = 0; i < std::max<size_t>(current.size(), 1); ++i)
      current_[i].store(i < current.size() && current[i], std::memory_order_release);
    shards_ = std::max<size_t>(current.size(), 1);
    SetEnd(end);
  }
  void SetEnd(Time end) {
    end_ = end;
    SetSweepOverdueAt(sweep_overdue_at_);
  }

  // From then on the node may still have copies that expired a while ago.
  void SetSweepOverdueAt(Time when) {
    sweep_overdue_at_ = when;
    all_end_ = all_current_ ? std::min(end_.load(), when) : kLongAgo;
  }

  // Whether all that the node has may be served. If not, a reader checks its own copy's lease and expiry.
  bool CoverAll(Time now) const { return now < all_end_.load(); }
  bool Cover(uint64_t key_hash, Time now) const {
    if (now >= end_.load()) return false;
    const size_t shards = shards_;
    return shards == 0 || current_[ShardOf(key_hash, shards)].load();
  }

 private:
  bool all_current_ = true;  // These two belong to the thread that sets them.
  Time sweep_overdue_at_ = kNever;
  std::atomic<Time> end_ = kNever;
  std::atomic<Time> all_end_ = kNever;
  std::atomic<size_t> shards_ = 0;
  std::array<std::atomic<bool>, kMaxShards> current_{};
};

}  // namespace rangewell::node
