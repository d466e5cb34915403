#include "meta/shard_set.h"

#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// An Attach costs each node a pass over its store, however many shards it names. So a shard that has been
// loaded waits this long for those that are still loading.
constexpr Duration kGatherLoadsFor = 1s;

constexpr Duration kAwaitRevisionFor = 10ms;

// An heir that has a mirror answers lookups while it takes over, and one that the nodes have reached can take
// puts straight afterwards. So a handover waits for both, but not for long.
constexpr Duration kLongestWaitForHeir = 2s;
// Copying a million entries takes longer, and a server that can go on serving is in no hurry.
constexpr Duration kLongestWaitForMirror = 5min;
// It ends before a node that has gone silent can be taken out of the registry, whatever the clocks' rates.
constexpr Duration kEarlyLease = kLease / 2;
// A change that is cut off leaves its client waiting and in doubt. But one may be waiting for a silent node.
constexpr Duration kLongestWaitForChanges = 250ms;
constexpr Duration kHandoverCheckInterval = 5ms;

// Work on every entry of every shard could take seconds, in which this server would neither answer nor beat.
constexpr Duration kLongestTurn = 20ms;

// Each check costs a pass over every entry, but only while a registered node has been down for a lease.
constexpr Duration kUnregisterCheckInterval = 2s;

}  // namespace

ShardSet::ShardSet(io::Loop& loop, access::CredentialsPtr credentials, ledger::Ledger& ledger,
                   Membership& membership, Roster& roster, Stats& stats)
    : loop_(loop),
      ledger_(ledger),
      membership_(membership),
      roster_(roster),
      stats_(stats),
      feed_(loop, {.keys = [this](uint32_t index) -> std::optional<std::vector<std::string>> {
                     Shard* shard = Find(index);
                     if (shard == nullptr || !shard->loaded()) return std::nullopt;
                     return shard->Keys();
                   },
                   .describe = [this](uint32_t index, const auto& key,
                                      auto& change) { Find(index)->Describe(key, change); },
                   .confirmed = [this] { return membership_.confirmed(); }}),
      standby_(loop, std::move(credentials), membership, roster, [this] { return registry_->CountUp(); }),
      attach_timer_(loop.NewTimer()),
      handover_timer_(loop.NewTimer()),
      unregister_timer_(loop.NewTimer()) {}

void ShardSet::FollowMap() {
  const wire::PoolMap& map = membership_.map();
  if (member_ != membership_.id() || slots_.size() != static_cast<size_t>(map.shards_size())) {
    for (uint32_t index = 0; index < slots_.size(); ++index) End(index);
    slots_ = std::vector<Slot>(map.shards_size());
    standby_.ForgetAll();
    member_ = membership_.id();
    records_ = std::make_unique<RecordLog>(
        loop_, ledger_, map.pool_id(), member_, [this] { membership_.StartOver(); },
        [this](uint64_t groups) { membership_.set_groups_landed(groups); });
    loader_ = std::make_unique<RecordLoader>(loop_, ledger_, membership_);
    registry_ =
        std::make_unique<NodeRegistry>(loop_, roster_, *records_, member_, [this] { AttachSoon(0s); });
    registries_ = std::make_unique<RegistryReader>(loop_, ledger_, membership_, roster_, *records_);
    witnesses_ = std::make_unique<Witnesses>(loop_, membership_, roster_);
    services_ = std::make_unique<Services>(Services{loop_, ledger_, membership_, roster_, *records_, *loader_,
                                                    *registries_, *witnesses_, feed_, standby_, stats_});
    UnregisterDepartedNodes();
  }
  const bool joined = wire::FindMember(map, member_) != nullptr;
  if (joined && std::exchange(followed_map_, wire::Fingerprint(map)) != wire::Fingerprint(map)) {
    registries_->Read();  // A member may have left, and this leads to the deletion of its registry.
    feed_.AnswerNow();
  }
  records_->set_member_count(map.members_size());
  services_->default_replicas = wire::ReplicasOf(map);
  if (std::exchange(services_->shedding, wire::Sheds(map)) != wire::Sheds(map))
    ForEach([](Shard& shard) { shard.ReviewAll(); });
  int started = 0;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    const wire::PoolMap::Shard& assigned = map.shards(static_cast<int>(index));
    if (assigned.owner() != member_ || assigned.epoch() == slot.last_epoch) continue;
    End(index);
    standby_.Inherit(index);
    slot.last_epoch = assigned.epoch();
    slot.shard = std::make_unique<Shard>(*services_, index, assigned.epoch(), [this] { AttachWhenLoaded(); });
    if (index == 0) slot.sweeper = std::make_unique<RecordSweeper>(loop_, ledger_, *records_, slots_.size());
    stats_.takeovers += assigned.epoch() > 1 ? 1 : 0;
    ++started;
  }
  if (started > 0) spdlog::info("taking over {} of the pool's {} shards", started, slots_.size());
  standby_.FollowMap();
  AttachWhenLoaded();
  HandOverUnwanted();
}

// Every owner of this pool will find the node in the registry, and so wait for it as an owner in the earlier
// pool would have. That keeps the node in step while the pool waits, even if the ledger loses writes again.
void ShardSet::TellIfAwaited(const NodeInfo& node, wire::MetaPulse& pulse) const {
  const wire::PoolMap& map = membership_.map();
  if (!map.inherits() || map.settled() || registry_->RegisteredSince(node.id) >= membership_.map_read_at())
    return;
  pulse.set_awaited_at_ns(node.pulse.clock_ns() - (loop_.Now() - membership_.map_read_at()).count());
}

void ShardSet::End(uint32_t index) {
  Slot& slot = slots_[index];
  // What the leases on a shard name is forgotten with it. But they name no node that was down all along.
  for (NodeInfo& node : roster_.nodes()) {
    if (slot.shard && (node.up() || node.down_since >= slot.shard->taken_over()))
      node.named_until = loop_.Now() + kLeaseWait;
  }
  feed_.ShardEnded(index);
  standby_.Disinherit(index);
  slot = {.last_epoch = slot.last_epoch};
}

void ShardSet::HandOverUnwanted() {
  const size_t nodes = registry_->CountUp();
  const Time turn_ends = loop_.Now() + kLongestTurn;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (!slot.shard) continue;
    const wire::Member* heir = wire::PreferredFor(membership_.map(), index);
    if (heir != nullptr && heir->id() == member_) {
      slot.unwanted_since = slot.closing_since = kNever;
      slot.shard->set_closing(false);
      continue;
    }
    if (loop_.Now() >= turn_ends || !ReadyForHandover(index, heir, nodes)) {
      handover_timer_->Set(loop_.Now() + kHandoverCheckInterval, [this] { HandOverUnwanted(); });
      continue;
    }
    KeepForLookups(index);
    End(index);
    records_->WhenWritten([this, index, epoch = slot.last_epoch] { membership_.Release(index, epoch); });
  }
}

// The shard serves as usual until its heir is ready, and then closes and finishes what it has begun.
bool ShardSet::ReadyForHandover(uint32_t index, const wire::Member* heir, size_t nodes) {
  Slot& slot = slots_[index];
  Shard& shard = *slot.shard;
  const Time now = loop_.Now();
  if (!shard.closing()) {
    slot.unwanted_since = std::min(slot.unwanted_since, now);
    const bool never_served =
        shard.objects() == 0 && !standby_.HasInherited(index) && (!shard.loaded() || nodes == 0);
    const bool heir_ready = heir == nullptr || never_served ||
                            (shard.HeardFromAllNodes() && feed_.ReadyToInherit(index, heir->id(), nodes));
    const bool may_wait = !membership_.leaving() && !membership_.cut_off();
    if (may_wait && shard.salvage().under_way()) return false;
    const bool mirrored =
        heir_ready || (shard.HeardFromAllNodes() && feed_.ReadyToInherit(index, heir->id(), 0));
    const Duration patience = may_wait && !mirrored ? kLongestWaitForMirror : kLongestWaitForHeir;
    if (!heir_ready && now < slot.unwanted_since + patience) return false;
    shard.set_closing(true);
    slot.closing_since = now;
  }
  return !shard.changes_under_way() || now >= slot.closing_since + kLongestWaitForChanges;
}

void ShardSet::KeepForLookups(uint32_t index) {
  Shard& shard = *slots_[index].shard;
  Standby::Entries entries;
  for (const std::string& key : shard.Keys()) {
    wire::Changes::Change entry;
    shard.Describe(key, entry);
    if (!entry.holders().empty()) entries.emplace(key, std::move(entry));
  }
  standby_.KeepHandedOver(index, std::move(entries),
                          std::min(loop_.Now(), membership_.confirmed_until()) + kLease);
}

Shard* ShardSet::ForKey(const std::string& key) const {
  return slots_.empty() ? nullptr : Find(ShardOf(StableHash(key), slots_.size()));
}

void ShardSet::Lookup(const wire::Lookup::Key& wanted, const std::string& reader_host, bool with_manifest,
                      wire::Placement& placement) {
  ++stats_.lookups;
  // Its shards may have been taken over, and their objects removed. It will know in a moment.
  if (membership_.waking()) return placement.set_reason("its meta server has just woken from a pause");
  uint32_t index = slots_.empty() ? 0 : ShardOf(StableHash(wanted.key()), slots_.size());
  if (Shard* shard = Find(index)) {
    shard->Lookup(wanted, reader_host, with_manifest, placement);
  } else {
    placement.set_reason("its shard's owner does not answer");
  }
  // Holders that have not reached a new owner may well be within the client's reach.
  bool unheard = placement.answer() == wire::UNAVAILABLE && !Find(index)->Retiring(wanted.key());
  if (placement.answer() != wire::RETRY && !unheard) return;
  if (standby_.Lookup(index, wanted.key(), placement) || LendFromMirror(index, wanted.key(), placement)) {
    ++stats_.standby_answers;
  } else if (membership_.ledger_lost()) {
    placement.set_answer(wire::NO_LEDGER);
  }
}

// With millions of objects, a takeover outlasts the mirror's own lease. As with any lease of an owner's, this
// one names only registered nodes, and holds back a remove.
bool ShardSet::LendFromMirror(uint32_t index, const std::string& key, wire::Placement& placement) {
  Shard* shard = Find(index);
  const wire::Changes::Change* entry =
      shard != nullptr && membership_.confirmed() ? standby_.Inherited(index, key) : nullptr;
  if (entry == nullptr) return false;
  wire::Placement lent;
  for (const std::string& holder : entry->holders()) {
    const NodeInfo* node = roster_.Find(holder);
    if (node == nullptr || !node->up() || !registry_->Registered(node->id)) continue;
    shard->NoteEarlyLease(node->id);
    lent.add_holders(holder);
  }
  if (lent.holders().empty()) return false;
  lent.set_answer(wire::OK);
  lent.set_lease_us(wire::ToMicros(kEarlyLease));
  *lent.mutable_version() = entry->version();
  lent.set_digest(entry->digest());
  lent.set_more_holders(true);
  placement = std::move(lent);
  return true;
}

void ShardSet::RefreshCensuses() {
  const Time turn_ends = loop_.Now() + kLongestTurn;
  for (size_t left = slots_.size(); left > 0 && loop_.Now() < turn_ends; --left) {
    if (Shard* shard = Find(next_census_++ % slots_.size())) shard->TakeCensus();
  }
}

void ShardSet::NodeUp() { AttachSoon(0s); }

void ShardSet::TakeInventory(NodeId node, const wire::Inventory& inventory) {
  std::map<uint32_t, Shard*> listed;
  std::set<uint32_t> in_step;
  for (const wire::Attach::Shard& asked : inventory.shards()) {
    Shard* shard = Find(asked.index());
    if (shard != nullptr && shard->loaded() && shard->epoch() == asked.epoch()) listed[asked.index()] = shard;
    if (asked.in_step()) in_step.insert(asked.index());
  }
  if (listed.empty()) return;
  for (const wire::Inventory::Item& item : inventory.items()) {
    const auto found = listed.find(ShardOf(StableHash(item.key()), slots_.size()));
    if (found != listed.end()) found->second->TakeItem(node, item, in_step.contains(found->first));
  }
  if (inventory.more()) return ForEach([&](Shard& shard) { shard.NoteInventoryProgress(roster_[node]); });
  for (const auto& [index, shard] : listed) {
    shard->EndInventory(node);
    if (shard->HeardFromAllNodes()) standby_.Disinherit(index);
  }
}

std::vector<uint32_t> ShardSet::ShardsOfferedTo(NodeId node) const {
  std::vector<uint32_t> shards;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    const std::vector<bool>& sent = slots_[index].attach_sent;
    if (node < sent.size() && sent[node]) shards.push_back(index);
  }
  return shards;
}

void ShardSet::NodeDown(NodeId node) {
  for (Slot& slot : slots_) {
    if (node < slot.attach_sent.size()) slot.attach_sent[node] = false;
    if (slot.shard) slot.shard->NodeDown(node);
  }
}

void ShardSet::AttachWhenLoaded() {
  bool more =
      std::ranges::any_of(slots_, [](const Slot& slot) { return slot.shard && !slot.shard->loaded(); });
  AttachSoon(more ? kGatherLoadsFor : 0s);
}

void ShardSet::AttachSoon(Duration delay) {
  if (delay == 0s || !attach_timer_->pending()) attach_timer_->Set(loop_.Now() + delay, [this] { Attach(); });
}

// Only while confirmed, since an Attach can make a node change pools. FollowMap runs when that begins again.
void ShardSet::Attach() {
  if (!membership_.confirmed() || membership_.disowned()) return;
  registry_->RegisterNodesThatAreUp();
  for (NodeInfo& node : roster_.nodes()) {
    if (!node.up() || !registry_->Registered(node.id)) continue;
    // A moment's lag, or else this ledger is an old copy, whose owners would have the node drop what is
    // newer, or serve what has been removed. A node that has no pool yet would stay with that copy for good.
    if (membership_.unproven() || (node.pulse.pool_id() == membership_.map().pool_id() &&
                                   node.pulse.revision() > membership_.revision())) {
      AttachSoon(kAwaitRevisionFor);
      continue;
    }
    wire::Message message;
    for (uint32_t index = 0; index < slots_.size(); ++index) {
      Slot& slot = slots_[index];
      if (!slot.shard || !slot.shard->loaded()) continue;
      slot.attach_sent.resize(roster_.nodes().size());
      if (slot.attach_sent[node.id]) continue;
      slot.attach_sent[node.id] = true;
      wire::Attach::Shard& shard = *message.mutable_attach()->add_shards();
      shard.set_index(index);
      shard.set_epoch(slot.last_epoch);
      shard.set_owned_for_us(wire::ToMicros(loop_.Now() - slot.shard->taken_over()));
    }
    if (!message.has_attach()) continue;
    message.mutable_attach()->set_pool_id(membership_.map().pool_id());
    message.mutable_attach()->set_inherits(membership_.map().inherits());
    message.mutable_attach()->set_shard_count(static_cast<uint32_t>(slots_.size()));
    message.mutable_attach()->set_node_clock_ns(node.pulse.clock_ns());
    node.channel->Send(message);
  }
}

// A dead node that stayed in the registry would make removes wait after every takeover.
void ShardSet::UnregisterDepartedNodes() {
  const Time now = loop_.Now();
  unregister_timer_->Set(now + kUnregisterCheckInterval, [this] { UnregisterDepartedNodes(); });
  std::set<NodeId> departed;
  for (NodeId node : registry_->registered()) {
    if (now < roster_[node].named_until) continue;
    if (!roster_[node].up() && now > roster_[node].down_since + kLease) departed.insert(node);
  }
  if (!departed.empty()) ForEach([&](Shard& shard) { shard.EraseNodesUnderLease(departed); });
  registry_->Unregister(departed);
}

}  // namespace rangewell::meta
