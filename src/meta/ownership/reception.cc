#include "meta/ownership/reception.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"

namespace rangewell::meta {

wire::NodeHeartbeat::Stance Reception::Peer::StanceTo(const wire::PoolMap& map) const {
  if (stance_to == map.pool_id() && stance_to != 0) return stance;
  return pool.id == 0 || pool.id == map.pool_id() ? wire::NodeHeartbeat::WILLING
                                                  : wire::NodeHeartbeat::UNDECIDED;
}

bool Reception::Note(uint64_t peer, const wire::NodeHeartbeat& heartbeat) {
  const Peer now{{heartbeat.pool_id(), heartbeat.generation(), heartbeat.shard_count()},
                 heartbeat.orphaned() && heartbeat.shard_count() > 0 && heartbeat.shard_count() <= kMaxShards,
                 heartbeat.stance_to(),
                 heartbeat.stance()};
  const auto [known, added] = peers_.try_emplace(peer);
  return std::exchange(known->second, now) != now || added;
}

Reception::Count Reception::Of(const wire::PoolMap& map) const {
  Count count;
  if (map.pool_id() == 0) return count;
  std::map<Identity, size_t> orphans;
  for (const auto& [id, peer] : peers_) {
    const bool own = peer.pool.id == map.pool_id();
    const wire::NodeHeartbeat::Stance stance = peer.StanceTo(map);
    if (stance == wire::NodeHeartbeat::WILLING) ++(own ? count.joined : count.willing);
    const bool later = stance == wire::NodeHeartbeat::SUPERSEDES || stance == wire::NodeHeartbeat::HAS_LEFT;
    if (stance == wire::NodeHeartbeat::REFUSES || later) ++(own ? count.rivals : count.refusing);
    count.later += later ? 1 : 0;
    if (stance == wire::NodeHeartbeat::HAS_LEFT && peer.orphaned) count.successor = peer.pool;
    if (peer.orphaned && !own) ++orphans[peer.pool];
  }
  const auto most = std::ranges::max_element(orphans, {}, [](const auto& pool) { return pool.second; });
  if (most != orphans.end()) count.orphaned = most->first;
  return count;
}

bool Reception::IsStranger(uint64_t peer, const wire::PoolMap& map) const {
  return map.pool_id() != 0 && peers_.at(peer).StanceTo(map) != wire::NodeHeartbeat::WILLING;
}

}  // namespace rangewell::meta
