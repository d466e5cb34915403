// A node serves a shard while it has a lease, if that shard has been synced in the lease's *stay*: the
// unbroken time for which the node has been in some view.
#include "world.hpp"

Node World::NewNode() {
  Node node{.id = ++last_node, .generation = ledger.generation};
  node.shards.resize(shards), node.marks.resize(groups), node.given_up.resize(groups);
  node.answered_at.assign(slots, kLongAgo);
  return node;
}

bool World::Serves(const Node& node, int shard) const {
  const Node::Shard& own = node.shards[shard];
  return now < own.lease.until && (own.current || !On(kSyncBeforeServing));
}

static void Describe(const Node& node, Message& message) {
  message.marks = node.marks;
  for (const Node::Shard& shard : node.shards) message.epochs.push_back(shard.lease.epoch);
}

void World::Heartbeat(int seat, int slot, std::vector<Item> items) {
  const Node& node = nodes[seat];
  Message out{.kind = Message::kHeartbeat,
              .clock = now,
              .asks_poll = AsksForPoll(node, slot),
              .given_up = node.given_up,
              .items = std::move(items)};
  Describe(node, out), out.stay = node.shards[0].lease.stay;
  for (int shard = 0; shard < shards; ++shard) out.unsynced |= node.shards[shard].current ? 0 : Bit(shard);
  ToServer(seat, slot, std::move(out));
}

void World::TakeGrant(Node& node, const Grant& grant, bool direct) {
  if (grant.stay <= node.given_up[grant.group] && On(kRefuseGivenUpStay)) return;
  // Changes have left no tombstones for it while it was not on the roster.
  if (form == kOneView && node.shards[0].lease.stay < grant.on_roster_since && node.objects &&
      On(kStrangersDropAll)) {
    SAY("node %d has been off the roster, and drops everything", node.id), ++tallies["strangers"];
    CheckLoss(node, node.objects, ghost_forgotten & Bit(node.id));
    node.objects = 0;
  }
  for (int shard = 0; shard < shards; ++shard) {
    if (form == kViewByServer && !grant.epochs.contains(shard)) continue;
    Node::Shard& own = node.shards[shard];
    const int epoch = form == kViewByServer ? grant.epochs.at(shard) : 0;
    const auto offered = std::pair(epoch, grant.stay), held = std::pair(own.lease.epoch, own.lease.stay);
    if (grant.until <= now || (offered < held && (epoch == own.lease.epoch || On(kLaterOwnersOnly))))
      continue;
    // While a lease runs, no change has passed the node by.
    const bool carries = (now < own.lease.until && On(kCarryIfLeased)) || (!On(kCarryOnlyIfLeased) && direct);
    if (offered != held && !carries && On(kStayNumbers)) own.current = false;
    own.lease = {std::max(own.lease.until, grant.until), grant.stay, direct ? now : own.lease.granted_at,
                 grant.group, epoch};
    node.leased_under = std::max(node.leased_under, grant.under);
    ghost_leases[node.id] = {int(&node - nodes.data()), node.generation, node.leased_under};
  }
}

void World::TakeItem(Node& node, int slot, const Item& item, std::vector<Item>& answers) {
  Node::Shard& own = node.shards[item.shard];
  const Set held = node.objects & ObjectsOf(item.shard);
  if (item.kind == Item::kAttach) {
    if (item.epoch > own.epoch) own.epoch = item.epoch, own.term = item.term, own.owner = slot;
    return answers.push_back({Item::kInventory, item.shard, own.epoch, own.term, held, own.mark});
  }
  if (item.term != own.term) return;
  if (item.kind == Item::kPut) {
    if (Serves(node, item.shard) || !On(kPutsNeedLease)) node.objects |= item.objects;
  } else if (item.kind == Item::kDrop) {
    node.objects &= ~item.objects;
    answers.push_back({Item::kDropped, item.shard, own.epoch, own.term, item.objects});
  } else if (item.kind == Item::kWitness) {
    own.mark = item.serial;
    answers.push_back({Item::kWitnessed, item.shard, own.epoch, own.term, 0, own.mark});
  } else if (item.stay == own.lease.stay && now < own.lease.until) {
    if (item.base && own.synced <= item.base && !(own.current && On(kNodeJudgesBase))) {
      CheckLoss(node, held, !own.current);
      node.objects &= ~held;
    }
    node.objects &= ~item.objects;
    own.current = true;
  }
}

void World::NodeReceives(int seat, int slot, const Message& in) {
  Node& node = nodes[seat];
  if (in.run != node.id || in.generation != node.generation) return;
  node.answered_at[slot] = now;
  if (in.kind == Message::kPulse) node.rests = in.rest ? node.rests | Bit(slot) : node.rests & ~Bit(slot);
  if (in.kind == Message::kPoll) {
    Message vote{.kind = Message::kVote, .poll = in.poll};
    Describe(node, vote);
    return ToServer(seat, slot, std::move(vote));
  }
  for (size_t group = 0; group < in.marks.size(); ++group) {
    LogPtr& mark = node.marks[group];
    if (in.marks[group] && (!mark || in.marks[group]->number > mark->number)) mark = in.marks[group];
  }
  for (const Grant& grant : in.grants) TakeGrant(node, grant, in.kind == Message::kPulse);
  std::vector<Item> answers;
  for (const Item& item : in.items) TakeItem(node, slot, item, answers);
  for (Node::Shard& own : node.shards)
    if (in.kind == Message::kPulse && !in.grants.empty() && own.owner == slot && own.current &&
        own.lease.stay == in.grants[0].stay && now < own.lease.until)
      own.synced = own.epoch << 12 | in.clock;
  if (in.kind == Message::kOrder)
    ToServer(seat, slot, {.kind = Message::kOrder, .items = std::move(answers)});
  else if (!answers.empty() || in.wants_answer)
    Heartbeat(seat, slot, std::move(answers));
  CheckReads();
}

// Its next process has its memory, and is the same run. It takes no lease of a stay that has already begun.
void World::Resign(int seat) {
  Node& node = nodes[seat];
  SAY("node %d resigns", node.id);
  for (Node::Shard& own : node.shards) {
    int& given_up = node.given_up[own.lease.group];
    given_up = std::max(given_up, own.lease.stay), own.lease.until = 0;
  }
  for (int slot = 0; slot < slots; ++slot) Heartbeat(seat, slot);
}
