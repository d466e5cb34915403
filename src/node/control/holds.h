// Which of a node's replicas are held: see meta/log/gaps.h.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/ids.h"
#include "base/limits.h"
#include "base/stamp.h"

namespace rangewell::node {

// One thread sets them, before the leases that rest on them. Any may ask, after it has asked for its lease.
class Holds {
 public:
  enum Standing : uint8_t { kFree, kHeld, kOffered };  // The last is listed, but not served yet.
  struct Shard {
    uint64_t before = 0;  // What was put in an earlier epoch is not free.
    bool offered = false;
  };

  void Set(std::span<const Shard> shards) {
    bool any = false;
    for (size_t i = 0; i < shards.size(); ++i) {
      if (before_[i] != shards[i].before) before_[i] = shards[i].before, ++changes_;
      if (offered_[i] != shards[i].offered) offered_[i] = shards[i].offered;
      any |= shards[i].before != 0;
    }
    const size_t count = any ? shards.size() : 0;
    if (shards_.exchange(count) != count) ++changes_;
  }

  bool any() const { return shards_ != 0; }
  uint64_t changes() const { return changes_; }  // Of what is free. For the thread that sets them.
  Standing Of(uint64_t key_hash, Stamp put) const {
    const size_t shards = shards_;
    if (shards == 0) return kFree;
    const uint32_t shard = ShardOf(key_hash, shards);
    if (put.epoch >= before_[shard]) return kFree;
    return offered_[shard] ? kOffered : kHeld;
  }

 private:
  uint64_t changes_ = 0;
  std::atomic<size_t> shards_ = 0;  // Or 0, if none has a hold.
  std::array<std::atomic<uint64_t>, kMaxShards> before_{};
  std::array<std::atomic<bool>, kMaxShards> offered_{};
};

}  // namespace rangewell::node
