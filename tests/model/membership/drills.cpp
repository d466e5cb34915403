// What must work once the faults are over.
#include "world.hpp"

bool World::RemovesEnd(Set objects, int ticks) {
  const auto over = [&] { return !(objects & ~ghost_dead); };
  after_step = over;
  for (; ticks > 0 && !over() && !violation; --ticks, Tick())
    for (Server& server : servers)
      Step(server, [&] { ForEach(objects & ~ghost_dead, [&](int object) { Remove(server, object); }); });
  after_step = nullptr;
  return over();
}

void World::CheckAllServe(const char* what) {
  for (const Node& node : nodes)
    for (int shard = 0; shard < shards; ++shard)
      if (Runs(node) && !Serves(node, shard))
        SAY("node %d does not serve shard %d", node.id, shard), Fail(what);
}

// At some step of a change the ledger dies, and one server dies or loses some nodes. No node may stop serving
// a shard.
void World::OutageDrill() {
  const int change = Below(4), seat = Below(seats), slot = Below(slots);
  const bool may_die =
      std::ranges::count_if(nodes, [&](Node& node) { return Runs(node); }) > share && Runs(nodes[seat]);
  if (change <= 1 && !may_die) return;
  if (change == 3 && std::ranges::count_if(servers, [&](Server& each) { return Runs(each); }) < 2) return;
  if (change <= 1) KillNode(seat, kNever);
  if (change == 1) Ticks(25), nodes[seat].down_until = now;
  if (change == 2) Step(servers[slot], [&] { HandOver(servers[slot], Below(shards), Below(slots)); });
  if (change == 3) KillServer(slot, kNever);
  Ticks(change == 0 || change == 3 ? Below(8) : Below(3));
  after_step = [&, left = Below(150)]() mutable {
    if (left--) return false;
    SAY("the ledger is down"), std::ranges::fill(ledger_cut_until, kNever), ++tallies["outage drills"];
    const int victim = Below(slots);
    if (std::ranges::none_of(servers, [&](Server& each) { return each.slot != victim && Runs(each); }))
      return false;
    if (Below(4)) return KillServer(victim, kNever), false;
    for (Link& link : links[victim]) link.up_cut_until = link.down_cut_until = Below(2) * kNever;

    return false;
  };
  std::vector<Set> served(seats);
  for (int tick = 0; tick < 30 && !violation; ++tick, Tick())
    for (int each = 0; each < seats; ++each)
      for (int shard = 0; shard < shards; ++shard) {
        const bool was_serving = each != seat || change > 1 || (served[each] & Bit(shard));
        if (Serves(nodes[each], shard))
          served[each] |= Bit(shard);
        else if (was_serving && Runs(nodes[each]))
          SAY("node %d, shard %d", nodes[each].id, shard), Fail("reads stopped without the ledger");
      }
  after_step = nullptr;
}

// The ledger's files go back just after a remove has passed a node by. The other nodes stay in touch.
void World::RollbackDrill() {
  const int seat = 1 + Below(seats - 1);
  keeps_backups = true, backups.push_back(ledger);
  if (Below(2)) Resign(seat), Ticks(Below(2));
  Cut(seat, kNever);
  if (Below(2)) Ticks(Below(8)), servers[Below(slots)].paused_until = now + 25 + Below(10);
  if (!nodes[seat].objects || !RemovesEnd(Bit(std::countr_zero(nodes[seat].objects)), 60)) return;
  SAY("the ledger's files go back"), ++tallies["rollback drills"];
  ledger = backups[Below(backups.size())], ghost_ledger_fault = true, calls.clear();
  for (const bool all = Below(2); Server & server : servers) {
    server.renewing = server.amending = false;
    if (all ? Runs(server) : Below(2)) KillServer(server.slot, now);
  }
  for (auto& each : links)
    for (Link& link : each) link.down.clear();
  std::ranges::fill(lag_until, now + Below(2) * 25);
  Cut(seat, 0), Ticks(40);
  if (ledger.halted) Recover(true), Ticks(20);
}

// The ledger is lost, and reads go on. `recover` then needs no order.
void World::RecoveryDrill() {
  ledger.halted = ghost_ledger_fault = true, ++tallies["recovery drills"];
  const bool servers_die = form == kOneView && Below(2);  // Every lease ends, and it takes a full roll call.
  for (int slot = 0; slot < slots && servers_die; ++slot) KillServer(slot, now);
  for (int tick = 0; tick < 20; ++tick, Tick())
    if (!servers_die) CheckAllServe("reads stopped in a halted pool");
  if (!Recover(false)) return Fail("a sound node needed an order");
  bool gap = false;
  for (int tick = 0; tick < 15; ++tick, Tick())
    gap |= std::ranges::any_of(nodes, [&](Node& node) { return Runs(node) && !Serves(node, 0); });
  tallies["recoveries in which reads paused"] += gap && !servers_die;
  CheckAllServe("a proved node does not serve");
}

void World::RunDrills() {
  if (violation) return;
  if (ledger.halted) Recover(true);
  for (Node& node : nodes)
    if (node.generation != ledger.generation) Enter(node, false);
  Ticks(20), CheckAllServe("a node does not serve after the faults");
  if (HasStuckView()) ++tallies["stuck views"], Ticks(outage_limit + kLease);
  if (!RemovesEnd(ghost_doomed, 30)) Fail("a remove hangs after the faults");
  Ticks(kLease + 2);
  if (violation || outage_limit < 60 || last_server + 2 * slots >= kIds || last_node + 2 >= kIds) return;
  if (resting && Below(3) == 0) return SilenceDrill();
  const int drill = Below(4);
  drill < 2 ? OutageDrill() : drill == 2 ? RollbackDrill() : RecoveryDrill();
}
