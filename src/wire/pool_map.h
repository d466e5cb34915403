// What everyone works out from a PoolMap in the same way, so that it need not be agreed on.
#pragma once

#include "base/limits.h"
#include "base/time.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

using Member = PoolMap::Member;

// Each gives null if there is no such member.
const Member* FindMember(const PoolMap& map, uint64_t id);
const Member* OwnerOf(const PoolMap& map, uint32_t shard);

// The member that should own the shard, by rendezvous hashing: one member joining or leaving moves only its
// own share. Members that are leaving or cut off are passed over.
const Member* PreferredFor(const PoolMap& map, uint32_t shard);
// Who should own it next. That is the preferred member, but an owner that is leaving or cut off has no time
// to feed any other than its standby.
const Member* HeirOf(const PoolMap& map, uint32_t shard);

// The seed with which a new member would leave the shards most evenly spread, of a few hundred tried. With a
// random one, the busiest of four members would have about 15% more than its share of 256 shards.
uint64_t EvenestSeed(const PoolMap& map, const std::string& address);

// The member that would own the shard next, which is why it keeps a mirror of it. Unless the shard is on its
// way to the preferred member, it is in another failure domain than the owner, if any member is.
const Member* StandbyOf(const PoolMap& map, uint32_t shard);
// The one that stood by until that one joined. It keeps its mirror for a lease, while the other copies one.
const Member* FormerStandbyOf(const PoolMap& map, uint32_t shard);

// The pool's settings, or safer ones for as long as every member asks for them. See
// meta/ownership/settings.h.
uint32_t ReplicasOf(const PoolMap& map);
bool Sheds(const PoolMap& map);
Duration OutageLimitOf(const PoolMap& map);
// Each is unset unless all of them name the same.
PoolMap::Settings CommonWishes(const google::protobuf::RepeatedPtrField<Member>& servers);

inline constexpr int kSaltBits = 20;

// Differs for any two maps that a client could confuse.
inline uint64_t Fingerprint(const PoolMap& map) {
  return map.pool_id() + (map.version() << kSaltBits) + map.salt();
}

// Whether `fingerprint` is that of a later map of the same pool. Pools' ids are random, and so far apart.
inline bool IsLaterVersion(uint64_t fingerprint, const PoolMap& map) {
  return ((fingerprint - map.pool_id()) >> kSaltBits) - map.version() - 1 < UINT16_MAX;
}

}  // namespace rangewell::wire
