// Only with a view for each server. A shard that moves takes along the views and the roster of the group that
// it leaves, and its own log keeps them until they have run out.
#include "world.hpp"

void World::Inherit(Server& server, int shard, Head& head) {
  if (head.group >= 0) {
    const ViewLog& log = *server.groups[head.group].latest;
    for (const View& view : log.views)
      if (view.epochs.contains(shard) && view.epochs.at(shard) < server.map.epoch[shard] && On(kInheritViews))
        head.inherited.emplace_back(head.group, view);
    if (On(kInheritAbsent)) head.absent |= log.roster();
  }
  head.group = server.slot;
}

// A dead server's last view stays its latest, so the outage limit must count from when the shard left it.
bool World::IsWithinLimit(const Server& server, int shard, int epoch) const {
  const auto seen = server.epoch_seen_at.find({shard, epoch});
  return (seen != server.epoch_seen_at.end() && now + kRenewal <= seen->second + outage_limit) ||
         !On(kLimitByShard);
}

void World::RetireInherited(Server& server, int shard) {
  Tenure& tenure = server.tenures[shard];
  Head head = tenure.head;
  const size_t retired = std::erase_if(head.inherited, [&](const auto& each) {
    const auto& [group, view] = each;
    Set moved = 0;
    for (const Server::Peer& peer : server.peers)
      if (peer.last.run && peer.last.epochs[shard] > view.epochs.at(shard)) moved |= Bit(peer.last.run);
    const bool closed = std::popcount(moved & view.voters) >= ToClose(view) ||
                        now >= tenure.began + outage_limit ||
                        !std::ranges::count(server.groups[group].latest->views, view.number, &View::number);
    const auto key = std::pair(group, view.number);
    if (closed) tenure.closed_at.try_emplace(key, now);
    return tenure.closed_at.contains(key) && now >= tenure.closed_at[key] + kRenewal &&
           now >= tenure.began + kLease;
  });
  if (retired && head.inherited.empty()) Append(server, shard, std::move(head));
}
