// Messages, calls to the ledger and timers, which interleave at random within a tick.
#include "world.hpp"

World::World(Form form, int seats, int slots, int shards, uint64_t seed)
    : form(form),
      seats(seats),
      slots(slots),
      shards(shards),
      groups(form == kOneView ? 1 : slots),
      random(seed * 0x2545f4914f6cdd1d),
      links(slots, std::vector<Link>(seats)),
      ledger_cut_until(slots),
      lag_until(slots) {
  ledger = EmptyLedger(0);
  for (int seat = 0; seat < seats; ++seat) nodes.push_back(NewNode());
  for (int slot = 0; slot < slots; ++slot) servers.push_back(NewServer(slot));
}

int World::Below(int bound) {
  uint64_t z = random += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return ((z ^ z >> 31) >> 32) * bound >> 32;
}

static void CountMessage(Costs& costs, const Message& message) {
  if (message.kind == Message::kOrder) return;
  ++costs.messages, costs.shard_items += message.items.size();
}

void World::ToServer(int seat, int slot, Message message) {
  message.run = nodes[seat].id, message.generation = nodes[seat].generation;
  CountMessage(costs, message);
  if (Below(100) >= loss) links[slot][seat].up.push_back(std::move(message));
}

void World::ToNode(Server& server, int seat, Message message) {
  message.run = server.peers[seat].last.run, message.generation = server.generation;
  CountMessage(costs, message);
  if (Below(100) >= loss) links[server.slot][seat].down.push_back(std::move(message));
}

void World::Submit(Server& server, std::function<bool(Ledger&)> apply,
                   std::function<void(Server&, bool)> done) {
  calls.push_back({server.slot, server.id, server.generation, std::move(apply), std::move(done)});
}

void World::Step(Server& server, const std::function<void()>& act) {
  if (!Runs(server)) return;
  if (now - server.last_ran > 1) {
    server.only_dozed =
        now - server.last_ran < kLease / 2 && server.last_ran >= server.listening_since + kGatherFor;
    server.listening_since = now, server.gathered = false;
  }
  server.last_ran = now;
  act();
  for (int group = 0; group < groups; ++group) Count(server, group);
  for (auto& [shard, tenure] : server.tenures) AdvanceTenure(server, shard);
}

// It ends when every timer has fired, and everything that no fault holds up has been delivered.
void World::Tick() {
  enum Kind { kNodeTimer, kServerTimer, kUp, kDown, kLedger };
  struct Action {
    Kind kind;
    int a, b;
  };
  std::vector<Action> ready;
  std::vector<int> node_rounds(seats), server_rounds(slots);
  const auto pop = [](std::deque<Message>& queue) {
    Message first = std::move(queue.front());
    queue.pop_front();
    return first;
  };
  for (int steps = 0; !violation; ++steps) {
    if (steps > 1000000) return Fail("a tick never ended");
    ready.clear();
    for (int seat = 0; seat < seats; ++seat)
      if (!node_rounds[seat] && Runs(nodes[seat])) ready.push_back({kNodeTimer, seat});
    for (Server& server : servers) {
      const int slot = server.slot;
      const bool waits = server.renewing && now >= ledger_cut_until[slot];
      if (Runs(server) && server_rounds[slot] < kRoundsInTick && !waits)
        ready.push_back({kServerTimer, slot});
      for (int seat = 0; seat < seats; ++seat) {
        Link& link = links[slot][seat];
        if (!link.up.empty() && now < server.down_until) link.up.clear();
        if (!link.up.empty() && now >= link.up_cut_until && Runs(server)) ready.push_back({kUp, slot, seat});
        if (!link.down.empty() && now >= link.down_cut_until && Runs(nodes[seat]))
          ready.push_back({kDown, slot, seat});
      }
    }
    for (int i = 0; i < int(calls.size()); ++i)
      if (now >= ledger_cut_until[calls[i].slot] &&
          (!calls[i].applied || now >= servers[calls[i].slot].paused_until))
        ready.push_back({kLedger, calls[i].slot, i});
    if (ready.empty()) break;

    const auto [kind, a, b] = ready[Below(ready.size())];
    if (kind == kNodeTimer) {
      ++node_rounds[a];
      for (int slot = 0; slot < slots; ++slot)
        if (Beats(nodes[a], slot) && links[slot][a].up.size() < 3) Heartbeat(a, slot);
    } else if (kind == kServerTimer) {
      Step(servers[a], [&] {
        if (server_rounds[a]++ == 1) Poll(servers[a]);
        Renew(servers[a]), ReviewRests(servers[a]);
      });
    } else if (kind == kUp) {
      Step(servers[a], [&] { ServerReceives(servers[a], b, pop(links[a][b].up)); });
    } else if (kind == kDown) {
      NodeReceives(b, a, pop(links[a][b].down));
    } else if (!calls[b].applied) {
      calls[b].applied = true;
      calls[b].ok = !ledger.halted && ledger.generation == calls[b].generation && calls[b].apply(ledger);
    } else {
      const Call call = std::move(calls[b]);
      calls.erase(calls.begin() + b);
      Server& server = servers[a];
      if (server.id == call.run && server.generation == call.generation)
        Step(server, [&] { call.done(server, call.ok); });
    }
    if (after_step && after_step()) break;
  }
  ++now;
}

void World::Ticks(int count) {
  while (count-- > 0 && !violation) Tick();
}
