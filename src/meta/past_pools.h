// The pools that a meta server has given up for over.
//
// If the ledger holds one of them again, it has gone back in time, and a new pool must take that one's place.
// But the server may only have been shown another ledger for a while, such as an etcd member that was started
// as a cluster of its own. Its pool has then lost nothing, and a new one would cost every object.
#pragma once

#include <cstdint>
#include <map>

#include "wire/pool_map.h"

namespace rangewell::meta {

class PastPools {
 public:
  bool empty() const { return pools_.empty(); }
  bool Contains(uint64_t pool_id) const { return pools_.contains(pool_id); }

  // `revision` is the furthest that the pool's ledger is known to have gone. `missing` is a member that the
  // ledger did not know, if there was one.
  void Add(uint64_t pool_id, uint64_t revision, uint64_t missing) { pools_[pool_id] = {revision, missing}; }

  // The ledger holds this map, which may be empty. Says whether it is of a past pool that is back unharmed.
  bool Saw(const wire::PoolMap& map, uint64_t revision) {
    for (auto& [id, pool] : pools_) {
      if (id != map.pool_id() || wire::FindMember(map, pool.missing) != nullptr) pool.was_elsewhere = true;
    }
    const auto found = pools_.find(map.pool_id());
    if (found == pools_.end()) return false;
    // Other servers' writes may take a ledger that has lost some past the old revision, so it is judged once.
    if (!found->second.was_elsewhere || revision < found->second.revision) {
      found->second.revision = kForGood;
      return false;
    }
    pools_.erase(found);
    return true;
  }

  // Keys may have changed in the later pool, and a node that slept through it would bring back old versions.
  void NodesJoinedALaterPool() {
    for (auto& [id, pool] : pools_) pool.revision = kForGood;
  }

 private:
  static constexpr uint64_t kForGood = UINT64_MAX;

  struct Pool {
    uint64_t revision;
    uint64_t missing;
    bool was_elsewhere = false;  // The server is known to have been shown another ledger since.
  };

  std::map<uint64_t, Pool> pools_;
};

}  // namespace rangewell::meta
