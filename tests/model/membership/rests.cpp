// Streams that rest: a node beats in every tick only to its two *watchers*, and the other servers go by those.
#include "world.hpp"

bool World::Beats(Node& node, int slot) {
  if (now - node.shards[0].lease.granted_at > 1 && On(kWakeIfUngranted)) node.rests = 0;
  return !(node.rests & Bit(slot)) || (now + node.id + slot) % kRest == 0;
}

int World::LastHeard(const Server& server, int seat) const {
  return std::max(server.peers[seat].heard, std::min(now, server.peers[seat].presumed_until));
}

std::vector<int> World::WatchersOf(const Server& server, int id) const {
  std::vector<int> members;
  for (int slot = 0; slot < int(server.map.run.size()); ++slot)
    if (server.map.run[slot]) members.push_back(slot);
  if (members.size() <= 2) return members;
  return {members[id % members.size()], members[(id + 1) % members.size()]};
}

// How many of its watchers do not vouch for the node.
int World::Missing(const Server& server, int id, int& saying_so) const {
  int missing = 0;
  for (const int slot : WatchersOf(server, id)) {
    const Renewal& renewal = server.map.renewals[slot];
    const bool sound = renewal.acts && now - server.watched[slot].second < kOverdue;
    const bool misses = sound && (!(renewal.heard & Bit(id)) || (renewal.overdue & Bit(id)));
    missing += !sound || misses, saying_so += misses;
  }
  return missing;
}

bool World::MayRest(const Server& server, int seat) const {
  if (!resting) return false;
  const int id = server.peers[seat].last.run;
  const std::vector<int> watchers = WatchersOf(server, id);
  int saying_so = 0;
  return watchers.size() == 2 && !std::ranges::count(watchers, server.slot) &&
         (StayOf(server, id) || !On(kRestOnlyIfGranting)) &&
         (Missing(server, id, saying_so) < 2 || !On(kWatchersWake));
}

void World::ReviewRests(Server& server) {
  for (int seat = 0; seat < seats; ++seat) {
    Server::Peer& peer = server.peers[seat];
    int saying_so = 0;
    if (peer.presumed_until <= now - kOverdue) continue;
    const bool missed = now - peer.heard > kRest ||
                        (Missing(server, peer.last.run, saying_so) == 2 && saying_so && On(kWatchersWake));
    if (!missed && (peer.presumed_until != kNever || MayRest(server, seat))) continue;
    peer.presumed_until = missed ? now - kOverdue : now;
    ToNode(server, seat, {.kind = Message::kPulse, .wants_answer = missed}), ++tallies["wakings"];
  }
}

// A node falls silent, perhaps with one server. The others notice as soon as they would without rests, but
// for the tick by which a renewal may be late here.
void World::SilenceDrill() {
  const int seat = Below(seats);
  if (!Runs(nodes[seat])) return;
  ++tallies["silence drills"], nodes[seat].paused_until = kNever;
  if (Below(2)) servers[Below(slots)].paused_until = kNever;
  if (Below(4) == 0) std::ranges::fill(ledger_cut_until, kNever), Ticks(kConfirm - 1);
  Ticks(kSilence);
  for (const Server& server : servers)
    if (Runs(server) && Hears(server, seat)) Fail("a silent node is noticed late");
}
