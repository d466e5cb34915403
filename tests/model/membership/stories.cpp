// Faults that need closer timing than chance gives. In each, a node is cut off and one of its objects is
// removed.
#include "world.hpp"

namespace {

Set FirstOf(Set objects) { return objects & -objects; }

}  // namespace

void World::Connect(int slot, int seat, bool connected) {
  links[slot][seat].up_cut_until = links[slot][seat].down_cut_until = connected ? 0 : kNever;
}

// The node then reaches only a server that has just joined, or come back, and that reads no more views.
void World::ServerIsBehind(int seat) {
  const int slot = 1 + Below(slots - 1), back = now + 6 + Below(2) * 25;
  Below(2) ? KillServer(slot, back) : void(servers[slot].paused_until = back);
  for (int each = 0; each < seats; ++each) Connect(slot, each, false);
  Ticks(Below(5)), Cut(seat, kNever);
  lag_until[slot] = back + 40;
  RemovesEnd(FirstOf(nodes[seat].objects), back - now);
  Ticks(std::max(0, back + Below(3) + Below(2) * 14 - now)), Connect(slot, seat, true);
  if (Below(2)) ledger_cut_until[slot] = now + 6 + Below(30);
  for (int each = 0, with_others = Below(3) == 0; each < seats && with_others; ++each)
    Connect(slot, each, true);
  RemovesEnd(FirstOf(nodes[seat].objects), 40);
}

// The node reaches only a server that then loses the ledger.
void World::ServerIsApart(int seat) {
  const int slot = Below(slots);
  Cut(seat, kNever), Connect(slot, seat, true), Ticks(Below(3));
  ledger_cut_until[slot] = kNever;
  RemovesEnd(FirstOf(nodes[seat].objects), 40);
}

// That server takes itself out of the map, and does not hear the answer. So nobody waits for its
// confirmation.
void World::ServerLeaves(int seat) {
  const int slot = Below(slots);
  Cut(seat, kNever), Connect(slot, seat, true), Ticks(Below(3));
  for (int each = 0; each < seats; ++each) Connect(slot, each, each == seat);
  SAY("server %d leaves", servers[slot].id);
  if (Confirmed(servers[slot])) servers[slot].confirmed_until = now + kConfirm;  // It has just renewed.
  servers[slot].withdrew = true, servers[slot].tenures.clear(), ledger_cut_until[slot] = kNever;
  ledger.run[slot] = 0, std::ranges::replace(ledger.owner, slot, -1);
  RemovesEnd(FirstOf(nodes[seat].objects), 40);
  KillServer(slot, now);
}

// An operator may forget the node, and a put may be on its way to it. Then the ledger may be lost.
void World::NodeIsPassedBy(int seat) {
  if (form == kOneView &&
      Below(3) == 0) {  // The nameless are then on the roster, and the base may pass them.
    ledger.halted = ghost_ledger_fault = true, Ticks(2), Recover(true), Ticks(25);
    Cut(seat, 0);
    for (int object = 0; object < 2 * shards; ++object, Ticks(2))
      for (Server& server : servers)
        Step(server, [&] { Remove(server, object), Trim(server, object % shards); });
  }
  Cut(seat, kNever);
  const Set before = objects_put;
  for (Server& server : servers) Step(server, [&] { Put(server, Below(shards)); });
  Ticks(25);
  if (Below(2))
    for (Server& server : servers) Step(server, [&] { Forget(server, nodes[seat].id); });
  Ticks(3), RemovesEnd(FirstOf(nodes[seat].objects) | (objects_put & ~before), 20);
  if (Below(2)) return Connect(Below(slots), seat, true), Ticks(10);
  ledger.halted = ghost_ledger_fault = true;
  for (int each = 0; each < seats; ++each) Cut(each, each == seat || Below(4) ? 0 : kNever);
  if (Below(2))
    for (int each = 0; each < seats; ++each) Cut(each, each == seat ? 0 : kNever);
  for (int slot = 0; slot < slots; ++slot) KillServer(slot, now);
  Ticks(kLease), Recover(true), Ticks(15);
}

void World::RunStory(bool leaves) {
  share = Below(2) ? 4 : 2, witnesses = 1 + Below(3);
  Ticks(12);
  for (int i = 0; i < 4 * shards; ++i) Work();
  Ticks(2);
  const int seat = Below(seats), story = Below(3);
  leaves       ? ServerLeaves(seat)
  : story == 0 ? ServerIsBehind(seat)
  : story == 1 ? ServerIsApart(seat)
               : NodeIsPassedBy(seat);
  Heal();
}
