#include "meta/shard.h"

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// Until then a put that is being prepared may count as one that has yet to happen. After it, the writer
// may have given up, and the object will be there all the same.
constexpr Duration kPutOverdueAfter = 50ms;
constexpr size_t kEntriesPerCensusStep = 64;

void Refuse(wire::Placement& placement, wire::Answer answer, const char* reason) {
  placement.set_answer(answer);
  placement.set_reason(reason);
}

}  // namespace

Shard::Shard(Services& services, uint32_t index, uint64_t least_epoch)
    : services_(services), tenure_(services, index, least_epoch, [this](const Places::Moves& moves) {
        ReviewEntriesOf(moves.nodes);
      }) {}

bool Shard::HeardFromAllNodes() { return open() && tenure_.attachments().AllAre(Attachment::kSynced); }

void Shard::ReviewAll() {
  if (open()) reconciler_.ReviewAll();
}

void Shard::ReviewEntriesOf(const std::vector<NodeId>& nodes) {
  if (!open()) return;
  for (const NodeId node : nodes) reconciler_.ReviewEntriesOf(node);
  reconciler_.ReviewUnsettled();
  retirements_.AdvanceAll();
}

void Shard::FollowViews() {
  tenure_.FollowViews();
  retirements_.AdvanceAllIn(0s);
}

bool Shard::FillHeartbeat(const NodeInfo& node, wire::MetaHeartbeat& heartbeat) {
  const Attachment::State before = tenure_.attachments().StateOf(node.id);
  const bool more = tenure_.FillHeartbeat(node, heartbeat);
  if (tenure_.attachments().StateOf(node.id) != before) retirements_.AdvanceAllIn(0s);  // It may take orders.
  return more;
}

bool Shard::TakeReport(const NodeInfo& node, const wire::ShardReport& report) {
  if (!tenure_.TakeReport(node, report)) return false;
  if (report.kind() == wire::ShardReport::LAPSED) ReviewEntriesOf({node.id});
  return true;
}

void Shard::EndInventory(NodeId node, uint32_t serial) {
  const auto end = [this, node, serial] {
    const Attachment& attachment = tenure_.attachments()[node];
    if (attachment.serial != serial || attachment.state != Attachment::kListing) return;
    last_inventory_ = services_.loop.Now();
    tenure_.EndInventory(node);
    ReviewEntriesOf({node});
  };
  // The standby may take it for a node whose copies it knows, so it must hear of them before they are served.
  const Attachment& attachment = tenure_.attachments()[node];
  if (attachment.serial != serial || attachment.state != Attachment::kListing) return;
  attachment.from_disk || attachment.behind
      ? services_.feed.WhenMirrored(tenure_.shard(), lifetime_.Guard(end))
      : end();
}

void Shard::NodeDown(NodeId node) {
  tenure_.NodeDown(node);
  ReviewEntriesOf({node});
}

void Shard::Lookup(const wire::Lookup::Key& wanted, const std::string& reader_host, bool with_manifest,
                   wire::Placement& placement) {
  Entry* entry = catalog_.Find(wanted.key());
  const bool writing = entry != nullptr && entry->phase < Entry::kLive;
  if (writing && (entry->phase == Entry::kCommitting || entry->Count(Copy::kHeld) > 0 ||
                  services_.loop.Now() >= entry->last_used + kPutOverdueAfter))
    return Refuse(placement, wire::RETRY, "it is being written, and a node has yet to confirm its replica");

  auto standing = Catalog::Standing::kLost;
  if (entry != nullptr && !writing) {
    standing = catalog_.StandingOf(*entry);
    if (standing != Catalog::Standing::kLost) ListSilentHolders(*entry, placement);
  } else if (catalog_.UnheardOf(nullptr).awaited) {
    standing = Catalog::Standing::kUnknown;
  }
  if (standing == Catalog::Standing::kLost && catalog_.UnheardOf(entry).may_be_heard)
    standing = Catalog::Standing::kUnknown;
  reports_.AskAbout(entry, NodeReports::For::kReader);
  if (standing == Catalog::Standing::kReadable)
    return Grant(*entry, wanted, reader_host, with_manifest, placement);

  if (!services_.membership.confirmed()) return Refuse(placement, wire::RETRY, "its owner is not confirmed");
  if (standing == Catalog::Standing::kLost) {
    placement.set_being_put(writing || services_.begun_puts.Contains(wanted.key(), services_.loop.Now()));
    const Fates::Known gone = catalog_.fates().Of(wanted.key(), entry);
    placement.set_fate(gone.fate);
    return Refuse(placement, wire::MISS, gone.ToString());
  }
  if (entry != nullptr && entry->phase == Entry::kRetiring)
    return Refuse(placement, wire::UNAVAILABLE, "it is being removed");
  if (services_.loop.Now() < catalog_.taken_over() + kHeartbeatInterval || !HeardFromAllNodes() ||
      services_.roster.young() || tenure_.places().place_of_nameless() == Places::kMember) {
    return Refuse(placement, wire::RETRY, "nodes that may hold it have not yet reported to its new owner");
  }
  Refuse(placement, wire::UNAVAILABLE, "no node that may hold it has been heard from");
}

void Shard::ListSilentHolders(const Entry& entry, wire::Placement& placement) {
  const auto may_hold = [](const Copy& copy) { return copy.expected() || copy.state == Copy::kAway; };
  const auto heard = [&](const Copy& copy) {
    const NodeInfo& node = services_.roster[copy.node];
    // One that stopped just before this server started may be restarting, and refuse readers only for now.
    const Time unheard_at =
        std::max(services_.roster.UnheardForALeaseAt(node), services_.roster.started() + kLease);
    return may_hold(copy) && (node.up() || services_.loop.Now() < unheard_at);
  };
  if (std::ranges::any_of(entry.copies, heard) || !services_.membership.confirmed() ||
      entry.phase == Entry::kRetiring || catalog_.UnheardOf(nullptr).awaited)
    return;
  for (const Copy& copy : entry.copies) {
    if (may_hold(copy)) AddOnce(*placement.mutable_silent_holders(), services_.roster[copy.node].address());
  }
  wire::SetVersion(placement.mutable_version(), entry.version);
}

void Shard::Grant(Entry& entry, const wire::Lookup::Key& wanted, const std::string& reader_host,
                  bool with_manifest, wire::Placement& placement) {
  NoteUse(entry);
  placement.set_answer(wire::OK);
  placement.set_latest(services_.membership.confirmed() && catalog_.IsVouchedFor(entry));
  wire::SetVersion(placement.mutable_version(), entry.version);
  *placement.mutable_digest() = entry.digest.view();
  auto holders = catalog_.Holders(entry);
  for (const NodeInfo* holder : holders) AddOnce(*placement.mutable_holders(), holder->address());
  placement.set_holders_down(!holders.front()->up());
  placement.set_holder_restarting(std::ranges::any_of(
      holders, [&](const NodeInfo* holder) { return services_.roster.IsWorthAwaiting(*holder); }));
  for (const NodeInfo* relay : relays_.Offer(entry, reader_host)) placement.add_relays(relay->address());
  // A holder that came back after its replica was rebuilt is in no replica set, and may be the sound one.
  const Catalog::Unheard unknown = catalog_.UnheardOf(nullptr);
  placement.set_more_holders(entry.Count(Copy::kHeld) + entry.Count(Copy::kOrdered) > holders.size() ||
                             entry.Count(Copy::kAway) > 0 || unknown.awaited ||
                             (unknown.passed_by && holders.size() < entry.wanted()));
  placement.set_relay_count(static_cast<uint32_t>(entry.Count(Copy::kRelay)));
  placement.set_demand(relays_.NoteLookup(entry));
  if (!with_manifest || wire::VersionOf(wanted.known()) == entry.version) return;
  if (!entry.manifest.empty()) return placement.set_manifest(entry.manifest);
  AskForManifest(entry, holders[services_.loop.Random() % holders.size()]->id);
}

void Shard::Spread(const wire::Spread& spread, const std::string& reader_host,
                   std::function<void(const NodeInfo*)> done) {
  Entry* entry = catalog_.Find(spread.key(), wire::VersionOf(spread.read().version()));
  if (entry == nullptr || entry->phase != Entry::kLive || !services_.membership.confirmed() ||
      catalog_.StandingOf(*entry) != Catalog::Standing::kReadable) {
    return done(nullptr);
  }
  if (entry->manifest.empty()) AskForManifest(*entry, catalog_.Holders(*entry).front()->id);
  relays_.Spread(*entry, reader_host, spread, std::move(done));
}

// This client gets it from a holder itself. Later ones will not have to.
void Shard::AskForManifest(Entry& entry, NodeId holder) {
  if (!catalog_.attached(holder) || services_.roster[holder].backlogged() ||
      std::exchange(entry.manifest_asked, true))
    return;
  catalog_.Order(holder, wire::Order::SEND_MANIFEST, entry, [this](Entry* asked, wire::Response* response) {
    if (asked == nullptr) return;
    asked->manifest_asked = false;
    if (!Confirms(response)) return;
    auto manifest = Manifest::ParseIfDigest(std::move(*response->mutable_manifest()), asked->digest.str());
    if (!manifest) return;
    catalog_.KeepManifest(*asked, manifest->bytes());
    asked->manifest_asked =
        asked->manifest.empty();  // If there was no room, each lookup would fetch it again.
  });
}

Respond Shard::Counted(Respond respond) {
  unanswered_[++last_change_] = std::move(respond);
  return lifetime_.Guard([this, change = last_change_](wire::Message answer) {
    if (const auto waiting = unanswered_.extract(change)) waiting.mapped()(std::move(answer));
  });
}

void Shard::AbandonChanges() {
  for (const auto& [change, respond] : std::exchange(unanswered_, {})) respond({});
}

void Shard::NoteUse(Entry& entry) const {
  if (entry.phase >= Entry::kLive) entry.last_used = services_.loop.Now();
}

void Shard::TakeUse(NodeId node, const wire::Uses::Use& use, std::set<NodeId>& to_tell) {
  Entry* entry = catalog_.Find(use.key(), wire::VersionOf(use.version()));
  if (entry == nullptr) return;
  NoteUse(*entry);
  services_.reuse.NoteRead(use.key(), use.bytes() > 0 ? use.bytes() : use.reads() * entry->size,
                           entry->origin.expires_ms);
  for (NodeInfo* holder : catalog_.Holders(*entry)) {
    if (holder->id == node || !holder->up() || use.reads() == 0) continue;
    holder->pending_uses.Add(entry->version, use.reads(), std::nullopt, use.seldom());
    if (use.urgent() && holder->rests() && !holder->congested()) to_tell.insert(holder->id);
  }
}

void Shard::Touch(const wire::Touch::Key& touched) {
  Entry* entry = catalog_.Find(touched.key());
  if (entry == nullptr) return;
  NoteUse(*entry);
  services_.reuse.NoteTouch(touched.key());
  for (NodeInfo* holder : catalog_.Holders(*entry)) {
    if (holder->up()) holder->pending_uses.Add(entry->version, 0, touched.followers());
  }
}

bool Shard::ContinueCensus() {
  const auto count = [&](const Entry& entry) {
    counting_.lost += std::ranges::none_of(entry.copies, &Copy::expected) ? 1 : 0;
    counting_.under_replicated += reconciler_.UnderReplicated(entry) ? 1 : 0;
    counting_.single_copies += entry.Count(Copy::kHeld) == 1 ? 1 : 0;
    for (const Copy& copy : entry.copies) {
      bool leaving = copy.state == Copy::kHeld && services_.roster[copy.node].draining();
      if (leaving && reconciler_.Stranded(entry)) ++counting_.stranded[copy.node];
    }
  };
  if (open()) counted_to_ = tenure_.index()->ForSome(counted_to_, kEntriesPerCensusStep, count);
  if (!counted_to_) census_ = std::exchange(counting_, {});
  return !counted_to_;
}

}  // namespace rangewell::meta
