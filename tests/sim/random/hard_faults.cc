// The faults that only the seeds of a Variant have.
#include "base/ids.h"
#include "meta/log/ledger_keys.h"
#include "random/faults.h"

namespace rangewell::sim {

// Again and again, and never for long.
void Faults::Flap() {
  FlapOnce(dice_.Percent(15) ? ledger_ : Server(), dice_.Below(4), dice_.Between(3, 12));
}

void Faults::FlapOnce(Program& program, int how, int times) {
  if (times == 0) return;
  const Duration length = dice_.Between(200ms, 4s);
  if (how == 0 || &program == &ledger_) {
    Obstruct(program, nullptr, length);
  } else if (how == 1) {
    simulation_.Pause(program);
    Later(length, [this, &program] { simulation_.Resume(program); });
  } else if (how == 2) {
    simulation_.Tell(program.name + " has connections reset");
    simulation_.network().ResetConnections(program.id(), 100);
  } else {
    Crash(program, length);
  }
  Later((how == 2 ? 0s : length) + dice_.Magnitude(1ms, 3s),
        [=, this, &program] { FlapOnce(program, how, times - 1); });
}

// Two sides, each of which works within itself.
void Faults::Partition() {
  std::vector<const Program*> sides[2];
  sides[0].push_back(&ledger_);
  for (auto* group : {&simulation_.metas(), &simulation_.nodes(), &simulation_.clients()}) {
    for (const Program& program : *group) sides[dice_.Below(2)].push_back(&program);
  }
  const Duration length = Length();
  std::string text = "cut off from the ledger's side for " + ToString(length) + ":";
  for (const Program* far : sides[1]) {
    text += " " + far->name + ",";
    for (const Program* near : sides[0]) {
      for (const Obstacle obstacle : {Obstacle{far->id(), near->id()}, Obstacle{near->id(), far->id()}})
        Later(length, [this, id = simulation_.network().Add(obstacle)] { simulation_.network().Remove(id); });
    }
  }
  simulation_.Tell(text);
}

// It never comes back. Enough domains stay for any put.
void Faults::KillForGood() {
  const PoolShape& shape = simulation_.shape();
  if (dice_.Percent(25)) {
    if (shape.metas < 2 || dead_metas_++ > 0) return CrashMeta();
    Program& meta = simulation_.metas()[dice_.Below(shape.metas)];
    meta.dead_for_good = true;
    return simulation_.Kill(meta, dice_.Percent(50));
  }
  Program& node = dice_.Pick(simulation_.nodes());
  std::set<std::string> staying;
  for (const Program& other : simulation_.nodes()) {
    if (&other != &node && !other.dead_for_good) staying.insert(other.domain);
  }
  if (staying.size() < 3) return CrashNode();
  node.dead_for_good = true;
  simulation_.Tell(node.name + " dies for good");
  simulation_.Kill(node, dice_.Percent(50));
  // If its last word was that it would be back, the fault lasts until the pool stops waiting for that.
  const Instant awaited_until = node.said_restarting_at + WithClockMargin(meta::NodeInfo::kRestartAllowance);
  if (awaited_until > simulation_.now()) Later(awaited_until - simulation_.now(), [] {});
}

void Faults::CancelDrain() {
  Program& node = dice_.Pick(simulation_.nodes());
  const Duration length = dice_.Magnitude(400ms, 3s);
  simulation_.Drain(0, node, length, [](const Status&) {});
  Later(length + 1ms, [this, &node] { simulation_.CancelDrain(0, node, 1s); });
}

void Faults::Aim(int count) {
  aims_left_ = count;
  const uint64_t at_changes = dice_.Magnitude(2, 40), at_repairs = dice_.Magnitude(5, 80),
                 at_losses = dice_.Magnitude(1, 30);
  auto& ledger = simulation_.ledger();
  ledger.fate = [=, this, before = ledger.fate](const ledger::Transaction& transaction) {
    const auto& calls = simulation_.calls();
    if (!calls.empty() && dice_.Percent(at_changes / 2)) {
      const std::string& key = calls[dice_.Below(calls.size())].key;
      if (key.empty()) return before(transaction);
      const uint32_t shard = ShardOf(StableHash(*QualifiedKey(kNamespace, key)), simulation_.shape().shards);
      if (std::ranges::count(transaction.writes, meta::keys::Head(shard), &ledger::Cell::key) > 0)
        StrikeAround(key, nullptr);
    }
    return before(transaction);
  };
  simulation_.on_sealed = [=, this, before = simulation_.on_sealed](Program& node, std::string_view key,
                                                                    const Version& version,
                                                                    const std::string& digest) {
    before(node, key, version, digest);
    if (key.starts_with("sim/") && dice_.Percent(at_changes / 2))
      StrikeAround(std::string(key.substr(4)), &node);
  };
  simulation_.on_replica = [=, this, before = simulation_.on_replica](Program& node,
                                                                      const node::ReplicaEvent& event) {
    before(node, event);
    const bool repair = event.arrival.cause == node::Arrival::kRepair;
    const uint64_t chance = repair                                         ? at_repairs
                            : event.kind == node::ReplicaEvent::kPublished ? at_changes / 2
                                                                           : at_losses;
    if (event.key.starts_with("sim/") && dice_.Percent(chance))
      StrikeAround(std::string(event.key.substr(4)), &node);
  };
}

void Faults::StrikeAround(const std::string& key, Program* node) {
  if (aims_left_ == 0) return;
  --aims_left_;
  for (uint64_t blows = dice_.Between(1, 3); blows > 0; --blows) {
    Later(dice_.Percent(80) ? dice_.Magnitude(1us, 10ms) : dice_.Magnitude(10ms, 7s), [=, this] {
      ++struck_;
      Program* owner = simulation_.OwnerOf(key);
      if (owner == nullptr) owner = &dice_.Pick(simulation_.metas());
      std::vector<Program*> holders;
      for (Program& other : simulation_.nodes()) {
        if (!other.node) continue;
        for (const node::Holding& holding : other.node->store().List()) {
          if (holding.key == "sim/" + key) holders.push_back(&other);
        }
      }
      Program& holder = node && dice_.Percent(60) ? *node
                        : holders.empty()         ? dice_.Pick(simulation_.nodes())
                                                  : *dice_.Pick(holders);
      Program* client = &dice_.Pick(simulation_.clients());
      for (const Call& call : simulation_.calls()) {
        if (call.key == key && !call.ended() &&
            (call.kind == Call::Kind::kPut || call.kind == Call::Kind::kRemove))
          client = &simulation_.clients()[call.client];
      }
      const uint64_t roll = dice_.Below(100);
      if (roll < 35) return StrikeAt(*owner, dice_.Percent(50) ? holder : ledger_);
      if (roll < 75) return StrikeAt(holder, *owner);
      if (roll < 90) return StrikeAt(*client, dice_.Percent(70) ? *owner : holder);
      // And somebody else has a use for the key just then.
      const int other = dice_.Below(simulation_.clients().size());
      if (key.starts_with("key") && dice_.Percent(50)) simulation_.Remove(other, key);
      if (key.starts_with("filler")) simulation_.Put(other, key, 1000, 20s);
    });
  }
}

void Faults::StrikeAt(Program& program, Program& peer) {
  const Duration length = dice_.Percent(60) ? dice_.Magnitude(1ms, 2s) : Length();
  const uint64_t roll = dice_.Below(100);
  if (roll < 30) {
    simulation_.Tell(program.name + " has connections reset");
    return simulation_.network().ResetConnections(program.id(), dice_.Between(30, 100));
  }
  if (roll < 55) return Obstruct(program, &peer, length);
  if (roll < 68) {
    simulation_.Pause(program);
    return Later(length, [this, &program] { simulation_.Resume(program); });
  }
  if (roll < 82 && program.role == Program::Role::kMeta) return RestartInTurn({&program});
  if (roll >= 86 && program.role == Program::Role::kNode && dice_.Percent(50))
    return RestartWithMemory(program, length);
  if (roll < 76 && program.role == Program::Role::kNode)
    return simulation_.Drain(0, program, length, [](const Status&) {});
  if (program.role != Program::Role::kClient || roll > 95) Crash(program, length);
}

// One server fails, once.
void Faults::OneFault() {
  Program& server = Server();
  simulation_.truth().survivors().OnlyFaultStrikes(server);
  const uint64_t roll = dice_.Below(4);
  if (roll == 0) return Pause(server);
  if (roll == 1 && server.role == Program::Role::kMeta) return Restart(server);
  if (roll == 2) {
    const Duration length = Length();
    simulation_.Tell(server.name + " is cut off for " + ToString(length));
    for (const Obstacle obstacle :
         {Obstacle{server.id(), Obstacle::kAnywhere}, Obstacle{Obstacle::kAnywhere, server.id()}})
      Later(length, [this, id = simulation_.network().Add(obstacle)] { simulation_.network().Remove(id); });
    return;
  }
  Crash(server, Length());
}

}  // namespace rangewell::sim
