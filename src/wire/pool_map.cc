#include "wire/pool_map.h"

#include <numeric>

#include "base/ids.h"

namespace rangewell::wire {
namespace {

constexpr uint64_t kSeedsTried = 256;

uint64_t Score(uint64_t seed, uint32_t shard) { return Scramble(seed + shard); }

// Of the members other than `owner`, if that is given. Those in other domains than its go first, and its
// fellow threads last.
const Member* HighestFor(const PoolMap& map, uint32_t shard, const Member* owner, bool even_cut_off,
                         const Member* except = nullptr) {
  const Member* best = nullptr;
  std::tuple<bool, bool, uint64_t> best_rank;
  for (const Member& member : map.members()) {
    if (member.leaving() || (member.cut_off() && !even_cut_off) || &member == owner || &member == except)
      continue;
    const bool fellow = owner != nullptr && owner->process() != 0 && member.process() == owner->process();
    const std::tuple rank(!fellow, owner != nullptr && member.domain() != owner->domain(),
                          Score(member.seed(), shard));
    if (best == nullptr || rank > best_rank) {
      best = &member;
      best_rank = rank;
    }
  }
  return best;
}

}  // namespace

const Member* FindMember(const PoolMap& map, uint64_t id) {
  for (const Member& member : map.members()) {
    if (member.id() == id) return &member;
  }
  return nullptr;
}

const Member* OwnerOf(const PoolMap& map, uint32_t shard) {
  return FindMember(map, map.shards(static_cast<int>(shard)).owner());
}

const Member* PreferredFor(const PoolMap& map, uint32_t shard) {
  return HighestFor(map, shard, nullptr, /*even_cut_off=*/false);
}

const Member* HeirOf(const PoolMap& map, uint32_t shard) {
  const Member* owner = OwnerOf(map, shard);
  const bool going = owner != nullptr && (owner->leaving() || owner->cut_off());
  return HighestFor(map, shard, going ? owner : nullptr, /*even_cut_off=*/false);
}

uint64_t EvenestSeed(const PoolMap& map, const std::string& address) {
  struct Claim {
    uint64_t score = 0;
    size_t member = 0;
  };
  std::vector<Claim> claims(map.shards_size());
  for (int index = 0; index < map.members_size(); ++index) {
    if (map.members(index).leaving()) continue;
    for (uint32_t shard = 0; shard < claims.size(); ++shard) {
      const uint64_t score = Score(map.members(index).seed(), shard);
      if (score > claims[shard].score) claims[shard] = {score, static_cast<size_t>(index)};
    }
  }
  std::pair<uint64_t, uint64_t> best(UINT64_MAX, 0);  // The sum of the squares of the shares, and the seed.
  for (uint64_t attempt = 0; attempt < kSeedsTried; ++attempt) {
    const uint64_t seed = Scramble(StableHash(address) + attempt);
    std::vector<uint64_t> shares(map.members_size() + 1);
    for (uint32_t shard = 0; shard < claims.size(); ++shard)
      ++shares[Score(seed, shard) > claims[shard].score ? shares.size() - 1 : claims[shard].member];
    best =
        std::min(best, {std::inner_product(shares.begin(), shares.end(), shares.begin(), uint64_t{0}), seed});
  }
  return best.second;
}

const Member* StandbyOf(const PoolMap& map, uint32_t shard) {
  const Member* owner = OwnerOf(map, shard);
  const Member* standby = HeirOf(map, shard);
  if (standby == owner) standby = HighestFor(map, shard, owner, /*even_cut_off=*/false);
  // One that is cut off is better than none, since its trouble may be over.
  return standby != nullptr ? standby : HighestFor(map, shard, owner, /*even_cut_off=*/true);
}

const Member* FormerStandbyOf(const PoolMap& map, uint32_t shard) {
  return HighestFor(map, shard, OwnerOf(map, shard), /*even_cut_off=*/false, StandbyOf(map, shard));
}

uint32_t ReplicasOf(const PoolMap& map) {
  const uint32_t own = map.settings().replicas() != 0 ? map.settings().replicas() : kDefaultReplicas;
  const uint32_t wish = CommonWishes(map.members()).replicas();
  return wish <= map.max_domains() ? std::max(own, wish) : own;
}

bool Sheds(const PoolMap& map) {
  return map.settings().shedding() != PoolMap::Settings::OFF &&
         CommonWishes(map.members()).shedding() != PoolMap::Settings::OFF;
}

Duration OutageLimitOf(const PoolMap& map) {
  if (!map.settings().has_outage_limit()) return kDefaultOutageLimit;
  return std::chrono::seconds(map.settings().outage_limit().seconds());
}

PoolMap::Settings CommonWishes(const google::protobuf::RepeatedPtrField<Member>& servers) {
  PoolMap::Settings common = servers.empty() ? PoolMap::Settings() : servers[0].wishes();
  for (const Member& server : servers) {
    if (server.wishes().replicas() != common.replicas()) common.clear_replicas();
    if (server.wishes().shedding() != common.shedding()) common.clear_shedding();
    if (!server.wishes().has_outage_limit() ||
        server.wishes().outage_limit().seconds() != common.outage_limit().seconds())
      common.clear_outage_limit();
  }
  return common;
}

}  // namespace rangewell::wire
