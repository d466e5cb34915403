#include "meta/catalog.h"

#include "base/check.h"
#include "base/ids.h"
#include "wire/fields.h"

namespace rangewell::meta {

Entry* Catalog::Peek(std::string_view key) {
  auto found = entries_.find({StableHash(key), key});
  return found != entries_.end() ? found->second.get() : nullptr;
}

Entry* Catalog::Next(const std::optional<std::string>& key) {
  const auto found = key ? entries_.upper_bound({StableHash(*key), *key}) : entries_.begin();
  return found != entries_.end() ? found->second.get() : nullptr;
}

Entry* Catalog::Find(std::string_view key) {
  Entry* entry = Peek(key);
  if (entry != nullptr) DropUnlisted(*entry);
  return entry;
}

Entry* Catalog::Find(std::string_view key, const Version& version) {
  Entry* entry = Find(key);
  return entry != nullptr && entry->version == version ? entry : nullptr;
}

Entry& Catalog::Add(const std::string& key, const wire::Record& record) {
  auto entry = std::make_unique<Entry>();
  entry->key = key;
  entry->version = wire::VersionOf(record.version());
  entry->serial = ++last_serial_;
  entry->size = record.size();
  entry->last_used = services_.loop.Now();
  entry->digest = record.digest();
  entry->replica_set.assign(record.replica_set().begin(), record.replica_set().end());
  entry->replicas = static_cast<uint8_t>(entry->replica_set.size());
  entry->may_shed = record.may_shed();
  const std::string_view own_key = entry->key;
  auto [place, added] = entries_.try_emplace({StableHash(key), own_key}, std::move(entry));
  RW_CHECK(added);
  return *place->second;
}

Entry& Catalog::Inherit(const std::string& key, const wire::Record& record) {
  Entry& entry = Add(key, record);
  entry.inherited = entry.unknown_holders = true;
  entry.replica_set_known = false;
  return entry;
}

void Catalog::Erase(Entry& entry) { entries_.erase(entries_.find({StableHash(entry.key), entry.key})); }

void Catalog::Set(Entry& entry, NodeId node, Copy::State state) {
  RW_CHECK(entry.phase != Entry::kRetiring || state == Copy::kGone);
  Copy& copy = entry.AddCopyOn(node);
  // No lease names a copy that is being made. But it may be complete, and Salvage relies on no remove passing
  // by a node that is in touch.
  const bool maybe_made = copy.state == Copy::kRepairing && entry.phase == Entry::kRetiring;
  if ((copy.named() && entry.phase >= Entry::kLive) || maybe_made)
    copy.named_until = services_.loop.Now() + kLeaseWait;
  // An earlier owner may have named any node, even one that lost the version and is only now given it again.
  copy.named_until = std::max(copy.named_until, InheritedLeasesEnd(entry));
  bool was_held = std::exchange(copy.state, state) == Copy::kHeld;
  copy.drop_sent = false;
  if (state != Copy::kRelay) copy.depth = 0;
  if (state != Copy::kAway) copy.stream = services_.roster[node].stream;
  if (was_held == (state == Copy::kHeld)) return;
  copy.role = Copy::kKeeps;
  // The standby hears of a new entry when it goes live. If it names a holder too many, a reader tries the
  // other.
  bool urgent = !was_held || entry.phase == Entry::kRetiring;
  if (entry.phase >= Entry::kLive) services_.feed.Changed(shard_, entry.key, urgent);
  if (was_held) return;
  entry.lost_since = kNever;
  copy.failed = false;
}

void Catalog::DropUnlisted(Entry& entry) {
  for (const Copy& copy : entry.copies) {
    if (copy.state != Copy::kGone && copy.stream != services_.roster[copy.node].stream && attached(copy.node))
      Set(entry, copy.node, Copy::kGone);
  }
}

// Nodes evict what they store, which bounds the manifests that are in proportion to a replica. Any other is
// charged to its namespace: one whose replica no node has confirmed, or one that is mostly attributes.
void Catalog::KeepManifest(Entry& entry, Manifest::Ptr manifest) {
  const uint64_t backed = kKiB + (entry.Count(Copy::kHeld) > 0 ? entry.size / 256 : 0);
  const uint64_t bytes = manifest ? manifest->bytes().size() : 0;
  entry.manifest_charge = {services_.unbacked_manifests, MarkOf(entry.version)};
  entry.manifest = bytes <= backed || entry.manifest_charge.Grow(bytes) ? std::move(manifest) : nullptr;
}

Catalog::Standing Catalog::StandingOf(const Entry& entry) const {
  if (entry.phase == Entry::kRetiring)
    return entry.lost_since != kNever ? Standing::kLost : Standing::kUnknown;
  if (entry.Count(Copy::kHeld) > 0) return Standing::kReadable;
  // Even if as many as are wanted have turned up: an earlier owner's repair may have left one more.
  bool may_turn_up = InventoryAwaited(entry);
  // A holder that was away may be back, and not yet have been asked for its inventory.
  may_turn_up |= std::ranges::any_of(entry.copies, [&](const Copy& copy) {
    return copy.state == Copy::kAway && HeardWithinALease(services_.roster[copy.node]);
  });
  return may_turn_up || entry.Count(Copy::kRepairing) > 0 ? Standing::kUnknown : Standing::kLost;
}

bool Catalog::HeardWithinALease(const NodeInfo& node) const {
  return services_.loop.Now() < services_.roster.SilentForALeaseAt(node);
}

bool Catalog::InventoryAwaited(const Entry& entry) const {
  if (!entry.inherited) return false;
  Roster& roster = services_.roster;
  // However long ago the takeover was: an owner asks for no inventories while the ledger is away. But a
  // node that has joined since was never given anything by an earlier owner.
  const auto awaited = [&](const NodeInfo& node) {
    return !ever_attached(node.id) && node.pulse.joined_at() <= taken_over_by_ && HeardWithinALease(node);
  };
  if (std::ranges::any_of(roster.nodes(), awaited) || roster.StrangerHeardElsewhere(taken_over_by_))
    return true;

  // That leaves the nodes that no server hears. The registries have those that one has heard lately. A node
  // that is in none of them may only just have come back, and still be looking for this server.
  const Time now = services_.loop.Now();
  const Time hearing_since = std::min(roster.connected_since(), now);
  const auto reported = [&](Incarnation member) {
    const NodeInfo* node = roster.FindIncarnation(member);
    return node != nullptr && ever_attached(node->id);
  };
  if (!AllReported()) return now < std::max(taken_over_, hearing_since) + kLease;
  return now < hearing_since + Roster::kReconnectTime && !std::ranges::all_of(entry.replica_set, reported);
}

std::vector<NodeInfo*> Catalog::Holders(const Entry& entry) const {
  std::vector<NodeInfo*> holders;
  for (bool need_up : {true, false}) {
    for (const Copy& copy : entry.copies) {
      NodeInfo& node = services_.roster[copy.node];
      if (copy.state == Copy::kHeld && (node.up() || !need_up)) holders.push_back(&node);
    }
    if (!holders.empty()) break;
  }
  return holders;
}

void Catalog::set_attached(NodeId node, bool attached) {
  if (node >= attached_.size()) attached_.resize(node + 1);
  attached_[node] = attached;
  if (!attached) return;
  ever_attached_.insert(node);
  named_early_.erase(node);
  if (unreported_) unreported_->erase(services_.roster[node].name_hash);
}

void Catalog::ExpectInventories(std::set<uint64_t> nodes) {
  for (NodeId node : ever_attached_) nodes.erase(services_.roster[node].name_hash);
  unreported_ = std::move(nodes);
}

void Catalog::NoteEarlyLease(NodeId node) {
  last_early_lease_ = services_.loop.Now();
  if (!ever_attached_.contains(node)) named_early_.insert(node);
}

Time Catalog::InheritedLeasesEnd(const Entry& entry) const {
  return entry.inherited ? std::max(taken_over_, last_early_lease_) + kLeaseWait : kLongAgo;
}

// From its inventory on, a node obeys no earlier owner, so it gets no copy that this one does not know of.
Time Catalog::UnknownCopiesNamedUntil(const Entry& entry) const {
  return AllReported() && named_early_.empty() ? kLongAgo : InheritedLeasesEnd(entry);
}

wire::Order Catalog::OrderFor(wire::Order::Kind kind, const std::string& key, const Version& version) {
  wire::Order order;
  order.set_kind(kind);
  order.set_key(key);
  wire::SetVersion(order.mutable_version(), version);
  return order;
}

wire::Order Catalog::OrderFor(wire::Order::Kind kind, const Entry& entry) {
  wire::Order order = OrderFor(kind, entry.key, entry.version);
  order.set_digest(entry.digest);
  order.set_live(entry.phase == Entry::kLive);
  order.mutable_replica_set()->Assign(entry.replica_set.begin(), entry.replica_set.end());
  return order;
}

void Catalog::Order(NodeId node, wire::Order order, OnVerdict on_verdict) {
  RW_CHECK(services_.roster[node].up());
  if (order.kind() == wire::Order::PUBLISH) *order.mutable_progress() = services_.membership.progress();
  if (!on_verdict) return services_.roster.Send(services_.roster[node], std::move(order), {});
  const Entry* subject = Find(order.key(), wire::VersionOf(order.version()));
  auto answered = [this, key = order.key(), serial = subject != nullptr ? subject->serial : 0,
                   on_verdict = std::move(on_verdict)](wire::Verdict* verdict) {
    Entry* entry = Find(key);
    on_verdict(entry != nullptr && entry->serial == serial ? entry : nullptr, verdict);
  };
  services_.roster.Send(services_.roster[node], std::move(order), lifetime_.Guard(std::move(answered)));
}

void Catalog::Order(NodeId node, wire::Order::Kind kind, const Entry& entry, OnVerdict on_verdict) {
  Order(node, OrderFor(kind, entry), std::move(on_verdict));
}

size_t CountDomains(const std::vector<NodeInfo*>& nodes) {
  size_t domains = 0;
  for (auto node = nodes.begin(); node != nodes.end(); ++node) {
    auto beside = [&](const NodeInfo* other) { return other->pulse.domain() == (*node)->pulse.domain(); };
    domains += std::none_of(nodes.begin(), node, beside) ? 1 : 0;
  }
  return domains;
}

}  // namespace rangewell::meta
