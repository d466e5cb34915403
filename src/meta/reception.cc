#include "meta/reception.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"

namespace rangewell::meta {

wire::NodePulse::Stance Reception::Peer::StanceTo(const wire::PoolMap& map) const {
  if (stance_to == map.pool_id() && stance_to != 0) return stance;
  return pool.id == 0 || pool.id == map.pool_id() ? wire::NodePulse::WILLING : wire::NodePulse::UNDECIDED;
}

bool Reception::Note(uint64_t peer, const wire::NodePulse& pulse) {
  const Peer now{{pulse.pool_id(), pulse.generation(), pulse.shard_count()},
                 pulse.orphaned() && pulse.shard_count() > 0 && pulse.shard_count() <= kMaxShards,
                 pulse.stance_to(),
                 pulse.stance()};
  const auto [known, added] = peers_.try_emplace(peer);
  return std::exchange(known->second, now) != now || added;
}

Reception::Count Reception::Of(const wire::PoolMap& map) const {
  Count count;
  if (map.pool_id() == 0) return count;
  std::map<Identity, size_t> orphans;
  for (const auto& [id, peer] : peers_) {
    const bool own = peer.pool.id == map.pool_id();
    const wire::NodePulse::Stance stance = peer.StanceTo(map);
    if (stance == wire::NodePulse::WILLING) ++(own ? count.joined : count.willing);
    const bool later = stance == wire::NodePulse::SUPERSEDES || stance == wire::NodePulse::HAS_LEFT;
    if (stance == wire::NodePulse::REFUSES || later) ++(own ? count.rivals : count.refusing);
    count.later += later ? 1 : 0;
    if (stance == wire::NodePulse::HAS_LEFT && peer.orphaned) count.successor = peer.pool;
    if (peer.orphaned && !own) ++orphans[peer.pool];
  }
  const auto most = std::ranges::max_element(orphans, {}, [](const auto& pool) { return pool.second; });
  if (most != orphans.end()) count.orphaned = most->first;
  return count;
}

bool Reception::IsStranger(uint64_t peer, const wire::PoolMap& map) const {
  return map.pool_id() != 0 && peers_.at(peer).StanceTo(map) != wire::NodePulse::WILLING;
}

}  // namespace rangewell::meta
