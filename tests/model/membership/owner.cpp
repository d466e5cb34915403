// A shard's owner. It never passes by a member, and leaves a tombstone for an absent node. Each object is put
// once, and every takeover is cold: ../model.cpp has the rest.
#include "world.hpp"

using Attachment = Tenure::Attachment;

void World::FollowMap(Server& server, bool with_views) {
  const auto owns = [&](int shard) {
    return server.map.owner[shard] == server.slot && server.map.run[server.slot] == server.id;
  };
  std::erase_if(server.tenures, [&](const auto& each) {
    return !owns(each.first) || each.second.epoch != server.map.epoch[each.first];
  });
  if (!with_views && form == kViewByServer) return;  // It inherits from the latest views of another group.
  bool news = false;
  const LogPtr& latest = server.groups[GroupOf(server)].latest;
  for (int shard = 0; shard < shards; ++shard) {
    if (!owns(shard) || server.tenures.contains(shard)) continue;
    Tenure& tenure = server.tenures[shard] = {server.map.epoch[shard], ++unique, now};
    tenure.head = tenure.draft = server.map.heads[shard];
    if (form == kViewByServer) Inherit(server, shard, tenure.draft);
    tenure.synced_at.fill(now), news = true, ++tallies["takeovers"];
    if (latest && form == kOneView) tenure.inherited = On(kInheritStays) ? latest->number : 0;
  }
  // A node whose lease has outlasted `recover` begins its first stay with its shards current.
  if (latest && (latest->members() & Bit(kNameless)) && On(kInheritCarriedStays))
    for (auto& [shard, tenure] : server.tenures) tenure.inherited = std::max(tenure.inherited, latest->number);
  for (int seat = 0; seat < seats && news; ++seat)
    if (Hears(server, seat)) Pulse(server, seat, true);
}

void World::FillItems(Server& server, int seat, Message& pulse) {
  const Message& last = server.peers[seat].last;
  if (!Confirmed(server)) return;
  for (auto& [shard, tenure] : server.tenures) {
    if (!tenure.term) continue;
    Attachment& node = tenure.nodes[last.run];
    const Grant* grant = pulse.grants.empty() ? nullptr : &pulse.grants[0];
    const int stay = grant && (form == kOneView || grant->epochs.contains(shard)) ? grant->stay : 0;
    if (grant) tenure.synced_at[last.run] = now;
    const bool unanswered = node.state == Attachment::kAsked && now > node.at + 1;
    const bool lapsed = node.state == Attachment::kSynced && stay &&
                        (stay != node.stay || ((last.unsynced & Bit(shard)) && now > node.at + 1));
    if (node.state == Attachment::kDetached || unanswered || lapsed) {
      node.state = Attachment::kAsked, node.at = now;
      pulse.items.push_back({Item::kAttach, shard, tenure.epoch, tenure.term});
    } else if (node.state == Attachment::kReported && stay && tenure.open) {
      const Head& head = On(kSyncByDraft) ? tenure.draft : tenure.head;
      Item sync{Item::kSync, shard, tenure.epoch, tenure.term, 0, 0, head.base, stay};
      for (const auto& [object, stamp] : head.tombstones) sync.objects |= Bit(object);
      node.state = Attachment::kSynced, node.at = now, node.stay = stay;
      pulse.items.push_back(sync);
    }
  }
}

void World::TakeItem(Server& server, int seat, const Item& item) {
  const auto found = server.tenures.find(item.shard);
  if (found == server.tenures.end() || !found->second.term) return;
  Tenure& tenure = found->second;
  const int id = server.peers[seat].last.run;
  Attachment& node = tenure.nodes[id];
  if (item.kind == Item::kInventory && (item.epoch > tenure.epoch || !Has(tenure.draft.serial, item.serial)))
    return Suspect(server, {.shard = item.shard, .serial = item.serial, .epoch = item.epoch});
  if (item.term != tenure.term) return;
  if (item.kind == Item::kDropped) node.may_hold &= ~item.objects;
  if (item.kind == Item::kWitnessed && item.serial == tenure.draft.serial) tenure.witnessed |= Bit(id);
  if (item.kind != Item::kInventory || node.state != Attachment::kAsked) return;
  node.state = Attachment::kReported, node.may_hold |= item.objects, tenure.known |= Bit(id);
}

void World::Order(Server& server, int id, Item item) {
  for (int seat = 0; seat < seats; ++seat)
    if (Hears(server, seat) && server.peers[seat].last.run == id)
      ToNode(server, seat, {.kind = Message::kOrder, .items = {item}});
}

void World::Append(Server& server, int shard, Head head) {
  Tenure& tenure = server.tenures[shard];
  head.serial = NewSerial(tenure.head.serial);
  tenure.draft = head, tenure.logging = Tenure::kWriting, tenure.witnessed = 0, tenure.asked_at = kLongAgo;
  const auto apply = [=, this, epoch = tenure.epoch, after = tenure.head.serial,
                      slot = server.slot](Ledger& at) {
    if (at.epoch[shard] != epoch || at.owner[shard] != slot || at.heads[shard].serial != after) return false;
    if (keeps_backups) backups.push_back(at);
    at.heads[shard] = head, ++costs.head_writes;
    return true;
  };
  Submit(server, apply, [shard, term = tenure.term](Server& self, bool ok) {
    const auto found = self.tenures.find(shard);
    if (ok && found != self.tenures.end() && found->second.term == term)
      found->second.logging = Tenure::kWitnessing;
  });
}

void World::AdvanceTenure(Server& server, int shard) {
  Tenure& tenure = server.tenures[shard];
  const Server::Group& group = server.groups[GroupOf(server)];
  if (!tenure.term || (tenure.open && !tenure.logging && !tenure.removing && tenure.head.inherited.empty()))
    return;
  if (!Confirmed(server) || !MayAct(server) || !group.counted) return;
  Set heard = 0;
  for (int seat = 0; seat < seats; ++seat)
    heard |= Hears(server, seat) ? Bit(server.peers[seat].last.run) : 0;
  const Set attached = heard & tenure.known;
  if (!tenure.begun) {
    if (!attached || heard != attached) return;
    tenure.begun = true;
    return Append(server, shard, tenure.draft);
  }
  if (tenure.logging == Tenure::kWitnessing) {
    const int needed = std::clamp(std::popcount(attached), 1, witnesses);
    if (std::popcount(tenure.witnessed) < needed && On(kWitnessTombstones)) {
      if (std::exchange(tenure.asked_at, now) == now) return;
      for (int i = 0, left = needed, first = Below(kIds); i < kIds && left; ++i) {
        const int id = (first + i) % kIds;
        if (!(attached & ~tenure.witnessed & Bit(id))) continue;
        Order(server, id, {Item::kWitness, shard, tenure.epoch, tenure.term, 0, tenure.draft.serial}), --left;
        costs.messages += 2, costs.shard_items += 2;
      }
      return;
    }
    tenure.head = tenure.draft, tenure.logging = Tenure::kQuiet, tenure.open = true;
  }
  if (!tenure.open) return;
  if (!tenure.logging && form == kViewByServer) RetireInherited(server, shard);
  const bool resend = std::exchange(tenure.dropped_at, now) != now;
  ForEach(tenure.removing, [&](int object) {
    for (const auto& [id, node] : tenure.nodes)
      if (resend && (node.may_hold & Bit(object)))
        Order(server, id, {Item::kDrop, shard, tenure.epoch, tenure.term, Bit(object)});
    if (!tenure.logging) AdvanceRemove(server, shard, object);
  });
}

// The members that this owner has yet to sync, and that no other can have. A change need not wait for them,
// so a node that reaches only other servers holds nothing up.
Set World::NotCurrent(const Server& server, const Tenure& tenure) const {
  const ViewLog& log = *server.groups[GroupOf(server)].latest;
  Set nodes = 0;
  ForEach(log.members() & ~Bit(kNameless), [&](int id) {
    const bool synced = tenure.nodes.contains(id) && tenure.nodes.at(id).stay == log.stay[id];
    const bool latecomer = (log.as_nameless & Bit(id)) && !log.absent_since[id];
    if (log.stay[id] > tenure.inherited && !(synced && On(kAwaitSynced)) && !(latecomer && On(kAwaitLatecomers)))
      nodes |= Bit(id);
  });
  return nodes;
}

void World::AdvanceRemove(Server& server, int shard, int object) {
  Tenure& tenure = server.tenures[shard];
  const Server::Group& group = server.groups[GroupOf(server)];
  const ViewLog &latest = *group.latest, &counted = On(kOwnersUseCounted) ? *group.counted : latest;
  if (!(tenure.logged & Bit(object))) {
    Set holders = ~tenure.known, members = latest.members() | counted.members();
    ForEach(latest.roster() & ~Bit(kNameless), [&](int id) {  // A newcomer holds nothing until it reports.
      const bool latecomer = (latest.as_nameless & Bit(id)) && On(kAwaitLatecomers);
      if (form == kOneView && latest.on_roster_since[id] > tenure.inherited && !latecomer) holders &= ~Bit(id);
    });
    for (const auto& [id, node] : tenure.nodes) holders |= node.may_hold & Bit(object) ? Bit(id) : 0;
    for (const auto& [from, view] : tenure.head.inherited) members |= view.members;
    const Set absent = holders & (latest.absent | counted.absent | tenure.head.absent | members);
    const Set not_current = NotCurrent(server, tenure);
    members &= ~not_current;
    bool below_floor = true, needs_tombstone = false;
    ForEach(absent, [&](int id) {
      const int since = std::max(latest.absent_since[id], counted.absent_since[id]);
      below_floor &= form != kOneView || (since <= counted.floor && !(members & Bit(id)));
      needs_tombstone |= form != kOneView || (members & Bit(id)) || since > tenure.head.passed;
    });
    if (!below_floor) server.wants_floor_at = now;  // In time for the entry that retires the view.
    if (holders & members) {
      if (On(kAwaitMembers) || (holders & members & latest.latest().members)) return;
    } else if (!below_floor && On(kFloorBeforePassing)) {
      return;
    }
    if (needs_tombstone && On(kTombstones)) {
      Head head = tenure.head;
      head.tombstones.emplace_back(object, tenure.epoch << 12 | now);
      tenure.logged |= Bit(object), ++tallies["tombstones"];
      return Append(server, shard, std::move(head));
    }
  }
  SAY("server %d acknowledges the remove of object %d", server.id, object), ++tallies["removes"];
  tenure.removing &= ~Bit(object), ghost_dead |= Bit(object);
  CheckReads(), Strike();
}

void World::Put(Server& server, int shard) {
  const auto found = server.tenures.find(shard);
  const int object = std::countr_zero(ObjectsOf(shard) & ~objects_put);
  if (found == server.tenures.end() || !found->second.open || !Confirmed(server) || object == 64) return;
  for (auto& [id, node] : found->second.nodes) {
    if (node.state != Attachment::kSynced || node.stay != StayOf(server, id) || Below(2)) continue;
    SAY("server %d puts object %d on node %d", server.id, object, id);
    objects_put |= Bit(object), node.may_hold |= Bit(object);
    Order(server, id, {Item::kPut, shard, found->second.epoch, found->second.term, Bit(object)});
  }
}

void World::Remove(Server& server, int object) {
  const auto found = server.tenures.find(object % shards);
  if (found == server.tenures.end() || !found->second.term || !(objects_put & Bit(object))) return;
  found->second.removing |= Bit(object), ghost_doomed |= Bit(object);
}

// The log is full, and its oldest tombstone goes.
void World::Trim(Server& server, int shard) {
  const auto found = server.tenures.find(shard);
  if (found == server.tenures.end() || !Confirmed(server)) return;
  const Tenure& tenure = found->second;
  if (!tenure.open || tenure.logging || tenure.head.tombstones.empty()) return;
  Head head = tenure.head;
  head.base = head.tombstones.front().second, head.tombstones.erase(head.tombstones.begin());
  const ViewLog& log = *server.groups[GroupOf(server)].counted;
  int passed = log.number;
  const Set returned = On(kPassedForReturned) ? NotCurrent(server, tenure) : 0;
  ForEach(log.absent | returned, [&](int id) {
    if (log.absent_since[id] && (tenure.epoch << 12 | tenure.synced_at[id]) > head.base && On(kPassedByBase))
      passed = std::min(passed, log.absent_since[id] - 1);
  });
  head.passed = std::max(head.passed, passed);
  SAY("server %d trims shard %d", server.id, shard), ++tallies["trims"];
  Append(server, shard, std::move(head));
}
