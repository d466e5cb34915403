// Owns the records of a node's replicas. It finds one by its version, and lists those of a shard without
// looking at any other.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "storage/index/replica_tree.h"

namespace rangewell::storage {

// Its user has a lock around it.
class Index {
 public:
  Index() = default;
  Index(const Index&) = delete;
  ~Index();

  size_t size() const { return all_.size(); }
  Replica* Find(const Version& version) const { return all_.Find(version); }
  Replica* any() const { return all_.empty() ? nullptr : &all_.front(); }

  // It is for a user that lets nobody wait meanwhile. `visit` neither adds nor erases.
  void ForEach(absl::FunctionRef<void(Replica&)> visit) const;

  // Null if that version is listed already.
  Replica* Add(Replica::Ptr replica);
  void Erase(Replica& replica);
  // It lists none of them any more, but each must still be erased.
  void Forget() { all_ = {}, shards_ = std::vector<ReplicaTree>(shards_.size()); }

  // There is one shard at first. A change passes over all replicas, so it is for a node that has few.
  void SetShardCount(size_t count);
  size_t shard_count() const { return shards_.size(); }
  const ReplicaTree& shard(uint32_t index) const { return shards_.at(index); }

 private:
  ReplicaTree& ShardFor(const Replica& replica) {
    return shards_[ShardOf(replica.key_hash(), shards_.size())];
  }

  ReplicaTree all_;
  std::vector<ReplicaTree> shards_{1};
};

}  // namespace rangewell::storage
