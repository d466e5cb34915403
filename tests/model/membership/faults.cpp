// Clients' calls and random faults. Each seed draws its own mix.
#include "world.hpp"

enum {
  kCrash,
  kRestart,
  kPause,
  kIsolate,
  kKill,
  kKillAll,
  kStall,
  kCutLink,
  kCutLedger,
  kOutage,
  kStrand,
  kMove,
  kOverflow,
  kForgetOne,
  kWipe,
  kFaults
};

void World::Cut(int seat, int until) {
  SAY("node %d is cut off until %d", nodes[seat].id, until);
  for (auto& each : links) each[seat].up_cut_until = each[seat].down_cut_until = until;
}

void World::KillServer(int slot, int until) {
  if (last_server + 1 == kIds) return;
  SAY("server %d is killed, and server %d starts at %d", servers[slot].id, last_server + 1, until);
  servers[slot] = NewServer(slot), servers[slot].down_until = until;
}

void World::KillNode(int seat, int until) {
  if (last_node + 1 == kIds) return;
  SAY("node %d is killed, and node %d starts at %d", nodes[seat].id, last_node + 1, until);
  nodes[seat] = NewNode(), nodes[seat].down_until = until;
}

// Removes prefer what a node that is out of touch has.
void World::Work() {
  const int shard = Below(shards);
  Set wanted = 0;
  for (int seat = 0; seat < seats; ++seat)
    if (!Runs(nodes[seat]) || now < links[Below(slots)][seat].up_cut_until || Below(4) == 0)
      wanted |= nodes[seat].objects;
  wanted &= ~ghost_dead & ObjectsOf(shard);
  const bool removes = wanted && Below(2);
  for (Server& server : servers)
    Step(server, [&] { removes ? Remove(server, std::countr_zero(wanted)) : Put(server, shard); });
}

void World::Fault(int kind) {
  const int seat = Below(seats), slot = Below(slots), until = now + 1 + (Below(2) ? Below(5) : Below(45));
  Server& server = servers[slot];
  switch (kind) {
    case kCrash:
      return KillNode(seat, until);
    case kRestart:
      if (Runs(nodes[seat])) Resign(seat), nodes[seat].down_until = until - 1;
      return;
    case kPause:
      SAY("node %d is paused until %d", nodes[seat].id, until);
      nodes[seat].paused_until = until;
      return;
    case kIsolate:
      return Cut(seat, until);
    case kKill:
      return KillServer(slot, until);
    case kKillAll:
      for (int each = 0; each < slots; ++each) KillServer(each, now + Below(3));
      return;
    case kStall:
      SAY("server %d is paused until %d", server.id, until);
      server.paused_until = until;
      return;
    case kCutLink:
      SAY("server %d and node %d are cut until %d", server.id, nodes[seat].id, until);
      (Below(2) ? links[slot][seat].up_cut_until : links[slot][seat].down_cut_until) = until;
      return;
    case kCutLedger:
      SAY("server %d loses the ledger until %d", server.id, until);
      ledger_cut_until[slot] = until;
      return;
    case kOutage:
      SAY("the ledger is down until %d", until);
      return std::ranges::fill(ledger_cut_until, until), void();
    case kStrand: {  // One server and most nodes are apart from the rest. It may keep the ledger for a while.
      const Set others = Below(3) ? Bit(seat) : Below(1 << seats);
      const int end = until + Below(3) * 20;
      SAY("server %d and all seats but 0x%lx are cut off until %d", server.id, others, end);
      if (Below(4)) ledger_cut_until[slot] = end;
      for (int each = 0; each < slots; ++each)
        for (int other = 0; other < seats; ++other)
          if ((each == slot) == bool(others & Bit(other)) && (each != slot || Below(2)))
            links[each][other].up_cut_until = links[each][other].down_cut_until =
                Below(4) ? end : now + Below(end - now);
      return;
    }
    case kMove:
      return Step(server, [&] { HandOver(server, Below(shards), Below(slots)); });
    case kOverflow:
      for (Server& each : servers) Step(each, [&] { Trim(each, Below(shards)); });
      return;
    case kForgetOne:
      for (Server& each : servers) Step(each, [&] { Forget(each, Below(8) ? nodes[seat].id : kNameless); });
      return;
    default:
      SAY("the ledger is lost");
      ledger.halted = ghost_ledger_fault = true;
      if (Below(2)) Fault(kKillAll);
  }
}

// Faults tend to come just after an entry or a remove.
void World::Strike() {
  if (strikes && Below(3) == 0) --strikes, ambush = 1 + Below(8 << Below(5));
}

// One server and one node may stay dead.
void World::Heal() {
  SAY("the faults end");
  loss = lag = strikes = 0, after_step = nullptr;
  std::ranges::fill(ledger_cut_until, 0), std::ranges::fill(lag_until, 0);
  for (auto& each : links)
    for (Link& link : each) link.up_cut_until = link.down_cut_until = 0;
  for (Node& node : nodes)
    node.paused_until = 0,
    node.down_until = &node == &nodes[0] && now < node.down_until && Below(2) ? kNever : 0;
  for (Server& server : servers)
    server.paused_until = 0,
    server.down_until = !server.slot && now < server.down_until && Below(2) ? kNever : 0;
}

void World::RunFaults() {
  share = Below(2) ? 4 : 2, witnesses = 1 + Below(3), outage_limit = Below(3) ? 60 : 15;
  Ticks(12);
  for (int i = 0; i < 4 * shards; ++i) Work();
  loss = Below(2) * Below(30), lag = Below(2) * Below(95), strikes = Below(12);
  std::vector<int> mix;
  for (int kinds = 2 + Below(4); kinds > 0; --kinds) mix.insert(mix.end(), 1 + Below(4), Below(kFaults));
  if (Below(2)) mix.push_back(kIsolate);
  const int rarity = 100 << Below(5), idleness = 25 << Below(3), patience = 2 << Below(4);
  after_step = [&] {
    if (Below(idleness) == 0) Work();
    if (Below(rarity) == 0 || (ambush && --ambush == 0)) Fault(mix[Below(mix.size())]);
    return false;
  };
  for (int ticks = 40 + Below(80); ticks > 0 && !violation; --ticks, Tick())
    if (ledger.halted && Below(patience) == 0) Recover(Below(3) == 0);
  Heal();
}
