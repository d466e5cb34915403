#include "meta/shard_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/ids.h"
#include "base/limits.h"
#include "meta/figures.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// An heir that has a mirror takes over warm, and one that the nodes have reached can take puts straight
// afterwards. So a handover waits for both, but not for long.
constexpr Duration kLongestWaitForHeir = 2s;
// Copying a million entries takes longer, and a server that can go on serving is in no hurry.
constexpr Duration kLongestWaitForMirror = 5min;
// A change that is cut off leaves its client waiting and in doubt. But one may be waiting for a silent node.
constexpr Duration kLongestWaitForChanges = 250ms;
// The calls that have waited for one takeover get this long to come back and finish, before another begins.
constexpr Duration kServeBeforeHandover = 1s;
constexpr Duration kHandoverCheckInterval = 5ms;
// Work on every entry of every shard could take seconds, in which this server would neither answer nor
// renewal.
constexpr Duration kLongestTurn = 20ms;
// So that two owners on copies of a ledger do not keep outbidding each other.
constexpr Duration kLongestRest = 50ms;
// Anyone may ask for a census, so it gets a small share of the loop's time, in steps that hold up no lookup.
constexpr Duration kCensusStep = 500us;
constexpr Duration kLongestCensus = 20ms;
constexpr int kCensusRestPerWork = 20;
constexpr size_t kMaxCensusWaiters = 8;
// An entry's witnesses may all fail, so more nodes get its mark in passing. Not all do, or a node's death,
// for which each shard logs receipts, would cost nodes times shards.
constexpr size_t kNodesMarked = 32;

}  // namespace

ShardSet::ShardSet(io::Loop& loop, const Config& config, ledger::Ledger& ledger, Membership& membership,
                   Roster& roster, Grants& grants, Stats& stats, std::function<void(NodeId)> heartbeat_soon)
    : loop_(loop),
      membership_(membership),
      services_{
          loop,
          config.credentials,
          ledger,
          membership,
          roster,
          grants,
          stats,
          std::move(heartbeat_soon),
          Feed(loop, roster,
               [this](uint32_t index) {
                 if (Shard* shard = Find(index)) shard->tenure().AdvanceSoon();
               }),
          std::make_shared<OpenEntries>(loop, config.open_entries, services_.background, Services::kPacking),
          Reuse(loop, [this] { return RoomInObjects(); })},
      start_timer_(loop.NewTimer()),
      handover_timer_(loop.NewTimer()) {}

double ShardSet::RoomInObjects() const {
  size_t objects = 0;
  ForEach([&](const Shard& shard) { objects += shard.objects(); });
  return static_cast<double>(objects) * RoomOverUse(services_.roster.up());
}

void ShardSet::FollowMap() {
  const wire::PoolMap& map = membership_.map();
  if (services_.writer.member() != membership_.id() || std::ssize(slots_) != map.shards_size()) {
    for (uint32_t index = 0; index < slots_.size(); ++index) GiveUp(index);
    slots_ = std::vector<Slot>(map.shards_size());
    services_.writer.StartOver();
    services_.lists.ForgetAll();
    sweeper_.emplace(loop_, services_.ledger, membership_, services_.lists, services_.writer);
  }
  // During a lapse, the ledger may have gone back.
  const bool lapsed =
      membership_.confirmed() &&
      std::exchange(confirmed_since_, membership_.confirmed_since()) != membership_.confirmed_since();
  for (uint32_t index = 0; index < slots_.size() && lapsed; ++index) EndEpoch(index);

  if (std::exchange(followed_map_, wire::Fingerprint(map)) != wire::Fingerprint(map)) {
    services_.feed.AnswerNow();
    ForEach([](Shard& shard) { shard.tenure().AdvanceSoon(); });
  }
  services_.default_replicas = wire::ReplicasOf(map);
  if (std::exchange(services_.shedding, wire::Sheds(map)) != wire::Sheds(map))
    ForEach([](Shard& shard) { shard.ReviewAll(); });

  int taken = 0;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    const wire::PoolMap::Shard& assigned = map.shards(static_cast<int>(index));
    if (assigned.owner() != membership_.id() || assigned.assignment() == slots_[index].assignment) continue;
    GiveUp(index);
    slots_[index] = {.assignment = assigned.assignment(), .owned = true};
    services_.stats.takeovers += assigned.assignment() > 1 ? 1 : 0;
    ++taken;
  }
  if (taken > 0) spdlog::info("taking over {} of the pool's {} shards", taken, slots_.size());
  services_.standby.FollowMap();
  StartEpochs();
  HandOverUnwanted();
}

void ShardSet::FollowViews() {
  ForEach([](Shard& shard) { shard.FollowViews(); });
  for (NodeInfo& node : services_.roster.nodes()) {
    if (node.stuck) NoteIfStuck(node);
  }
}

// It holds up a shard for as long as it may be current there, so its stay must end. In the next it is not.
void ShardSet::NoteIfStuck(NodeInfo& node) const {
  node.stuck = false;
  ForEach([&](Shard& shard) {
    node.stuck |= shard.tenure().attachments().IsStuck(node.id) &&
                  shard.tenure().places().PlaceOf(node.id) == Places::kMember;
  });
}

void ShardSet::NodeDown(NodeId node) {
  ForEach([node](Shard& shard) { shard.NodeDown(node); });
  NoteIfStuck(services_.roster[node]);
  services_.marked.erase(services_.roster[node].name_hash);
}

bool ShardSet::HasSynced(NodeId node) const {
  return std::ranges::all_of(slots_, [&](const Slot& slot) {
    return !slot.owned ||
           (slot.shard && slot.shard->tenure().attachments().StateOf(node) == Attachment::kSynced);
  });
}

bool ShardSet::Costs(NodeId node) const {
  return std::ranges::any_of(slots_, [&](const Slot& slot) {
    return slot.shard && slot.shard->open() && !slot.shard->tenure().index()->Knows(node) &&
           slot.shard->tenure().places().PlaceOf(node) != Places::kStranger;
  });
}

void ShardSet::StartEpochs() {
  if (!membership_.confirmed()) return;
  Time next = kNever;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (!slot.owned || slot.shard) continue;
    if (loop_.Now() >= slot.start_at) {
      slot.shard = std::make_unique<Shard>(services_, index, slot.least_epoch);
    } else {
      next = std::min(next, slot.start_at);
    }
  }
  if (next != kNever) start_timer_->Set(next, [this] { StartEpochs(); });
}

void ShardSet::EndEpoch(uint32_t index) {
  const std::unique_ptr<Shard> shard = std::move(slots_[index].shard);
  if (!shard) return;
  shard->AbandonChanges();
  // Its nodes refuse any other owner until they hear of this.
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (node.up()) services_.heartbeat_soon(node.id);
    if (node.stuck) NoteIfStuck(services_.roster[node.id]);
  }
  if (const auto& own = shard->tenure().index()) services_.standby.Keep(index, own);
  slots_[index].least_epoch = std::max(slots_[index].least_epoch, shard->tenure().epoch() + 1);
}

void ShardSet::GiveUp(uint32_t index) {
  EndEpoch(index);
  services_.feed.Withdraw(index);
  slots_[index].owned = false;
}

// Shards serve as usual until their heir is ready for all of them, since each separate move would cost the
// nodes another inventory. Then they close, and finish what they have begun.
void ShardSet::HandOverUnwanted() {
  std::map<const wire::Member*, std::vector<uint32_t>> by_heir;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (!slot.owned) continue;
    const wire::Member* heir = wire::HeirOf(membership_.map(), index);
    if (heir != nullptr && heir->id() == membership_.id()) {
      slot.unwanted_since = slot.closing_since = kNever;
      if (slot.shard) slot.shard->set_closing(false);
    } else {
      slot.unwanted_since = std::min(slot.unwanted_since, loop_.Now());
      by_heir[heir].push_back(index);
    }
  }
  if (!by_heir.empty())
    handover_timer_->Set(loop_.Now() + kHandoverCheckInterval, [this] { HandOverUnwanted(); });

  const Time turn_ends = loop_.Now() + kLongestTurn;
  for (const auto& [heir, indexes] : by_heir) {
    const auto ready = [this, to = heir](uint32_t index) { return HeirIsReady(slots_[index], to); };
    if (!std::ranges::all_of(indexes, ready)) continue;
    for (uint32_t index : indexes) {
      if (!Close(slots_[index]) || loop_.Now() >= turn_ends) continue;
      GiveUp(index);
      services_.writer.WhenWritten(
          [this, index, assignment = slots_[index].assignment] { membership_.Release(index, assignment); });
    }
  }
}

// Or has been waited for long enough.
bool ShardSet::HeirIsReady(const Slot& slot, const wire::Member* heir) {
  if (!slot.shard || slot.shard->closing()) return true;
  Shard& shard = *slot.shard;
  const Duration waited = loop_.Now() - slot.unwanted_since;
  const bool nothing_to_pass =
      heir == nullptr || (!shard.tenure().index() && !services_.standby.IndexOf(shard.tenure().shard()));
  // One that is still gathering its nodes could not open the shard.
  const Watch* watch = nothing_to_pass ? nullptr : membership_.watches().Find(heir->id());
  const bool mirrored =
      nothing_to_pass || (watch != nullptr && watch->renewal.acts() && shard.HeardFromAllNodes() &&
                          shard.tenure().NamesStandby(heir->id()));
  const bool ready =
      nothing_to_pass || (mirrored && services_.feed.NodesOf(heir->id()) >= services_.roster.count_up());
  const bool may_wait = !membership_.leaving() && !membership_.cut_off();
  if (!ready && waited < (may_wait && !mirrored ? kLongestWaitForMirror : kLongestWaitForHeir)) return false;

  const bool backlogged = slot.assignment > 1 && loop_.Now() < shard.last_inventory() + kServeBeforeHandover;
  return !may_wait || !backlogged || waited >= kSilenceLimit + kLeaseWait;
}

// Says whether it can now be given up.
bool ShardSet::Close(Slot& slot) {
  const Time now = loop_.Now();
  if (!slot.shard) return now > slot.start_at + kLongestRest;
  if (!slot.shard->closing()) slot.closing_since = now;
  slot.shard->set_closing(true);
  return !slot.shard->changes_under_way() || now >= slot.closing_since + kLongestWaitForChanges;
}

uint32_t ShardSet::IndexOf(const std::string& key) const {
  return slots_.empty() ? 0 : ShardOf(StableHash(key), slots_.size());
}

Shard* ShardSet::ForKey(const std::string& key) const {
  Shard* shard = Find(IndexOf(key));
  return shard != nullptr && shard->open() ? shard : nullptr;
}

void ShardSet::Lookup(const wire::Lookup::Key& wanted, const std::string& reader_host, bool with_manifest,
                      wire::Placement& placement) {
  ++services_.stats.lookups;
  // Its shards may have been taken over, and their objects replaced. It will know in a moment.
  if (membership_.waking()) return placement.set_reason("its meta server has just woken from a pause");
  const uint32_t index = IndexOf(wanted.key());
  Shard* shard = Find(index);
  if (shard != nullptr && shard->open()) {
    shard->Lookup(wanted, reader_host, with_manifest, placement);
  } else {
    placement.set_reason(shard == nullptr         ? "its shard's owner does not answer"
                         : membership_.unproven() ? Membership::kUnproven
                                                  : "its shard is being taken over");
  }
  // Holders that have not reached a new owner may well be within the client's reach.
  const bool unheard = placement.answer() == wire::UNAVAILABLE && placement.silent_holders().empty();
  if (placement.answer() != wire::RETRY && !unheard) return;

  const Index* own = shard != nullptr ? shard->tenure().index().get() : nullptr;
  Standby& standby = services_.standby;
  const auto nodes_know = [&] {
    return ForKey(wanted.key()) == nullptr && standby.AskNodes(index, wanted.key(), placement);
  };
  if (own != nullptr && own->Find(wanted.key()) != nullptr
          ? own->Suggest(wanted.key(), services_.roster, placement)
          : nodes_know() || standby.Lookup(index, wanted.key(), placement)) {
    ++services_.stats.standby_answers;
  } else if (own == nullptr && !placement.absent_from_mirror() && standby.AwaitsNodes(wanted.key())) {
    return;  // NO_LEDGER would end the reader's search, and its next try may succeed.
  } else if (membership_.ledger_lost()) {
    placement.set_answer(wire::NO_LEDGER);
    if (membership_.halted()) placement.set_reason(membership_.WhyHalted());
  }
}

void ShardSet::RefreshCensuses(io::Callback done) {
  if (census_waiters_.size() == kMaxCensusWaiters || loop_.Now() < census_rests_until_) return done();
  census_waiters_.push_back(std::move(done));
  if (census_waiters_.size() == 1) ContinueCensuses(slots_.size(), 0s);
}

void ShardSet::ContinueCensuses(size_t shards_left, Duration worked) {
  const Time began = loop_.Now();
  while (shards_left > 0 && !slots_.empty() && loop_.Now() < began + kCensusStep) {
    Shard* shard = Find(next_census_ % slots_.size());
    if (shard != nullptr && !shard->ContinueCensus()) continue;
    ++next_census_;
    --shards_left;
  }
  worked += loop_.Now() - began;
  if (shards_left > 0 && !slots_.empty() && worked < kLongestCensus) {
    // Later than now, so that the loop looks at its sockets first.
    return census_timer_->Set(loop_.Now() + kCensusStep,
                              [=, this] { ContinueCensuses(shards_left, worked); });
  }
  census_rests_until_ = loop_.Now() + kCensusRestPerWork * worked;
  for (const io::Callback& done : std::exchange(census_waiters_, {})) done();
}

bool ShardSet::HasMarksFor(const NodeInfo& node, uint64_t& told) {
  std::set<uint64_t>& marked = services_.marked;
  if (marked.size() == kNodesMarked && node.name_hash > *marked.rbegin()) return false;
  marked.insert(node.name_hash);
  if (marked.size() > kNodesMarked) marked.erase(std::prev(marked.end()));
  return std::exchange(told, services_.entries_landed) != services_.entries_landed;
}

bool ShardSet::FillHeartbeat(const NodeInfo& node, wire::MetaHeartbeat& heartbeat) const {
  bool more = false;
  ForEach([&](Shard& shard) {
    heartbeat.add_shards(shard.tenure().shard());
    more |= heartbeat.confirmed_for_us() == 0 || shard.FillHeartbeat(node, heartbeat);
  });
  return more;
}

void ShardSet::TakeReport(const NodeInfo& node, const wire::ShardReport& report) {
  Shard* shard = Find(report.index());
  if (shard == nullptr || shard->TakeReport(node, report)) return;
  Slot& slot = slots_[report.index()];
  slot.least_epoch = report.epoch() + 1;
  slot.start_at = loop_.Now() + Duration(loop_.Random() % kLongestRest.count());
  EndEpoch(report.index());
  StartEpochs();
}

void ShardSet::TakeInventory(NodeId node, const wire::Inventory& inventory) {
  std::map<uint32_t, Shard*> listed;
  for (const wire::Inventory::Shard& asked : inventory.shards()) {
    Shard* shard = Find(asked.index());
    if (shard == nullptr || shard->tenure().term() != asked.term()) continue;
    if (shard->tenure().attachments().StateOf(node) == Attachment::kListing) listed[asked.index()] = shard;
    if (!inventory.more()) shard->tenure().EndTrial(node);
  }
  for (const wire::Inventory::Item& item : inventory.items()) {
    if (const auto found = listed.find(IndexOf(item.key())); found != listed.end())
      found->second->TakeItem(node, item);
  }
  inventory_pacer_.Answer(services_.roster[node], inventory);
  if (inventory.more()) return;
  if (services_.roster[node].stuck) NoteIfStuck(services_.roster[node]);
  EndInventories(services_.roster[node], listed);
}

// A node counts as having only what the index says, so it must first have obeyed the orders that its items
// have caused. It answers any further order after those.
void ShardSet::EndInventories(NodeInfo& node, const std::map<uint32_t, Shard*>& listed) {
  std::vector<std::pair<uint32_t, uint32_t>> serials;
  bool ordered = false;
  for (const auto& [index, shard] : listed) {
    const Attachment& attachment = shard->tenure().attachments()[node.id];
    serials.emplace_back(index, attachment.serial);
    ordered |= attachment.orders_before != node.orders_sent;
  }
  auto end = [this, id = node.id, serials = std::move(serials)](wire::Response*) {
    for (const auto& [index, serial] : serials) {
      Shard* shard = Find(index);
      if (shard == nullptr) continue;
      shard->EndInventory(id, serial);
      if (shard->HeardFromAllNodes()) services_.standby.Keep(index, shard->tenure().index());
    }
  };
  if (!ordered) return end(nullptr);
  services_.roster.Send(node, Catalog::OrderFor(wire::Order::SEND_ITEM, "", {}), std::move(end));
}

// An entry may still have a copy on such a node, until the inventory of the next to have its id.
void ShardSet::Release(std::vector<NodeId> nodes) {
  std::vector<bool> in_use(services_.roster.id_limit());
  services_.lists.MarkNamed(in_use);
  const auto named = [&](NodeId node) {
    return in_use[node] || services_.grants.PlaceOf(node) != Grants::kStranger;
  };
  std::erase_if(nodes, named);
  if (nodes.empty()) return;
  ForEach([&](Shard& shard) {
    const std::shared_ptr<Index>& index = shard.tenure().index();
    for (const NodeId node : nodes) {
      if (!index || !index->Knows(node)) continue;
      index->SetKnown(node, false);
      services_.feed.NoteKnown(shard.tenure().shard(), node, false);
    }
  });
  services_.feed.MarkNamed(in_use);
  services_.standby.MarkKnown(in_use);
  for (const NodeId node : nodes) {
    if (in_use[node]) continue;
    ForEach([&](Shard& shard) { shard.tenure().attachments()[node] = {}; });
    services_.roster.Release(services_.roster[node]);
  }
}

bool ShardSet::AllOpen() const {
  return membership_.confirmed() && std::ranges::all_of(slots_, [](const Slot& slot) {
           return !slot.owned || (slot.shard && slot.shard->open());
         });
}

bool ShardSet::Names(const std::string& address) const {
  return std::ranges::any_of(slots_, [&](const Slot& slot) {
    return slot.shard && (slot.shard->absent_holders().Names(address) ||
                          slot.shard->tenure().checkpoints().drives().Names(address));
  });
}

void ShardSet::Forget(const std::string& address, const io::Callback& counted) {
  const auto waiting = std::make_shared<size_t>(1);
  const auto count = [waiting, counted] {
    if (--*waiting == 0) counted();
  };
  ForEach([&](Shard& shard) {
    ++*waiting;
    shard.tenure().checkpoints().drives().Forget(address);
    shard.absent_holders().Forget(address);
    shard.tenure().log().WhenCounted(count);
  });
  count();
}

bool ShardSet::IsOverdue(NodeId node) const {
  return std::ranges::any_of(
      slots_, [&](const Slot& slot) { return slot.shard && slot.shard->tenure().IsOverdue(node); });
}

}  // namespace rangewell::meta
