// What must never happen. No wrong answer has an excuse.
#include "world.hpp"

void World::Fail(const char* what) {
  if (!violation) violation = what, SAY("VIOLATION: %s", what);
}

Set World::ObjectsOf(int shard) const {
  Set objects = 0;
  for (int object = shard; object < 64; object += shards) objects |= Bit(object);
  return objects;
}

// A client may have any placement, however old. So it is enough that a node would serve the object.
void World::CheckReads() {
  for (const Node& node : nodes)
    ForEach(node.objects & ghost_dead, [&](int object) {
      if (!Serves(node, object % shards)) return;
      SAY("node %d serves object %d", node.id, object);
      Fail("a removed object is readable");
    });
}

void World::CheckLoss(const Node& node, Set lost, bool allowed) {
  if (!(lost & ~ghost_doomed) || allowed) return;
  SAY("node %d loses objects 0x%lx", node.id, lost);
  Fail("a node lost objects with no order and no overflow");
}

// Changes may wait for the outage limit only if a view has lost a server, and too many voters.
bool World::HasStuckView() {
  Set running = 0, dead_servers = 0;
  for (const Node& node : nodes) running |= Runs(node) ? Bit(node.id) : 0;
  for (int run = 1; run <= last_server; ++run) dead_servers |= Runs(servers[slot_of[run]]) ? 0 : Bit(run);
  const auto stuck = [&](const View& view) {
    return (view.servers & dead_servers) && std::popcount(view.voters & running) < ToClose(view);
  };
  return std::ranges::any_of(ledger.logs,
                             [&](const LogPtr& log) { return std::ranges::any_of(log->views, stuck); });
}
