#include "meta/repair/reconciler.h"

#include "base/limits.h"
#include "meta/repair/repair_targets.h"

namespace rangewell::meta {
namespace {

constexpr Duration kRetryRepairAfter = 500ms;
constexpr size_t kLostEntriesKept = 4096;  // Or half of all, if that is more.
constexpr Duration kBetweenPasses = 50ms;
constexpr int kReviewsPerTurn = 64;
// A takeover leads to orders for every object, which must not be queued faster than the nodes take them.
constexpr Duration kRetryCongestedAfter = 100ms;
constexpr Duration kRetriesApart = 5ms;
constexpr Duration kLongestRetryRound = 5s;
// For this long after a put's commit, or a takeover, its writer may still ask what became of it.
constexpr Duration kWriterMayAskFor = 1min;
constexpr size_t kEvictionsRemembered = 256;

}  // namespace

Reconciler::Reconciler(Catalog& catalog, Retirements& retirements)
    : catalog_(catalog),
      retirements_(retirements),
      services_(catalog.services()),
      replica_sets_(catalog),
      departures_(catalog, [this](Entry& entry, Time when) { Review(entry, when); }),
      spares_(catalog, [this](Entry& entry) { Review(entry); }),
      timer_(services_.loop.NewTimer()),
      pass_timer_(services_.loop.NewTimer()) {}

void Reconciler::Review(Entry& entry, Time when) {
  when = std::max(when, services_.loop.Now());
  if (when >= entry.review_at) return;
  entry.in_agenda.unlink();
  entry.review_at = when;
  if (const auto added = agenda_.insert(entry); added == agenda_.begin())
    timer_->Set(when, InTurn(&Reconciler::ReviewDue));
}

io::Callback Reconciler::InTurn(void (Reconciler::*step)()) {
  return [this, step] { catalog_.InTurn(lifetime_.Guard([this, step] { (this->*step)(); })); };
}

void Reconciler::ReviewDue() {
  const Time now = services_.loop.Now();
  for (int i = 0; i < kReviewsPerTurn && !agenda_.empty() && agenda_.begin()->review_at <= now; ++i)
    ReviewNow(*agenda_.begin());
  if (!agenda_.empty()) timer_->Set(agenda_.begin()->review_at, InTurn(&Reconciler::ReviewDue));
}

void Reconciler::ReviewAll() {
  all_due_ = true;
  PassSoon();
}

void Reconciler::ReviewEntriesOf(NodeId node) {
  lists_due_.insert(node);
  ReviewUnsettled();
}

// That list is the last in a pass, so it has the entries that the others have shown to be unsettled.
void Reconciler::ReviewUnsettled() {
  lists_due_.insert(Catalog::kUnsettled);
  PassSoon();
}

// When many nodes list or die, each would begin a pass over all the entries that the others have unsettled.
// So a pass waits a moment after the takeover or the last pass, but no longer: only a pass notes the
// evictions that inventories show, and until then a node that fails takes that news along.
void Reconciler::PassSoon() {
  if (pass_ != Pass::kNone) return;
  pass_ = Pass::kDue;
  pass_timer_->Set(std::max({services_.loop.Now(), catalog_.taken_over() + kBetweenPasses, next_pass_}),
                   InTurn(&Reconciler::ContinuePass));
}

bool Reconciler::BeginPass() {
  lists_ = std::exchange(lists_due_, {});
  const bool all = std::exchange(all_due_, false);
  if (all) lists_.clear();
  lost_ = 0;
  pass_ = all || !lists_.empty() ? Pass::kUnderWay : Pass::kNone;
  return pass_ == Pass::kUnderWay;
}

void Reconciler::ContinuePass() {
  for (int i = 0; i < kReviewsPerTurn; ++i) {
    if (pass_ == Pass::kDue && !BeginPass()) return;
    if (ReviewNextOfPass()) continue;
    pass_ = Pass::kDue;
    if (lost_ > std::max(kLostEntriesKept, catalog_.size() / 2))
      services_.loop.Post(lifetime_.Guard([this] { catalog_.ForgetAbsentNodes([this] { ReviewAll(); }); }));
    next_pass_ = services_.loop.Now() + kBetweenPasses;
    break;
  }
  pass_timer_->Set(std::max(services_.loop.Now(), next_pass_), InTurn(&Reconciler::ContinuePass));
}

// False at its end.
bool Reconciler::ReviewNextOfPass() {
  if (!lists_.empty()) {
    if (catalog_.VisitNext(*lists_.begin(), position_, [this](Entry& entry) { ReviewNow(entry); }))
      return true;
    lists_.erase(lists_.begin());
    if (!lists_.empty()) lost_ = 0;  // The last has them all.
    return !lists_.empty();
  }
  Entry* entry = catalog_.Next(passed_);
  if (entry == nullptr) {
    passed_.reset();
    catalog_.NoteAllUsed();
    return false;
  }
  passed_ = entry->key;
  ReviewNow(*entry);
  return true;
}

// Nothing that befalls a node without a copy of it can then make a difference.
bool Reconciler::IsSettled(const Entry& entry) const {
  const auto sound = [&](Incarnation member) { return replica_sets_.IsSound(entry, member); };
  return !entry.replica_set.empty() && std::ranges::all_of(entry.replica_set, sound) &&
         !entry.repair_ticket && !catalog_.HasExpired(entry);
}

void Reconciler::ReviewNow(Entry& entry) {
  const Time now = services_.loop.Now();
  entry.in_agenda.unlink();
  entry.review_at = kNever;
  ++services_.stats.reviews;
  if (entry.phase != Entry::kLive) return;
  const auto congested = [&](const Copy& copy) { return services_.roster[copy.node].congested(); };
  if (std::ranges::any_of(entry.copies, congested)) return Review(entry, NextRetry(kRetryCongestedAfter));
  catalog_.DropUnlisted(entry);
  const Time next = NoteAbsences(entry);
  replica_sets_.Update(entry);
  catalog_.SetUnsettled(entry, !IsSettled(entry));
  switch (catalog_.StandingOf(entry)) {
    case Catalog::Standing::kReadable:
      return Review(entry, std::min({next, spares_.Review(entry), Repair(entry)}));
    case Catalog::Standing::kUnknown:
      return Review(entry, std::min(next, now + kLease));
    case Catalog::Standing::kLost:
      return TidyAway(entry);
  }
}

// Entries that must wait take turns, so that a million of them cost no more of each second than a thousand.
// One that is looked at before its turn takes another, so the turns start again when they are too far off.
Time Reconciler::NextRetry(Duration pause) {
  const Time now = services_.loop.Now();
  if (last_retry_ < now || last_retry_ > now + kLongestRetryRound) last_retry_ = now;
  last_retry_ += kRetriesApart;
  return last_retry_ + pause;
}

// This and Repair return when the entry should next be looked at.
Time Reconciler::NoteAbsences(Entry& entry) {
  Time now = services_.loop.Now();
  Time next = kNever;
  for (const Copy& copy : entry.copies) {
    const NodeInfo& node = services_.roster[copy.node];
    if (!copy.expected() || node.up()) continue;
    if (const Time away_at = catalog_.SilentAt(node); now >= away_at) {
      catalog_.Set(entry, copy.node, Copy::kAway);
    } else {
      Time grace_ends = GraceEnds(node);
      next = std::min(next, now < grace_ends ? grace_ends : away_at);
    }
  }
  auto forgotten = [&](const Copy& copy) { return copy.state == Copy::kGone && !copy.failed; };
  entry.copies.erase(std::ranges::remove_if(entry.copies, forgotten).begin(), entry.copies.end());
  return next;
}

// A replica on a draining node is not counted, so a drain is a repair made before the loss.
std::vector<NodeInfo*> Reconciler::Counted(const Entry& entry) const {
  std::vector<NodeInfo*> counted;
  for (const Copy& copy : entry.copies) {
    NodeInfo& node = services_.roster[copy.node];
    const bool present =
        node.up() || services_.loop.Now() < GraceEnds(node) || catalog_.SuccessorIsListing(node);
    if (copy.expected() && present && node.stays()) counted.push_back(&node);
  }
  return counted;
}

// A server that has been paused or cut off finds that every node is silent. So silence says something about a
// node only once this server has been in touch with the ledger and with other nodes for a while.
// A ledger that keeps going away must not put that off for ever, so short spells add up.
Time Reconciler::SilenceCountsFrom(const NodeInfo* node) const {
  const Time silent_since = node == nullptr ? services_.roster.started()
                            : node->up()    ? kNever
                                            : node->down_since;
  Time in_touch_since = services_.roster.connected_since();
  if (silent_since >= services_.membership.in_touch_for_a_lease_since())
    in_touch_since = std::max(in_touch_since, services_.membership.in_touch_since());
  return std::min(in_touch_since, services_.loop.Now()) + Roster::kReconnectTime;
}

// When the members of the replica set that have shown no inventory may be taken to have failed. Once every
// member's inventory is known, one that is unknown here has restarted or has long been gone, and needs no
// grace.
Time Reconciler::FailuresCertainAt(const Entry& entry) const {
  const bool all_known = !entry.inherited || !catalog_.UnheardOf(nullptr).may_list;
  Time certain = all_known ? kLongAgo : catalog_.taken_over() + kGrace;
  for (Incarnation member : entry.replica_set) {
    const NodeInfo* node = services_.roster.FindIncarnation(member);
    // A mirror also knows the inventories of runs that have yet to reach this server.
    if ((node == nullptr || node->stream == 0) && entry.inherited && catalog_.UnheardOf(&entry).may_list)
      certain = std::max(certain, catalog_.taken_over() + kGrace);
    if (node != nullptr ? catalog_.attached(node->id) : all_known) continue;
    if (node != nullptr && node->up()) return kNever;  // The end of its inventory leads to a review.
    certain = std::max(certain, SilenceCountsFrom(node));
    if (node != nullptr) certain = std::max({certain, GraceEnds(*node), node->back_by});
  }
  return certain;
}

Time Reconciler::Repair(Entry& entry) {
  if (CountDomains(Counted(entry)) >= entry.wanted()) {
    if (entry.Count(Copy::kOrdered) == 0) entry.repair_ticket.reset();  // A copy may yet come back unmade.
    return departures_.Vacate(entry);
  }
  if (const Time due = RepairDueAt(entry); services_.loop.Now() < due) return due;
  if (!entry.repair_ticket) {
    entry.repair_ticket = std::make_unique<RepairQueue::Ticket>();
    entry.repair_ticket->issued = services_.loop.Now();
    entry.repair_ticket->attempt = [this, &entry, alive = lifetime_.Watch()] {
      return alive.expired() ? RepairQueue::Outcome::kDone
                             : TryRepair(entry);  // An index outlives its tenure.
    };
  }
  services_.repairs.Add(*entry.repair_ticket, entry.last_used);
  return kNever;
}

Time Reconciler::RepairDueAt(const Entry& entry) const {
  // With no source, the return of a holder leads to a review.
  const std::vector<NodeInfo*> holders = catalog_.Holders(entry);
  const auto readable = [](const NodeInfo* holder) { return holder->up() && !holder->out_of_reach(); };
  return std::ranges::any_of(holders, readable) ? FailuresCertainAt(entry) : kNever;
}

// Much may have changed while it waited, and the review that this calls for may not have come yet.
RepairQueue::Outcome Reconciler::TryRepair(Entry& entry) {
  using enum RepairQueue::Outcome;
  if (entry.phase != Entry::kLive) return kDone;
  if (!services_.membership.confirmed()) return kBusy;
  catalog_.DropUnlisted(entry);
  replica_sets_.Update(entry);
  const std::vector<NodeInfo*> counted = Counted(entry);
  if (CountDomains(counted) < entry.wanted() && services_.loop.Now() >= RepairDueAt(entry)) {
    if (!HasRoomFor(catalog_, entry, counted)) return kNoRoom;
    const NodeInfo* target = ChooseRepairTarget(catalog_, entry, counted, entry.repair_ticket->issued);
    // A doubted node may be busy for ever, and the objects behind this one need not wait.
    if (target == nullptr) return OnlyDoubtedNodesSuit(catalog_, entry, counted) ? kNoRoom : kBusy;
    OrderRepair(entry, target->id);
  }
  Review(entry);
  return kDone;
}

void Reconciler::OrderRepair(Entry& entry, NodeId target) {
  wire::Order order = Catalog::OrderFor(wire::Order::REPAIR, entry);
  order.set_size(entry.size);
  // A draining node is the last resort, or its link would carry the whole drain.
  for (bool draining : {false, true}) {
    for (const NodeInfo* holder : catalog_.Holders(entry)) {
      if (holder->draining() == draining && !holder->out_of_reach()) order.add_sources(holder->address());
    }
  }

  const std::shared_ptr<void> load = Roster::CountRepair(services_.roster[target], entry.size);
  services_.repairs.NoteOrdered(load, services_.membership.map().members_size());
  auto answered = [this, target, load](Entry* repaired, wire::Response* response) {
    services_.repairs.Wake();
    if (repaired == nullptr || repaired->phase != Entry::kLive) return;  // Its retirement drops the copy.
    // The copy may have been made. The node's next inventory will say, or else its absence.
    if (response == nullptr) return;
    Copy* copy = repaired->CopyOn(target);
    bool made = Confirms(response);
    NodeInfo& node = services_.roster[target];
    if (made && node.doubted(services_.loop.Now())) services_.repairs.RetrySoon();  // Some stepped aside.
    services_.roster.Repaired(node, response->answer());
    if (made || (copy != nullptr && copy->state == Copy::kOrdered))
      catalog_.Set(*repaired, target, made ? Copy::kHeld : Copy::kGone);
    repaired->holders_out_of_date |= made;  // The set may have changed since the order.
    services_.stats.repairs += made ? 1 : 0;
    Review(*repaired, services_.loop.Now() + (made ? 0s : kRetryRepairAfter));
  };
  // A copy that proves needless, as when a drain is cancelled, must not pass for a lost member.
  uint8_t& set_size = entry.AddCopyOn(target).set_size;
  set_size = std::max(set_size, static_cast<uint8_t>(entry.replica_set.size()));
  catalog_.OrderCopy(entry, target, Copy::kOrdered, std::move(order), std::move(answered));
}

// An entry stays for as long as an absent node may hold it, so that only its key's changes need tombstones.
void Reconciler::TidyAway(Entry& entry) {
  // Without the entry, a failure would look like an eviction once an unknown holder has come back.
  const bool failure_matters = (entry.described || entry.inherited) &&
                               std::ranges::any_of(entry.copies, &Copy::failed) &&
                               catalog_.UnheardOf(nullptr).passed_by;
  if (entry.Count(Copy::kGone) == entry.copies.size() && !failure_matters) return Forget(entry);
  ++lost_;
  catalog_.KeepManifest(entry, "");
  entry.manifest_asked = false;
  if (entry.Count(Copy::kRelay) == 0) return;
  retirements_.SendDrops(entry);
  Review(entry, services_.loop.Now() + kHeartbeatInterval);
}

// A writer that finds no trace of its version must fear a remove, and give up. So the entry of an unfinished
// put waits to be made good. A remove, a clear or another put still ends it at once.
void Reconciler::Forget(Entry& entry) {
  const Time until = std::max(entry.last_used, catalog_.taken_over()) + kWriterMayAskFor;
  if (services_.loop.Now() < until) {
    if (entry.unfinished && !catalog_.HasExpired(entry)) {
      catalog_.KeepManifest(entry, "");
      return Review(entry, until);
    }
    if (entry.seen_together && entry.wanted() == 0) evicted_young_.push_back(entry.version);
    if (evicted_young_.size() > kEvictionsRemembered) evicted_young_.pop_front();
  }
  catalog_.Erase(entry);
}

bool Reconciler::WasEvictedYoung(const Version& version) const {
  return std::ranges::count(evicted_young_, version) > 0;
}

bool Reconciler::UnderReplicated(const Entry& entry) const {
  if (entry.phase != Entry::kLive) return false;
  size_t up = std::ranges::count_if(entry.copies, [&](const Copy& copy) {
    const NodeInfo& node = services_.roster[copy.node];
    return copy.state == Copy::kHeld && node.up() && !node.out_of_reach();
  });
  return up > 0 && up < entry.wanted();
}

bool Reconciler::Stranded(const Entry& entry) const {
  std::vector<NodeInfo*> counted = Counted(entry);
  if (entry.phase != Entry::kLive || CountDomains(counted) >= entry.wanted()) return false;
  return !HasRoomFor(catalog_, entry, counted);
}

}  // namespace rangewell::meta
