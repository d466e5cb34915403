#include "wire/pool_map.h"

#include "base/ids.h"

namespace rangewell::wire {

const Member* FindMember(const PoolMap& map, uint64_t id) {
  for (const Member& member : map.members()) {
    if (member.id() == id) return &member;
  }
  return nullptr;
}

const Member* OwnerOf(const PoolMap& map, uint32_t shard) {
  return FindMember(map, map.shards(static_cast<int>(shard)).owner());
}

const Member* PreferredFor(const PoolMap& map, uint32_t shard, uint64_t except) {
  const Member* best = nullptr;
  uint64_t best_score = 0;
  for (const Member& member : map.members()) {
    if (member.leaving() || member.id() == except) continue;
    // By address, so that a server that restarts gets the same shards back.
    uint64_t score = Scramble(StableHash(member.address()) + shard);
    if (best == nullptr || score > best_score) {
      best = &member;
      best_score = score;
    }
  }
  return best;
}

const Member* StandbyOf(const PoolMap& map, uint32_t shard) {
  return PreferredFor(map, shard, map.shards(static_cast<int>(shard)).owner());
}

}  // namespace rangewell::wire
