// Which entry of the views a server goes by, and its answer to a heartbeat.
#include "world.hpp"

// An entry is *settled* once every server in the map has read it. Only then do nodes get its mark, so
// whichever server survives can poll a view that no node is ahead of.
void World::Settle(Server& server, int index) {
  Server::Group& group = server.groups[index];
  LogPtr log = group.latest;
  for (int slot = 0; slot < slots && On(kMarkIfSettled); ++slot)
    while (log && server.map.run[slot] && log->number > server.map.renewals[slot].has[index])
      log = log->before;
  if (!log || (group.settled && log->number <= group.settled->number)) return;
  group.settled = log;
  if (index != GroupOf(server)) return;
  // A few nodes are asked at once. The others get the mark with their next heartbeat.
  for (int i = 0, asked = 0, first = Below(seats); i < seats && asked < witnesses; ++i) {
    const int seat = (first + i) % seats;
    if (!Hears(server, seat) || !MayAct(server)) continue;
    Message out{.kind = Message::kPulse, .wants_answer = true, .marks = std::vector<LogPtr>(groups)};
    out.marks[index] = log;
    ToNode(server, seat, std::move(out)), ++asked;
  }
}

// It *counts* once nodes have that mark, so that they would notice its loss.
void World::Count(Server& server, int index) {
  Server::Group& group = server.groups[index];
  if (group.counted == group.settled || index != GroupOf(server)) return;
  Set heard = 0, witnessed = 0;
  for (int seat = 0; seat < seats; ++seat) {
    if (!Hears(server, seat)) continue;
    const Message& last = server.peers[seat].last;
    heard |= Bit(last.run);
    if (last.marks[index] && Has(last.marks[index]->serial, group.settled->serial))
      witnessed |= Bit(last.run);
  }
  const Set members = heard & (group.counted ? group.counted : group.settled)->latest().members;
  const bool enough = witnessed && std::popcount(witnessed) >= std::min(witnesses, std::popcount(heard)) &&
                      (!members || (members & witnessed) || !On(kMemberWitnesses));
  if (enough || !On(kWitnessViews)) group.counted = group.settled;
}

// 0 if this server may give that node no lease.
int World::StayOf(const Server& server, int id) const {
  const Server::Group& group = server.groups[GroupOf(server)];
  if (!group.counted || !MayAct(server) || (!Confirmed(server) && On(kGrantIfConfirmed))) return 0;
  if (server.withdrew && On(kGrantUntilLeaving)) return 0;
  const View& view = group.latest->latest();
  if (!(view.members & Bit(id)) || (!(view.servers & Bit(server.id)) && On(kGrantIfNamed))) return 0;
  const int stay = group.latest->stay[id];
  return stay <= group.counted->number || !On(kGrantIfCounted) ? stay : 0;
}

void World::Pulse(Server& server, int seat, bool only_with_news) {
  const Message& last = server.peers[seat].last;
  const int index = GroupOf(server);
  Server::Group& group = server.groups[index];
  Message out{
      .kind = Message::kPulse, .clock = server.peers[seat].heard, .marks = std::vector<LogPtr>(groups)};
  if (MayAct(server)) out.marks[index] = group.settled;
  if (const int stay = StayOf(server, last.run)) {
    Grant grant{index, stay, last.clock + kLease, group.counted->number,
                group.latest->CoveredSince(last.run, last.stay)};
    for (const auto& [shard, epoch] : group.latest->latest().epochs) {
      const auto tenure = server.tenures.find(shard);
      const auto& counted = group.counted->latest().epochs;
      if (tenure != server.tenures.end() && tenure->second.open && tenure->second.epoch == epoch &&
          counted.contains(shard) && counted.at(shard) == epoch)
        grant.epochs[shard] = epoch;
    }
    group.leased_until[last.run] = std::max(group.leased_until[last.run], now + kLease);
    out.grants.push_back(std::move(grant));
  }
  FillItems(server, seat, out);
  if (only_with_news && out.items.empty()) return;
  int& presumed_until = server.peers[seat].presumed_until;
  out.rest = out.items.empty() && MayRest(server, seat);
  presumed_until = out.rest ? kNever : std::min(presumed_until, now);
  tallies["rests"] += out.rest;
  ToNode(server, seat, std::move(out));
}
