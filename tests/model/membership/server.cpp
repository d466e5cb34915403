// A server's renewals, the map, and what nodes send.
#include "world.hpp"

Server World::NewServer(int slot) {
  Server server{.id = ++last_server, .slot = slot, .generation = ledger.generation};
  slot_of[server.id] = slot;
  server.watched.resize(slots), server.peers.resize(seats), server.groups.resize(groups);
  return server;
}

bool World::Confirmed(const Server& server) const { return now < server.confirmed_until && !server.halted; }

// Another server has given the nodes time, or this one had before it dozed, and those are the members.
bool World::HasGatheredEarly(const Server& server) const {
  const LogPtr& log = server.groups[GroupOf(server)].latest;
  const bool vouched = server.vouched_at >= server.listening_since || server.only_dozed;
  if (form != kOneView || !log || !log->latest().members || (!vouched && On(kGatherByVoucher))) return false;
  Set heard = 0;
  for (const Server::Peer& peer : server.peers)
    heard |= peer.last.clock >= server.listening_since ? Bit(peer.last.run) : 0;
  return !(log->latest().members & ~heard) || !On(kGatherEveryMember);
}

// Nodes that know better than the ledger have had time to say so.
bool World::MayAct(const Server& server) const {
  return !server.halted && (now - server.listening_since >= kGatherFor || server.gathered || !On(kGather)) &&
         (server.doubts.empty() || !On(kDoubtStopsGrants));
}

bool World::Hears(const Server& server, int seat) const { return now - LastHeard(server, seat) < kSilence; }

// The product would list only what differs from the latest view.
Renewal World::DescribeSelf(const Server& server) {
  Renewal own{.count = ++unique, .wants_floor = now - server.wants_floor_at <= 1, .acts = MayAct(server)};
  for (int seat = 0; seat < seats; ++seat) {
    if (!Hears(server, seat)) continue;
    const Message& last = server.peers[seat].last;
    own.heard |= Bit(last.run);
    if (now - LastHeard(server, seat) >= kOverdue) own.overdue |= Bit(last.run);
    if (const int stay = last.given_up[GroupOf(server)]) own.given_up[last.run] = stay;
  }
  for (const Server::Group& group : server.groups) {
    Set leased = 0;
    for (int id = 1; id <= last_node; ++id) leased |= now < group.leased_until[id] ? Bit(id) : 0;
    own.has.push_back(group.latest ? group.latest->number : 0);
    own.leased.push_back(group.latest ? leased & ~group.latest->latest().members : 0);
  }
  return own;
}

void World::Renew(Server& server) {
  if (server.renewing) return;
  server.renewing = true;
  const auto read = std::make_shared<Ledger>();
  const auto joined = std::make_shared<bool>();
  const auto apply = [=, this, own = DescribeSelf(server), slot = server.slot, id = server.id,
                      halted = server.halted](Ledger& at) {
    if (halted) return at.halted = true, false;
    if (id < at.last_run[slot] || (at.run[slot] && at.run[slot] != id)) return *read = at, false;
    if ((*joined = !at.run[slot])) at.run[slot] = at.last_run[slot] = id, ++costs.map_writes;
    at.renewals[slot] = own, *read = at;
    return true;
  };
  Submit(server, apply, [=, this, sent = now, doubts = server.doubts.size()](Server& self, bool ok) {
    self.renewing = false;
    if (read->run.empty()) return;
    if (ok) self.confirmed_until = sent + kConfirm;
    // The deltas are another read, which may fail.
    TakeLedger(self, *read, sent, doubts,
               (Below(100) >= lag && now >= lag_until[self.slot]) || (*joined && On(kJoinLoadsViews)));
  });
}

void World::TakeLedger(Server& server, const Ledger& read, int sent, size_t doubts, bool with_views) {
  CheckLedger(server, read, with_views ? doubts : 0);
  if (server.halted) return;
  for (int slot = 0; slot < slots && !server.map.run.empty(); ++slot)
    if (slot != server.slot && read.renewals[slot].acts &&
        read.renewals[slot].count != server.map.renewals[slot].count)
      server.vouched_at = now;
  server.map = read;
  if (with_views) server.current_at = sent;
  for (int shard = 0; shard < shards && form == kViewByServer; ++shard)
    server.epoch_seen_at[{shard, read.epoch[shard]}] = sent;
  for (int group = 0; group < groups; ++group) {
    if (with_views) server.groups[group].latest = read.logs[group];
    Settle(server, group);
  }
  if (!MayAct(server) && !server.gathered && (server.gathered = HasGatheredEarly(server)))
    ++tallies["early gathers"];
  FollowMap(server, with_views);
  AmendMap(server);
  KeepViews(server);
  ReviewRests(server);
}

// Expels a silent server, and gives shards without an owner to the members in turn.
void World::AmendMap(Server& server) {
  std::map<int, int> silent;
  for (int slot = 0; slot < slots; ++slot) {
    auto& [count, since] = server.watched[slot];
    if (count != server.map.renewals[slot].count) count = server.map.renewals[slot].count, since = now;
    if (server.map.run[slot] && now - since >= kExpel) silent[slot] = count;
  }
  const bool orphans = std::ranges::count(server.map.owner, -1) && now - server.listening_since >= 2;
  if (server.amending || (silent.empty() && !orphans)) return;
  server.amending = true;
  const auto apply = [=, this](Ledger& at) {
    bool changed = false;
    for (const auto& [slot, count] : silent) {
      if (!at.run[slot] || at.renewals[slot].count != count) continue;
      SAY("server %d is expelled", at.run[slot]);
      at.run[slot] = 0, changed = true, std::ranges::replace(at.owner, slot, -1);
    }
    for (int shard = 0, next = 0; shard < shards; ++shard)
      for (int tries = 0; tries < slots && at.owner[shard] < 0; ++tries, next = (next + 1) % slots)
        if (at.run[next]) at.owner[shard] = next, ++at.epoch[shard], changed = true;
    costs.map_writes += changed;
    return true;
  };
  Submit(server, apply, [](Server& self, bool) { self.amending = false; });
}

void World::HandOver(Server& server, int shard, int to) {
  const auto tenure = server.tenures.find(shard);
  if (tenure == server.tenures.end() || !tenure->second.term) return;
  SAY("server %d hands shard %d to slot %d", server.id, shard, to);
  const int epoch = tenure->second.epoch;
  tenure->second = {.epoch = epoch};
  const auto apply = [=, this](Ledger& at) {
    if (at.epoch[shard] != epoch) return false;
    at.owner[shard] = at.run[to] ? to : -1, ++at.epoch[shard], ++costs.map_writes;
    return true;
  };
  Submit(server, apply, [](Server&, bool) {});
}

void World::ServerReceives(Server& server, int seat, const Message& in) {
  if (in.generation != server.generation) return;
  if (in.kind == Message::kVote) return TakeVote(server, seat, in);
  Server::Peer& peer = server.peers[seat];
  if (in.kind == Message::kHeartbeat) {
    peer = {now, in.run == peer.last.run ? peer.presumed_until : kLongAgo, in};
    for (int group = 0; group < groups; ++group) {
      const LogPtr &mark = in.marks[group], &latest = server.groups[group].latest;
      if (mark && !(latest && Has(latest->serial, mark->serial)))
        Suspect(server, {.group = group, .serial = mark->serial});
    }
  }
  if (in.run != peer.last.run) return;
  for (const Item& item : in.items) TakeItem(server, seat, item);
  if (in.kind == Message::kHeartbeat) Pulse(server, seat, !in.items.empty());
}
