#include "meta/index/catalog.h"

#include "base/check.h"
#include "base/ids.h"
#include "wire/fields.h"

namespace rangewell::meta {

namespace {

constexpr Duration kSurveyGoodFor = 20ms;  // It takes a pass over the nodes.
constexpr Duration kStuckNodeHoldsUpMissesFor = 1min;

// It has started without a drive, which has yet to be silent for a lease.
bool AwaitsDrive(const NodeInfo& node, Time now) {
  return node.heartbeat.awaits_drive() && now < node.heartbeat_at + kLease;
}

}  // namespace

// Whatever an earlier tenure was doing with the entry is over.
Entry* Catalog::Current(Entry* entry) {
  if (entry == nullptr) return nullptr;
  if (std::exchange(entry->term, tenure_.term()) != tenure_.term()) {
    entry->described &= std::exchange(entry->phase, Entry::kLive) == Entry::kLive;
    entry->inherited = true;
    entry->manifest_asked = false;
    entry->review_at = kNever;
    entry->repair_ticket.reset();
    entry->unsettled = false;
    AddToLists(*entry);
    for (Copy& copy : entry->copies) copy.drop_sent = copy.vacating = copy.opening = copy.item_asked = false;
  }
  DropUnlisted(*entry);
  return entry;
}

void Catalog::AddToLists(const Entry& entry) {
  for (const Copy& copy : entry.copies) {
    if (copy.state != Copy::kGone) lists_.Add(copy.node, entry.key);
  }
}

void Catalog::SetUnsettled(Entry& entry, bool unsettled) {
  if (entry.unsettled == unsettled) return;
  entry.unsettled = unsettled;
  unsettled ? lists_.Add(kUnsettled, entry.key) : lists_.Remove(kUnsettled, entry.key);
}

bool Catalog::VisitNext(Shortlists::List list, ListPosition& position,
                        const std::function<void(Entry&)>& visit) {
  position = lists_.Next(list, position);
  if (!position) return false;
  for (Entry* entry = index().Seek(position->first, "");
       entry != nullptr && StableHash(entry->key) <= position->last;) {
    const std::string key = entry->key;
    visit(*Current(entry));
    entry = index().Next(key);
  }
  return true;
}

// If a hundred shards each took a step in every turn of the loop, lookups would wait for them all, and the
// nodes' responses would pile up in front of their heartbeats.
void Catalog::InTurn(io::Callback step) {
  services_.background.Run(Services::kPasses, lifetime_.Guard([this, step = std::move(step)] {
    if (!services_.feed.IsBacklogged(shard())) return step();
    services_.feed.WhenMirrored(shard(), lifetime_.Guard([this, step] { InTurn(step); }));
  }));
}

Entry* Catalog::Next(const std::optional<std::string>& key) { return Current(index().Next(key)); }

Entry* Catalog::Find(std::string_view key) { return Current(index().Find(key)); }

Entry* Catalog::Find(std::string_view key, const Version& version) {
  Entry* entry = Find(key);
  return entry != nullptr && entry->version == version ? entry : nullptr;
}

Entry* Catalog::Find(std::string_view key, uint64_t serial) {
  Entry* entry = Find(key);
  return entry != nullptr && entry->serial == serial ? entry : nullptr;
}

Entry& Catalog::Begin(const std::string& key, const Version& version) {
  decltype(Entry::copies) away;
  if (Entry* earlier = Find(key)) {
    for (const Copy& copy : earlier->copies) {
      if (copy.state == Copy::kGone) continue;
      if (!attached(copy.node)) away.push_back({copy.node, Copy::kAway});
      if (copy.state != Copy::kAway && services_.roster[copy.node].up() && earlier->version != version)
        Order(copy.node, OrderFor(wire::Order::DROP, key, earlier->version), {});
    }
    Erase(*earlier);
  }
  Entry& entry = index().Add(key);
  entry.version = version;
  entry.term = tenure_.term();
  entry.copies = std::move(away);
  AddToLists(entry);
  return entry;
}

void Catalog::Erase(Entry& entry) {
  ++services_.stats.retirements;
  fates_.NoteErased(entry);
  tenure_.checkpoints().NoteDrop(entry.key);
  services_.feed.Changed(shard(), entry.key, /*urgent=*/false);
  for (const Copy& copy : entry.copies) {
    if (copy.state != Copy::kGone) lists_.Remove(copy.node, entry.key);
  }
  SetUnsettled(entry, false);
  index().Erase(entry);
}

void Catalog::NotePin(Entry& entry, Time until) {
  entry.pinned_until = std::max(entry.pinned_until, until);
  services_.feed.Changed(shard(), entry.key, /*urgent=*/false);
}

void Catalog::NotePinEnded(Entry& entry) {
  entry.pinned_until = kLongAgo;
  entry.pin_was_ended = true;
  services_.feed.Changed(shard(), entry.key, /*urgent=*/false);
}

void Catalog::Set(Entry& entry, NodeId node, Copy::State state) {
  Copy& copy = entry.AddCopyOn(node);
  const Copy::State before = std::exchange(copy.state, state);
  copy.drop_sent = false;
  if (state != Copy::kRelay) copy.depth = 0;
  if (state != Copy::kAway) copy.attachment = tenure_.attachments()[node].serial;
  if (state == Copy::kHeld) copy.failed = copy.reported_gone = false;
  if (before == Copy::kHeld && state == Copy::kGone && !copy.reported_gone)
    copy.failed |= AwaitsDrive(services_.roster[node], services_.loop.Now());
  if (before == state) return;
  if (before == Copy::kGone) lists_.Add(node, entry.key);
  if (state == Copy::kGone) lists_.Remove(node, entry.key), SetUnsettled(entry, true);

  // The standby names a node from when its copy is ordered. If it names one too many, a reader tries another.
  services_.feed.Changed(shard(), entry.key, /*urgent=*/state == Copy::kHeld && before != Copy::kOrdered);
  if (before == Copy::kHeld || state == Copy::kHeld) copy.role = Copy::kKeeps;
}

bool Catalog::TakesPuts(NodeId node) const {
  const Attachment& attachment = tenure_.attachments()[node];
  return attached(node) ||
         (attachment.state == Attachment::kListing && attachment.current && index().Knows(node));
}

bool Catalog::IsUnlisted(const Copy& copy) const {
  const Attachment& attachment = tenure_.attachments()[copy.node];
  if (attachment.state == Attachment::kSynced) return copy.attachment != attachment.serial;
  const Places::Place place = tenure_.places().PlaceOf(copy.node);
  // A node whose lease has run out drops its relays, and a stranger drops everything.
  return place == Places::kStranger ||
         (place == Places::kAbsent &&
          (copy.state == Copy::kRelay || (copy.state == Copy::kAway && !index().Knows(copy.node))));
}

void Catalog::DropUnlisted(Entry& entry) {
  for (const Copy& copy : entry.copies) {
    if (copy.state == Copy::kGone || !IsUnlisted(copy)) continue;
    IssueReceipt(entry, copy);
    Set(entry, copy.node, Copy::kGone);
  }
}

// An entry that is neither described nor inherited is what an aborted put has left.
void Catalog::IssueReceipt(const Entry& entry, const Copy& copy) {
  const NodeInfo& node = services_.roster[copy.node];
  const bool inherited = entry.inherited || entry.term != tenure_.term();
  const bool alive = entry.phase >= Entry::kLive && (entry.described || inherited) && !HasExpired(entry);
  const bool only_on_a_drive = attached(node.id) || node.farewell == NodeInfo::kLeftDisks;
  const bool may_return =
      only_on_a_drive ? tenure_.log().draft().head.has_checkpoint() : tenure_.places().IsWelcome(node.id);
  if (!alive || !may_return || copy.state == Copy::kGone || copy.state == Copy::kRelay) return;
  Origin origin = entry.origin;
  if (!entry.described) origin.stamp = StampAt(tenure_.epoch(), kLongAgo);  // A mirror has no stamps.
  tenure_.tombstones().receipts().Issue(node, entry.key, entry.version, entry.digest.str(), origin);
}

// The standby must cease to know them before it loses any of their entries.
void Catalog::ForgetAbsentNodes(const io::Callback& done) {
  const auto absent = [this](NodeId node) { return tenure_.places().PlaceOf(node) == Places::kAbsent; };
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (!absent(node.id) || !index().Knows(node.id)) continue;
    services_.feed.NoteKnown(shard(), node.id, false);
    services_.feed.WhenMirrored(shard(), lifetime_.Guard([this, absent, done, id = node.id] {
      if (!absent(id)) return;
      index().SetKnown(id, false);
      services_.feed.NoteKnown(shard(), id, false);  // Another standby may have begun a copy meanwhile.
      NoteAttachmentChanged();
      done();
    }));
  }
}

// Nodes evict what they store, which bounds the manifests that are in proportion to a replica. Any other is
// charged to its namespace: one whose replica no node has confirmed, or one that is mostly attributes.
void Catalog::KeepManifest(Entry& entry, std::string manifest) {
  const uint64_t backed = kKiB + (entry.Count(Copy::kHeld) > 0 ? entry.size / 256 : 0);
  entry.manifest_charge.reset();
  if (manifest.size() > backed) {
    entry.manifest_charge =
        std::make_unique<Budget::Reservation>(services_.unbacked_manifests, MarkOf(entry.version));
    if (!entry.manifest_charge->Grow(manifest.size())) std::string().swap(manifest);
  }
  entry.manifest.swap(manifest);  // An assignment could keep the old one's memory.
}

Catalog::Standing Catalog::StandingOf(const Entry& entry) const {
  if (entry.phase == Entry::kRetiring) return entry.was_lost ? Standing::kLost : Standing::kUnknown;
  if (HasExpired(entry))  // A node that is away may have another version.
    return UnheardOf(entry.Count(Copy::kAway) > 0 ? &entry : nullptr).awaited ? Standing::kUnknown
                                                                              : Standing::kLost;
  if (entry.Count(Copy::kHeld) > 0) return Standing::kReadable;
  const auto may_come_back = [&](const Copy& copy) {
    return copy.failed && !copy.reported_gone &&
           AwaitsDrive(services_.roster[copy.node], services_.loop.Now());
  };
  if (std::ranges::any_of(entry.copies, may_come_back)) return Standing::kUnknown;
  return entry.Count(Copy::kOrdered) > 0 || UnheardOf(&entry).awaited ? Standing::kUnknown : Standing::kLost;
}

bool Catalog::SuccessorIsListing(const NodeInfo& node) const {
  const NodeInfo* successor = services_.roster.SuccessorOf(node);
  return successor != nullptr && successor->heartbeat.has_disks() && !attached(successor->id);
}

bool Catalog::IsThereToRemove(const Entry& entry) const {
  return entry.phase != Entry::kRetiring && !HasExpired(entry) &&
         entry.Count(Copy::kHeld) + entry.Count(Copy::kAway) > 0;
}

// An absent node has been silent for a lease already. But it may be back, and still looking for this server.
Time Catalog::SilentAt(const NodeInfo& node) const {
  const Roster& roster = services_.roster;
  if (tenure_.places().IsForgotten(node.id)) return kLongAgo;
  if (SuccessorIsListing(node)) {
    // If the index does not know this run, the successor is awaited for its own sake once it has reported.
    // It has one stream to do that, or a bad link would begin the wait again and again.
    const NodeInfo& successor = *services_.roster.SuccessorOf(node);
    if (index().Knows(node.id) || (successor.stream == 1 && !successor.was_long_unheard &&
                                   tenure_.attachments().StateOf(successor.id) < Attachment::kReported))
      return services_.loop.Now() + kLease;
  }
  if (tenure_.places().PlaceOf(node.id) == Places::kMember)
    return std::max(roster.SilentForALeaseAt(node), assigned_ + kLeaseWait);
  return node.stream > 0 || tenure_.places().HasResigned(node.id)
             ? roster.SilentForALeaseAt(node)
             : std::max(roster.UnheardForALeaseAt(node), roster.FoundAt());
}

void Catalog::Count(NodeId node, Unheard& unheard) const {
  unheard.passed_by = true;
  const Places::Place place = tenure_.places().PlaceOf(node);
  const NodeInfo& info = services_.roster[node];
  unheard.leased |= place == Places::kMember;
  unheard.may_list |= place == Places::kMember && !info.succeeded();
  unheard.may_be_heard |= place == Places::kMember && services_.membership.closings().leavers_may_serve();
  // It is asked for early, so that it rises in the very entry that makes the node absent.
  unheard.above_floor |= place == Places::kMember ? !info.up() : tenure_.places().IsAboveFloor(node);
  if (place == Places::kAbsent && tenure_.attachments().IsStuck(node)) {
    const Time now = services_.loop.Now();
    const Attachment& trial = tenure_.attachments()[node];
    const bool lasts = trial.state != Attachment::kDetached && now > trial.asked + 2 * kSilenceLimit;
    unheard.may_be_heard |= lasts || now < taken_over() + kStuckNodeHoldsUpMissesFor;
  } else {
    unheard.awaited = unheard.awaited || services_.loop.Now() < SilentAt(info);
  }
}

const Catalog::Findings& Catalog::Survey() const {
  const Time now = services_.loop.Now();
  const Places& places = tenure_.places();
  if (now < survey_.good_until && survey_.places_changes == places.changes()) return survey_;

  survey_ = {.good_until = now + kSurveyGoodFor, .places_changes = places.changes()};
  Roster& roster = services_.roster;
  const Places::Place nameless = places.place_of_nameless();
  if (nameless != Places::kStranger) {
    const bool leased = nameless == Places::kMember;
    const bool may_be_cut_off = now < roster.FoundAt();
    const bool newly_silent = leased && now < taken_over() + kLeaseWait;
    survey_.unknown = {.awaited = newly_silent || may_be_cut_off || roster.StrangerHeardElsewhere(),
                       .leased = leased,
                       .may_list = leased,
                       .passed_by = true,
                       .above_floor = leased || places.NamelessAreAboveFloor()};
  }
  // A new owner may never have known what is on that drive.
  survey_.unknown.awaited |=
      now < taken_over() + kLeaseWait &&
      std::ranges::any_of(roster.nodes(), [&](const NodeInfo& node) { return AwaitsDrive(node, now); });
  // Half of a quiet shard's lookups come here, so it touches no node's record while all are known.
  for (const NodeId node : roster.nodes().ids()) {
    if (index().Knows(node) || attached(node)) continue;
    if (std::max(places.PlaceOf(node), nameless) != Places::kStranger) Count(node, survey_.unknown);
  }
  return survey_;
}

Catalog::Unheard Catalog::UnheardOf(const Entry* entry) const {
  Unheard unheard = Survey().unknown;
  if (entry == nullptr) return unheard;
  for (const Copy& copy : entry->copies) {
    if (copy.state == Copy::kGone || attached(copy.node)) continue;
    if (Reaches(copy) && IsListed(copy)) continue;
    if (copy.state == Copy::kRelay) {
      unheard.leased |= tenure_.places().PlaceOf(copy.node) == Places::kMember;
    } else {
      Count(copy.node, unheard);
    }
  }
  // No holder serves what has expired, wherever it is.
  if (unheard.may_be_heard && HasExpired(*entry)) unheard.may_be_heard = Survey().unknown.may_be_heard;
  return unheard;
}

Catalog::Unheard Catalog::UnheardForChange(const Entry* entry) const {
  Unheard unheard = UnheardOf(entry);
  if (unheard.above_floor) services_.grants.WantFloor();
  unheard.leased |= unheard.above_floor;
  return unheard;
}

Catalog::Unheard Catalog::UnheardForChange(std::string_view key, const Entry* entry) const {
  Unheard unheard = UnheardForChange(entry);
  unheard.passed_by |=
      tenure_.tombstones().receipts().NeedTombstone(key) ||
      tenure_.checkpoints().MayBeOnADisk(key, entry != nullptr && entry->phase >= Entry::kLive);
  return unheard;
}

std::optional<wire::Message> Catalog::Refusal(const Unheard& unheard) const {
  if (const auto& servers = services_.membership.closings().awaited_servers();
      unheard.leased && !servers.empty())
    return wire::ResponseMessage(wire::UNAVAILABLE, wire::AdviceToForget({servers.begin(), servers.end()}));
  if (unheard.passed_by && tenure_.tombstones().full()) {
    return wire::ResponseMessage(
        wire::BUSY,
        "the ledger has no room to note the change: change fewer keys a second, raise "
        "etcd's --quota-backend-bytes, or `rangewell forget` the nodes that are dead");
  }
  return std::nullopt;
}

bool Catalog::IsVouchedFor(const Entry& entry) const {
  return std::ranges::any_of(entry.copies, [&](const Copy& copy) {
    return copy.state == Copy::kHeld && tenure_.attachments().IsOfThisEpoch(copy.attachment);
  });
}

std::vector<NodeInfo*> Catalog::Holders(const Entry& entry) const {
  std::vector<NodeInfo*> holders;
  holders.reserve(entry.copies.size());
  for (bool need_up : {true, false}) {
    for (const Copy& copy : entry.copies) {
      NodeInfo& node = services_.roster[copy.node];
      if (copy.state == Copy::kHeld && (node.up() || !need_up)) holders.push_back(&node);
    }
    if (!holders.empty()) break;
  }
  return holders;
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
  order.set_digest(entry.digest.str());
  wire::SetOrigin(order.mutable_origin(), entry.origin);
  order.mutable_replica_set()->Assign(entry.replica_set.begin(), entry.replica_set.end());
  return order;
}

void Catalog::Order(NodeId node, wire::Order order, OnResponse on_response) {
  RW_CHECK(services_.roster[node].up());
  if (!on_response) return services_.roster.Send(services_.roster[node], std::move(order), {});
  const Entry* subject = Find(order.key(), wire::VersionOf(order.version()));
  auto answered = [this, key = order.key(), serial = subject != nullptr ? subject->serial : 0,
                   on_response = std::move(on_response)](wire::Response* response) {
    on_response(Find(key, serial), response);
  };
  services_.roster.Send(services_.roster[node], std::move(order), lifetime_.Guard(std::move(answered)));
}

void Catalog::Order(NodeId node, wire::Order::Kind kind, const Entry& entry, OnResponse on_response) {
  Order(node, OrderFor(kind, entry), std::move(on_response));
}

void Catalog::OrderCopy(Entry& entry, NodeId node, Copy::State state, wire::Order order,
                        OnResponse on_response) {
  Set(entry, node, state);
  auto send = [this, node, state, serial = entry.serial, attachment = entry.CopyOn(node)->attachment,
               order = std::move(order), on_response = std::move(on_response)]() mutable {
    Entry* noted = Find(order.key(), serial);
    const Copy* copy = noted != nullptr && noted->phase != Entry::kRetiring ? noted->CopyOn(node) : nullptr;
    const Attachment& now = tenure_.attachments()[node];
    const bool wanted = copy != nullptr && copy->state == state && !copy->drop_sent &&
                        now.serial == attachment && now.state >= Attachment::kListing;
    wanted ? Order(node, std::move(order), std::move(on_response)) : on_response(noted, nullptr);
  };
  services_.feed.WhenMirrored(shard(), lifetime_.Guard(std::move(send)));
}

size_t CountDomains(const std::vector<NodeInfo*>& nodes) {
  size_t domains = 0;
  for (auto node = nodes.begin(); node != nodes.end(); ++node) {
    auto beside = [&](const NodeInfo* other) {
      return other->heartbeat.domain() == (*node)->heartbeat.domain();
    };
    domains += std::none_of(nodes.begin(), node, beside) ? 1 : 0;
  }
  return domains;
}

}  // namespace rangewell::meta
