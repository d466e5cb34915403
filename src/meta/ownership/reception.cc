#include "meta/ownership/reception.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"

namespace rangewell::meta {
namespace {

bool CouldBeFounded(const Identity& pool) { return pool.shards > 0 && pool.shards <= kMaxShards; }

std::optional<Identity> Commonest(const std::map<Identity, size_t>& pools) {
  const auto most = std::ranges::max_element(pools, {}, [](const auto& pool) { return pool.second; });
  return most != pools.end() ? std::optional(most->first) : std::nullopt;
}

}  // namespace

wire::NodeHeartbeat::Stance Reception::Peer::StanceTo(const wire::PoolMap& map) const {
  if (stance_to == map.pool_id() && stance_to != 0) return stance;
  return pool.id == 0 || pool.id == map.pool_id() ? wire::NodeHeartbeat::WILLING
                                                  : wire::NodeHeartbeat::UNDECIDED;
}

bool Reception::Note(uint64_t peer, const wire::NodeHeartbeat& heartbeat) {
  const Peer now{{heartbeat.pool_id(), heartbeat.generation(), heartbeat.shard_count()},
                 {heartbeat.disks_pool_id(), heartbeat.disks_generation(), heartbeat.disks_shard_count()},
                 heartbeat.orphaned() && CouldBeFounded({.shards = heartbeat.shard_count()}),
                 heartbeat.stranger(),
                 heartbeat.stance_to(),
                 heartbeat.stance(),
                 heartbeat.unread_drives() > 0,
                 heartbeat.all_drives_unread()};
  if (const auto known = peers_.find(peer); known != peers_.end() && known->second == now) return false;
  Forget(peer);
  ++alike_[peers_[peer] = now];
  return true;
}

bool Reception::Forget(uint64_t peer) {
  const auto known = peers_.extract(peer);
  if (known && --alike_[known.mapped()] == 0) alike_.erase(known.mapped());
  return !known.empty();
}

void Reception::CountWilling(const Peer& peer, bool own, size_t nodes, Count& count) {
  (own ? count.joined : count.willing) += nodes;
  if (own) return;
  count.lacking_drives += peer.lacks_drives ? nodes : 0;
  count.lacking_all_drives += peer.lacks_all_drives ? nodes : 0;
}

Reception::Count Reception::Of(const wire::PoolMap& map) const {
  Count count;
  if (map.pool_id() == 0) return count;
  std::map<Identity, size_t> orphans, on_disks;
  for (const auto& [peer, nodes] : alike_) {
    const bool own = peer.pool.id == map.pool_id();
    const wire::NodeHeartbeat::Stance stance = peer.StanceTo(map);
    if (stance == wire::NodeHeartbeat::WILLING) CountWilling(peer, own, nodes, count);
    const bool later = stance == wire::NodeHeartbeat::SUPERSEDES || stance == wire::NodeHeartbeat::HAS_LEFT;
    if (stance == wire::NodeHeartbeat::REFUSES || later) (own ? count.rivals : count.refusing) += nodes;
    count.later += later ? nodes : 0;
    if (stance == wire::NodeHeartbeat::HAS_LEFT && peer.orphaned) count.successor = peer.pool;
    if (peer.orphaned && !own) orphans[peer.pool] += nodes;
    if (peer.pool.id != 0 && !own && !peer.stranger) count.of_others += nodes;
    if (peer.on_disks.id != 0 && peer.on_disks.id != map.pool_id() && CouldBeFounded(peer.on_disks))
      on_disks[peer.on_disks] += nodes;
  }
  count.orphaned = Commonest(orphans);
  count.on_disks = Commonest(on_disks);
  return count;
}

bool Reception::IsStranger(uint64_t peer, const wire::PoolMap& map) const {
  return map.pool_id() != 0 && peers_.at(peer).StanceTo(map) != wire::NodeHeartbeat::WILLING;
}

}  // namespace rangewell::meta
