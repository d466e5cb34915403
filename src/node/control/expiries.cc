#include "node/control/expiries.h"

#include <algorithm>
#include <utility>

namespace rangewell::node {
namespace {

// Of the 2 s that are promised, the rest is for an overdue sweep.
constexpr Duration kServedLateFor = 1700ms;

// Past the year 2109, a sum of times could overflow.
Duration SinceEpoch(uint64_t unix_ms) {
  return std::chrono::milliseconds(std::min(unix_ms, uint64_t{1} << 42));
}

}  // namespace

// A heartbeat that was held up says little. What was known before then still holds, less what this node's
// clock may have gained since.
void Expiries::SetClock(uint32_t shard, const ClockReading& reading) {
  const Duration least = SinceEpoch(reading.unix_ms) - reading.heard.time_since_epoch();
  const Duration most = least + (reading.heard - std::clamp(reading.asked, kLongAgo, reading.heard)) + 1ms;
  Shard& clock = shards_.at(shard);
  const Duration since = reading.heard - std::exchange(clock.read_at, reading.heard);
  const Duration known = clock.to_unix_time ? *clock.to_unix_time - (WithClockMargin(since) - since) : least;
  const Duration ceiling =
      clock.to_unix_time ? known + clock.spread + 2 * (WithClockMargin(since) - since) : most;
  clock.to_unix_time = std::clamp(known, least, most);
  clock.spread = std::clamp(ceiling, least, most) - *clock.to_unix_time;
  clock.margin = WithClockMargin(reading.next_within) - reading.next_within;
}

void Expiries::SetClocks(std::span<const uint32_t> shards, const ClockReading& reading) {
  for (const uint32_t shard : shards) SetClock(shard, reading);
  longest_doubt_ = 0s;
  for (const Shard& shard : shards_) longest_doubt_ = std::max(longest_doubt_, shard.Doubt());
}

Duration Expiries::Shard::Doubt() const { return std::max<Duration>(spread + margin - kServedLateFor, 0s); }

Time Expiries::EndOfService(std::string_view key, uint64_t expires_ms) const {
  return TimeOf(key, expires_ms) - shards_[ShardOfKey(key)].Doubt();
}

Time Expiries::Shard::TimeOf(uint64_t expires_ms) const {
  return to_unix_time ? std::min(kNever, Time(SinceEpoch(expires_ms) - *to_unix_time + margin)) : kNever;
}

Time Expiries::TimeOf(std::string_view key, uint64_t expires_ms) const {
  return expires_ms != 0 ? shards_[ShardOfKey(key)].TimeOf(expires_ms) : kNever;
}

void Expiries::Add(const storage::Replica& replica) {
  if (const uint64_t expires_ms = replica.origin().expires_ms)
    shards_[ShardOfKey(replica.key())].replicas.emplace(expires_ms, replica.version);
}

void Expiries::Remove(const storage::Replica& replica) {
  if (const uint64_t expires_ms = replica.origin().expires_ms)
    shards_[ShardOfKey(replica.key())].replicas.erase({expires_ms, replica.version});
}

std::vector<Version> Expiries::Due(Time now, size_t most) const {
  std::vector<Version> due;
  for (const Shard& shard : shards_) {
    for (const auto& [expires_ms, version] : shard.replicas) {
      if (due.size() == most || now < shard.TimeOf(expires_ms)) break;
      due.push_back(version);
    }
  }
  return due;
}

Time Expiries::next() const {
  Time earliest = kNever;
  for (const Shard& shard : shards_) {
    if (!shard.replicas.empty()) earliest = std::min(earliest, shard.TimeOf(shard.replicas.begin()->first));
  }
  return earliest;
}

}  // namespace rangewell::node
