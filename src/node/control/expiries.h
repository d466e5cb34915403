// When a node's copies expire.
//
// An expiry is a time on the clock of the shard's owner. The node's own idea of the date plays no part: it
// learns each owner's from the heartbeats, and counts on from there while it hears none.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <span>
#include <vector>

#include "base/limits.h"
#include "storage/index/replica.h"

namespace rangewell::node {

// A server's clock showed `unix_ms` at some moment between these two times of the node's.
struct ClockReading {
  uint64_t unix_ms = 0;
  Time asked;
  Time heard;
  Duration next_within = kSilenceLimit;
};

// Its user has a lock around it.
class Expiries {
 public:
  void Reset(size_t shard_count) { shards_ = std::vector<Shard>(shard_count); }
  void SetClock(uint32_t shard, const ClockReading& reading);
  void SetClocks(std::span<const uint32_t> shards, const ClockReading& reading);

  // The node's own time for that expiry. It is kNever for none, and until the shard's clock is known.
  Time TimeOf(std::string_view key, uint64_t expires_ms) const;

  // From when it must not be served. That is sooner if the owner's clock is known only roughly.
  Time EndOfService(std::string_view key, uint64_t expires_ms) const;
  Duration longest_doubt() const { return longest_doubt_; }  // By how much, at most.

  // For published replicas. Both do nothing for one that never expires.
  void Add(const storage::Replica& replica);
  void Remove(const storage::Replica& replica);

  std::vector<Version> Due(Time now, size_t most) const;
  Time next() const;  // Or kNever.

 private:
  struct Shard {
    Time TimeOf(uint64_t expires_ms) const;
    Duration Doubt() const;

    std::optional<Duration> to_unix_time;  // It errs on the low side, so that nothing expires early.
    Duration spread{};                     // The most by which it errs.
    Duration margin{};  // What this node's clock may have gained since the last heartbeat before a put.
    Time read_at;
    absl::btree_set<std::pair<uint64_t, Version>> replicas;
  };

  size_t ShardOfKey(std::string_view key) const { return ShardOf(StableHash(key), shards_.size()); }

  std::vector<Shard> shards_{1};
  Duration longest_doubt_{};
};

}  // namespace rangewell::node
