// Halting, and what `recover` takes for proof. Here it takes one instant: ../recover.inc has its steps.
#include "world.hpp"

int World::NewSerial(int parent) {
  parents.push_back(parent);
  return parents.size() - 1;
}

bool World::Has(int serial, int earlier) const {
  while (serial > earlier) serial = parents[serial];
  return serial == earlier;
}

// The server may only be behind, so it takes a read that begins later to show that the ledger is.
void World::Suspect(Server& server, Doubt doubt) {
  server.doubts.push_back(doubt);
  if (On(kHaltAfterRead) || server.map.run.empty()) return;
  CheckLedger(server, server.map, server.doubts.size());
}

void World::CheckLedger(Server& server, const Ledger& read, size_t doubts) {
  doubts = std::min(doubts, server.doubts.size());
  bool behind = std::any_of(server.doubts.begin(), server.doubts.begin() + doubts, [&](const Doubt& doubt) {
    if (doubt.group >= 0) return !Has(read.logs[doubt.group]->serial, doubt.serial);
    return !Has(read.heads[doubt.shard].serial, doubt.serial) || read.epoch[doubt.shard] < doubt.epoch;
  });
  server.doubts.erase(server.doubts.begin(), server.doubts.begin() + doubts);
  for (int group = 0; group < groups && On(kServersRemember); ++group)
    if (const LogPtr& own = server.groups[group].latest)
      behind |= !Has(read.logs[group]->serial, own->serial);
  if (!behind || server.halted) return;
  SAY("server %d halts", server.id), ++tallies["halts"];
  server.halted = true;
  if (!ghost_ledger_fault) Fail("a sound ledger was halted");
}

Ledger World::EmptyLedger(int generation) {
  Ledger empty{generation};
  empty.run.resize(slots), empty.last_run.resize(slots), empty.renewals.resize(slots);
  empty.owner.assign(shards, -1), empty.epoch.resize(shards), empty.heads.resize(shards);
  for (int group = 0; group < groups; ++group) {
    ViewLog log{1, NewSerial(0)};
    if (generation) log.views.push_back({1, Bit(kNameless)});
    empty.logs.push_back(std::make_shared<const ViewLog>(std::move(log)));
  }
  return empty;
}

bool World::IsRollFull(const std::vector<Node*>& roll, const LogPtr& newest) {
  Set answered = 0, seats_answered = 0;
  for (const Node* node : roll) {
    if (!node->marks[0] || node->generation != ledger.generation) return false;
    answered |= Bit(node->id), seats_answered |= Bit(node - nodes.data());
  }
  if (!newest || ((newest->members() & ~answered) && On(kEveryMember))) return false;
  for (int id = 1; id <= last_node; ++id) {  // The operator confirms only what is true.
    const GhostLease& lease = ghost_leases[id];
    if (lease.generation == ledger.generation && lease.under > newest->number &&
        !(seats_answered & Bit(lease.seat)) && !(newest->members() & Bit(id)))
      return false;
  }
  return true;
}

// Without an order to drop, it does nothing unless all that answer are proved.
bool World::Recover(bool drop) {
  std::vector<Node*> roll, unproved;
  LogPtr newest;
  for (int seat = 0; seat < seats; ++seat) {
    const auto relays = [&](const Server& server) {
      const Link& link = links[server.slot][seat];
      return Runs(server) && now >= std::max(link.up_cut_until, link.down_cut_until);
    };
    Node& node = nodes[seat];
    if (!Runs(node) || std::ranges::none_of(servers, relays)) continue;
    roll.push_back(&node);
    if (node.marks[0] && node.generation == ledger.generation &&
        (!newest || node.marks[0]->number > newest->number))
      newest = node.marks[0];
  }
  const bool full = form == kOneView && IsRollFull(roll, newest);
  for (Node* node : roll) {
    bool proved = true;
    for (int shard = 0; shard < shards; ++shard) {
      const Node::Shard& own = node->shards[shard];
      const bool by_roll = full && (node->leased_under >= newest->floor || !On(kAboveFloor));
      proved &= !(node->objects & ObjectsOf(shard)) ||
                (node->generation == ledger.generation && (own.current || !On(kProofNeedsSync)) &&
                 (now < own.lease.until || by_roll));
    }
    if (!proved) unproved.push_back(node);
  }
  if (!unproved.empty() && !drop) return false;

  SAY("RECOVER, %s a full roll call", full ? "with" : "without");
  ++tallies[!unproved.empty() ? "recoveries by an order"
            : full            ? "recoveries with a full roll"
                              : "recoveries by leases"];
  ledger = EmptyLedger(ledger.generation + 1), backups.clear(), ghost_ledger_fault = false;
  for (Server& server : servers) {  // Each is fenced, or stopped.
    const Server before = std::exchange(server, NewServer(server.slot));
    --last_server, server.id = before.id, server.down_until = before.down_until;
    if (Runs(before)) server.last_ran = before.last_ran, server.listening_since = before.listening_since;
  }
  for (Node* node : roll) Enter(*node, !std::ranges::count(unproved, node));
  return true;
}

void World::Enter(Node& node, bool keep) {
  SAY("node %d enters generation %d%s", node.id, ledger.generation, keep ? "" : ", empty");
  if (!keep) node.objects = 0;
  node.generation = ledger.generation, node.leased_under = 0;
  node.marks.assign(groups, nullptr), node.given_up.assign(groups, 0);
  for (Node::Shard& own : node.shards) own = {{own.lease.until}, own.current && now < own.lease.until};
}
