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

}  // namespace
}  // namespace rangewell::wire
