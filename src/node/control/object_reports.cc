#include "node/control/object_reports.h"

#include "node/store/expirer.h"
#include "node/store/use_reports.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr size_t kReplicasPerSweep = 128;  // Readers wait meanwhile.
constexpr Duration kBetweenSweeps = 50ms;
constexpr int kRestPerRoundTrip = 3;
// So an owner hears more than once a second of an object that is read twice a second, at whichever copies.
constexpr Duration kReportFrequentReadsIn = 250ms;

// It first sends the report, if that is full.
wire::Uses::Use& AddUse(const Link& link, const Usage& usage, wire::Message& report) {
  if (report.uses().uses_size() == int{kMaxItemsPerReport}) {
    link.Send(report);
    report.mutable_uses()->Clear();
  }
  wire::Uses::Use& use = *report.mutable_uses()->add_uses();
  use.set_key(usage.key);
  wire::SetVersion(use.mutable_version(), usage.version);
  use.set_reads(usage.reads);
  use.set_bytes(usage.bytes);
  return use;
}

// One that does not rest, if there is one.
const Link* AnyInTouch(MetaLinks& links, Time now) {
  const Link* found = nullptr;
  for (const Link& link : links.all()) {
    if (link.InTouch(now) && (found == nullptr || !link.rests())) found = &link;
  }
  return found;
}

}  // namespace

Link* ObjectReports::OwnerOf(const std::string& key) const {
  return shards_.size() > 0 ? links_.Find(shards_.ServerOf(ShardOf(StableHash(key), shards_.size())))
                            : nullptr;
}

// A loss that no stream is attached for needs no report: the next inventory will lack it.
std::vector<Link*> ObjectReports::SendLosses() {
  std::map<uint64_t, wire::Message> reports;
  for (Loss& loss : store_.TakeLosses()) {
    const Link* link = OwnerOf(loss.key);
    if (link == nullptr) continue;
    wire::Message& report = reports[link->number];
    wire::Losses::Loss& item = *report.mutable_losses()->add_losses();
    item.set_key(std::move(loss.key));
    wire::SetVersion(item.mutable_version(), loss.version);
    item.set_evicted(loss.evicted);
    item.set_relay(loss.relay);
    if (report.losses().losses_size() == kMaxItemsPerReport) link->Send(std::exchange(report, {}));
  }
  std::vector<Link*> told;
  for (const auto& [number, report] : reports) told.emplace_back(links_.Find(number))->Send(report);
  return told;
}

void ObjectReports::SendFrequentUsesSoon() {
  if (!uses_timer_->pending())
    uses_timer_->Set(loop_.Now() + kReportFrequentReadsIn, [this] { SendUses(Uses::kFrequent); });
}

bool ObjectReports::BeginsFrequentReads(const Usage& usage) {
  if (!usage.frequent) return false;
  if (const Duration age = loop_.Now() - frequent_since_; age >= wire::kRestInterval) {
    frequent_ = {{{}, age < 2 * wire::kRestInterval ? std::move(frequent_[0]) : std::set<Version>()}};
    frequent_since_ = loop_.Now();
  }
  return frequent_[0].insert(usage.version).second && !frequent_[1].contains(usage.version);
}

// If the key's owner is silent, any other server can pass a use on to the rest of the replica set.
void ObjectReports::SendUses(Uses which) {
  uses_timer_->Cancel();
  const Time now = loop_.Now();
  if (which == Uses::kAsk && now < std::exchange(asked_at_, now) + kHeartbeatInterval)
    quick_until_ = now + wire::kRestInterval;
  const Link* detour = AnyInTouch(links_, now);
  wire::Message detoured;
  std::set<uint64_t> urgent;
  for (Usage& usage :
       which == Uses::kFrequent ? store_.uses().TakeFrequentUsage() : store_.uses().TakeUsage()) {
    Link* owner = OwnerOf(usage.key);
    if (detour != nullptr && (owner == nullptr || !owner->InTouch(now))) {
      for (const Incarnation holder : usage.replica_set) {
        if (holder != incarnation_) AddUse(*detour, usage, detoured).set_for_holder(holder);
      }
    }
    if (owner == nullptr) continue;
    usage.frequent = owner->rests() && BeginsFrequentReads(usage);
    if (usage.frequent) urgent.insert(owner->number);
    const auto [waiting, is_new] = owner->uses.try_emplace(usage.version, usage);
    if (is_new) continue;
    waiting->second.reads += usage.reads;
    waiting->second.bytes += usage.bytes;
    waiting->second.frequent |= usage.frequent;
  }
  if (detour != nullptr && detoured.has_uses()) detour->Send(detoured);
  for (Link& link : links_.all()) {
    if (which == Uses::kAsk || !link.rests() || urgent.contains(link.number))
      SendWaitingUses(link, /*asks=*/which == Uses::kAsk && !shards_.ShardsOf(link.number).empty());
  }
}

void ObjectReports::SendWaitingUses(Link& link, bool asks) {
  if (link.uses.empty() && !asks) return;
  wire::Message report;
  report.set_id(asks ? 1 : 0);
  report.mutable_uses();
  for (const auto& [version, usage] : std::exchange(link.uses, {})) {
    wire::Uses::Use& use = AddUse(link, usage, report);
    use.set_urgent(usage.frequent);
    use.set_seldom(link.rests());
  }
  link.Send(report);
}

void ObjectReports::TakeUses(Link& link, const wire::Uses& uses) {
  const Time after_two_rests = loop_.Now() + 2 * wire::kRestInterval + kHeartbeatInterval;
  for (const wire::Uses::Use& use : uses.uses()) {
    store_.NoteUseElsewhere(wire::VersionOf(use.version()), use.reads(),
                            use.touched() ? std::optional(use.followers()) : std::nullopt,
                            use.seldom() ? after_two_rests : kLongAgo);
  }
  link.uses_heard_at = loop_.Now();
  Time heard_until = shards_.ShardsOf(0).empty() ? loop_.Now() : kLongAgo;
  for (const Link& owner : links_.all()) {
    if (!shards_.ShardsOf(owner.number).empty()) heard_until = std::min(heard_until, owner.uses_heard_at);
  }
  store_.uses().NoteUsesHeardUntil(heard_until);
}

// All of a pool's objects may expire together, and its lookups and heartbeats must not queue behind the news.
// So after a full sweep the node waits until the owners have read its losses, and then rests for longer.
void ObjectReports::SweepExpired(const std::function<std::vector<Link*>()>& flush) {
  const Time now = loop_.Now();
  const auto behind = [](const Link& link) {
    return link.channel && Time(Duration(link.heartbeat.node_clock_ns())) < link.swept_at;
  };
  if (swept_at_ != kNever && std::ranges::none_of(links_.all(), behind))
    sweeps_rest_until_ =
        now + std::min(kRestPerRoundTrip * (now - std::exchange(swept_at_, kNever)), kHeartbeatInterval);
  const bool may_drop = swept_at_ == kNever && now >= sweeps_rest_until_;
  const Time next = store_.expirer().SweepExpired(may_drop ? kReplicasPerSweep : 0);
  if (next == kNever) return sweep_timer_->Cancel();
  if (may_drop && next <= now) {
    for (Link* link : flush()) swept_at_ = link->swept_at = now;
  }
  const Time earliest = now < sweeps_rest_until_ ? sweeps_rest_until_ : now + kBetweenSweeps;
  sweep_timer_->Set(std::max(next, earliest), [this, flush] { SweepExpired(flush); });
}

}  // namespace rangewell::node
