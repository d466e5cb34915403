#include "wire/pool_map.h"

#include <gtest/gtest.h>

#include <map>

namespace rangewell::wire {
namespace {

constexpr uint32_t kShards = 256;

void Join(PoolMap& map, const std::string& address) {
  const uint64_t seed = EvenestSeed(map, address);
  Member& member = *map.add_members();
  member.set_id(map.members_size());
  member.set_seed(seed);
}

TEST(PoolMap, FourMembersShareTheShardsEvenlyWhateverTheirAddresses) {
  for (int pool = 0; pool < 50; ++pool) {
    PoolMap map;
    for (uint32_t shard = 0; shard < kShards; ++shard) map.add_shards();
    for (int i = 0; i < 4; ++i) Join(map, "10.0." + std::to_string(pool) + "." + std::to_string(i) + ":7400");
    std::map<uint64_t, uint32_t> shares;
    for (uint32_t shard = 0; shard < kShards; ++shard) ++shares[PreferredFor(map, shard)->id()];
    for (const auto& [member, share] : shares) EXPECT_LE(share, kShards / 4 * 105 / 100) << "pool " << pool;
  }
}

TEST(PoolMap, AShardsStandbyAndHeirAreInAnotherProcessThoughAllShareADomain) {
  PoolMap map;
  for (uint32_t shard = 0; shard < kShards; ++shard) map.add_shards();
  for (int i = 0; i < 6; ++i) {
    Join(map, "10.0.0.1:" + std::to_string(7400 + i));
    map.mutable_members(i)->set_process(i < 4 ? 1 : 0);
  }
  for (Member& owner : *map.mutable_members()) {
    for (uint32_t shard = 0; shard < kShards && owner.process() != 0; ++shard) {
      if (PreferredFor(map, shard) != &owner) continue;
      map.mutable_shards(static_cast<int>(shard))->set_owner(owner.id());
      const Member* standby = StandbyOf(map, shard);
      EXPECT_EQ(standby->process(), 0);
      owner.set_leaving(true);
      EXPECT_EQ(HeirOf(map, shard), standby);
      owner.set_leaving(false);
    }
  }
}

}  // namespace
}  // namespace rangewell::wire
