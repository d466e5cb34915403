#include "meta/ownership/membership.h"

#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "base/limits.h"
#include "meta/log/ledger_keys.h"
#include "wire/fields.h"
#include "wire/generation.h"

namespace rangewell::meta {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kGap = 900ms;  // In another member's renewals.
constexpr Duration kLongestElection = 4s;
constexpr Duration kComplainEvery = 1min;
constexpr int kMaxMembers = 100;  // A new generation expels them all in one transaction.
constexpr size_t kRenewalsPerLease = kLease / kRenewalInterval;
constexpr size_t kMaxExpulsionsAtOnce = 32;
// Nodes that start, or that come back, reach all the servers within this time of each other.
constexpr Duration kCutOffAfter = kLongestRedialPause + kHeartbeatInterval;
constexpr Duration kAdmissionsStandFor = 10min;

bool Continues(const wire::PoolMap& map, const wire::PoolMap& earlier) {
  if (map.generation().id() != earlier.generation().id()) return false;
  return map.version() > earlier.version() || map.SerializeAsString() == earlier.SerializeAsString();
}

bool LacksGroups(const ledger::Page& page, uint64_t member, uint64_t groups) {
  const auto count = std::ranges::find(page.cells, keys::WriteCount(member), &ledger::Cell::key);
  return count != page.cells.end() && keys::CountIsBelow(*count->value, groups);
}

// Only of nodes that are up together, since a machine's domain gets a new name when it reboots.
uint32_t DomainsUp(Roster& roster) {
  std::set<std::string_view> domains;
  for (const NodeInfo& node : roster.nodes()) {
    if (node.up()) domains.insert(node.heartbeat.domain());
    if (domains.size() == kMaxReplicas) break;
  }
  return domains.size();
}

}  // namespace

Membership::Membership(io::Loop& loop, ledger::Ledger& ledger, const Config& config, Roster& roster,
                       io::Callback on_change)
    : loop_(loop),
      ledger_(ledger),
      pool_id_(config.pool_id),
      address_(config.advertise),
      domain_(config.domain.empty() ? std::string(HostOf(config.advertise)) : config.domain),
      certificate_expired_(config.certificate_expired),
      wishes_(WishesOf(config)),
      roster_(roster),
      gossip_(roster),
      on_change_(std::move(on_change)),
      id_(loop.Random() | 1),
      listening_since_(loop.Now()),
      last_poll_(loop.Now()),
      last_tick_(loop.Now()),
      timer_(loop.NewTimer()) {
  timer_->Set(loop_.Now(), [this] { Tick(); });
}

bool Membership::ledger_lost() const {
  if (halted()) return true;
  const Time last_renewal = confirmed_until_ - kConfirmedFor;
  return !confirmed() && failed_polls_ >= 2 &&
         loop_.Now() > std::max(last_poll_, last_renewal) + kLongestElection;
}

Time Membership::in_touch_since() const {
  return loop_.Now() < confirmed_until_ - kConfirmedFor + kSilenceLimit ? in_touch_since_ : kNever;
}

Time Membership::in_touch_for_a_lease_since() const {
  return renewals_sent_.size() == kRenewalsPerLease ? renewals_sent_.front() : kLongAgo;
}

bool Membership::waking() const {
  return loop_.Now() > last_tick_ + kConfirmedFor || last_poll_began_ < woke_at_;
}

std::string Membership::WhyHalted() const {
  if (!halted()) return "";
  return fmt::format(
      "the pool is halted, since {}. Nothing can be put or removed, and reads go on only while the nodes' "
      "leases do. If this server has the wrong ledger, give it the pool's own. Otherwise run `rangewell "
      "recover`, "
      "before any meta server is restarted",
      halt_.why());
}

void Membership::HaltPool(const std::string& finding, uint32_t until) {
  const bool news = halt_.finding().empty();
  halt_.Find(finding, until != 0 ? until : map_.generation().number() + 1);
  if (news) Lapse();
}

// A later generation may only just have begun, and the next poll then ends this halt before it is written.
void Membership::NoteGeneration(const wire::Generation& seen) {
  if (map_.shards().empty() || !wire::Contradicts(seen, map_.generation())) return;
  HaltPool("a node has been in a generation of the pool that the ledger does not know",
           std::max(seen.number(), map_.generation().number() + 1));
}

void Membership::Lapse() {
  confirmed_until_ = std::min(confirmed_until_, loop_.Now());
  PollNow();
}

void Membership::Refused(uint64_t revision) { halted() || revision < revision_ ? Lapse() : StartOver(); }

void Membership::Tick() {
  if (const Time asleep = std::exchange(last_tick_, loop_.Now()); loop_.Now() > asleep + kConfirmedFor) {
    only_dozed_ = loop_.Now() < asleep + kLease / 2 && asleep >= listening_since_ + kGatherNodesFor;
    woke_at_ = listening_since_ = loop_.Now();
  }
  timer_->Set(loop_.Now() + kRenewalInterval, [this] { Tick(); });
  if (joined_ && !halted()) MayRenew() ? Renewal() : Probe();
  if (!polling_) PollNow();
}

// A renewal whose answer does not come in time confirms nothing, and yet it keeps the others from taking
// over.
bool Membership::MayRenew() const {
  if (confirmed() || halted()) return !halted();
  return loop_.Now() < last_answer_ + kConfirmedFor && !(cut_off() && OwnsShards(map_));
}

// In place of a renewal, so that renewals begin again as soon as the ledger is back, and not when a poll
// times out.
void Membership::Probe() {
  ledger::Scan scan = keys::Under(keys::kWatched);
  scan.urgent = true;
  ledger_.Read(std::move(scan), kCallTimeout,
               lifetime_.Guard([this](const std::optional<ledger::Page>& page) {
                 if (page) Answered();
               }));
}

void Membership::Answered() {
  const bool was_renewing = MayRenew();
  if (!joined_ || !was_renewing) steadiness_.InTouch(loop_.Now());
  last_answer_ = loop_.Now();
  if (joined_ && !was_renewing && MayRenew()) Renewal();
}

std::string Membership::NextRenewal(size_t nodes) {
  wire::MemberRenewal renewal;
  renewal.set_count(++renewals_);
  renewal.set_nodes(static_cast<uint32_t>(nodes));
  renewal.set_unsteady(!Steady());
  gossip_.AddTo(renewal);
  return renewal.SerializeAsString();
}

// Renewals don't wait for each other, so one that is stuck at a frozen ledger member delays no other.
void Membership::Renewal() {
  ledger::Transaction renewal{.guards = {{keys::Membership(id_), keys::kPresent}},
                              .writes = {{keys::Renewal(id_), NextRenewal(UsableNodes())}},
                              .urgent = true};
  auto landed = [this, id = id_, sent = loop_.Now(), expected = revision_](ledger::Commit commit) {
    renewal_waits_.Add(loop_.Now() - sent);
    if (id != id_ || halted() || commit.outcome == ledger::Outcome::kUnknown) return;
    if (commit.revision < expected) return Lapse();
    if (commit.outcome == ledger::Outcome::kRefused) return StartOver();
    revision_ = std::max(revision_, commit.revision);
    steadiness_.InTouch(loop_.Now());
    in_touch_since_ = std::min(in_touch_since(), loop_.Now());
    bool was_confirmed = confirmed();
    confirmed_until_ = std::max(confirmed_until_, sent + kConfirmedFor);
    renewals_sent_.push_back(sent);
    if (renewals_sent_.size() > kRenewalsPerLease) renewals_sent_.pop_front();
    if (was_confirmed) return;
    confirmed_since_ = loop_.Now();
    if (cut_off()) PollNow();
    on_change_();
  };
  ledger_.Apply(std::move(renewal), kCallTimeout, lifetime_.Guard(landed));
}

void Membership::PollNow() {
  poll_again_ = std::exchange(polling_, true);
  if (poll_again_) return;
  auto polled = [this, began = loop_.Now(), id = id_, groups = groups_landed_, expected = revision_,
                 waiting = std::exchange(awaiting_poll_, {})](std::optional<ledger::Page> page) {
    failed_polls_ = page ? 0 : failed_polls_ + 1;
    if (failed_polls_ == 4) spdlog::warn("the ledger does not answer: puts and removes fail until it does");
    if (page) Answered();
    // Others' writes soon hide a short loss from the revision. But only a member moves its own count on.
    if (page) Polled(*page, id == id_ && (page->revision < expected || LacksGroups(*page, id, groups)));
    last_poll_began_ = began;
    polling_ = false;
    if (poll_again_ && page) PollNow();
    for (const auto& done : waiting) done(page.has_value());
  };
  ledger_.Read(StoredMap::Scan(), kCallTimeout, lifetime_.Guard(polled));
}

void Membership::AfterNextPoll(std::function<void(bool)> done) {
  constexpr size_t kMaxWaiting = 4096;
  awaiting_poll_.size() < kMaxWaiting ? awaiting_poll_.push_back(std::move(done)) : done(false);
}

void Membership::Polled(const ledger::Page& page, bool lost_writes) {
  const StoredMap stored = StoredMap::In(page);
  knock_ = stored.knock;
  std::string fault = stored.FaultFor(pool_id_);
  const bool is_own = stored.map && stored.map->pool_id() == pool_id_;
  // A restored etcd may in time look like the original again.
  if (is_own && !fault.empty()) WriteHalt(stored, fault);
  fault.empty() ? Follow(stored, page, lost_writes) : halt_.SeeFault(std::move(fault));
  if (std::exchange(halt_told_, halt_.why()) != halt_.why()) {
    halted() ? spdlog::error(WhyHalted()) : spdlog::info("the pool is no longer halted");
    if (halted()) confirmed_until_ = std::min(confirmed_until_, loop_.Now());
    listening_since_ = loop_.Now();
    only_dozed_ = false;
    on_change_();
  }
  if (halted() && on_left_) std::exchange(on_left_, nullptr)();
}

void Membership::Follow(const StoredMap& stored, const ledger::Page& page, bool lost_writes) {
  const wire::PoolMap& map = *stored.map;
  const bool is_new = map_.shards().empty() || map.generation().number() > map_.generation().number();
  // Writes whose answers were lost can bring a restored ledger's revision up again, but not its map.
  const bool gone_back = !is_new && (lost_writes || !Continues(map, map_));
  if (gone_back) halt_.Find("the ledger has lost writes", map_.generation().number() + 1);
  halt_.See(map);
  if (is_new) {
    revision_ = 0;
    watches_.clear();
    logged_.clear();
    only_dozed_ = false;
    // No node can know more than a ledger that has only just been founded.
    const bool never_served = std::ranges::none_of(map.shards(), &wire::PoolMap::Shard::logged);
    listening_since_ = never_served && !map.generation().waits() ? kLongAgo : loop_.Now();
  }
  if (!gone_back && (is_new || map.version() > map_.version())) Adopt(map);
  if (!halted()) {
    revision_ = std::max(revision_, page.revision);
    WatchRenewals(page);
    return Amend(stored);
  }
  WriteHalt(stored, halt_.finding());
}

void Membership::WriteHalt(const StoredMap& stored, const std::string& why) {
  if (!stored.map->halted().empty()) return;
  wire::PoolMap next = *stored.map;
  next.set_halted(why);
  ledger::Transaction transaction{.urgent = true};
  stored.Replace(std::move(next), loop_.Random(), transaction);
  Swap(std::move(transaction));
}

void Membership::NoteLogged(uint32_t shard) { logged_.insert(shard); }

void Membership::StartOver() {
  if (joined_ && !leaving_)
    spdlog::warn("no longer a member, so this server gives up its shards and joins again");
  id_ = loop_.Random() | 1;
  joined_ = false;
  confirmed_until_ = kLongAgo;
  groups_landed_ = 0;
  released_.clear();
  proposed_quota_.reset();
  on_change_();
}

bool Membership::cut_off() const {
  const wire::Member* self = wire::FindMember(map_, id_);
  return self != nullptr && self->cut_off();
}

void Membership::set_nodes_up(size_t count) {
  nodes_up_ = count;
  if (cut_off() && !Outdone(map_)) PollNow();
}

// An owner never learns what a node that it does not hear holds or evicts, nor may it give that node up.
bool Membership::IsBetterInformed(const Watch& other) const {
  if (other.unsteady) return false;
  // Without a standby nobody renews that node's leases, so the shards must have moved before they end.
  const bool unmirrored = loop_.Now() < unmirrored_until_;
  const Duration patience = unmirrored || cut_off() ? 2 * kRenewalInterval : kLease;
  return other.lead.length() >= patience && other.nodes >= nodes_up_;
}

// Only by a member that may own shards, so there is always one left that does.
bool Membership::Outdone(const wire::PoolMap& map) const {
  return std::ranges::any_of(map.members(), [&](const wire::Member& other) {
    const auto watch = watches_.find(other.id());
    if (other.id() == id_ || other.leaving() || other.cut_off() || watch == watches_.end()) return false;
    const size_t theirs = watch->second.nodes;
    const bool steadier = !watch->second.unsteady && !Steady();
    return IsBetterInformed(watch->second) || theirs > 2 * UsableNodes() ||
           (steadier && 2 * theirs > nodes_up_);
  });
}

// Another member with this server's address: an earlier run, or a twin.
const wire::Member* Membership::Namesake(const wire::PoolMap& map) const {
  const auto found = std::ranges::find_if(map.members(), [&](const wire::Member& other) {
    return other.id() != id_ && other.address() == address_;
  });
  return found != map.members().end() ? &*found : nullptr;
}

const Membership::Watch* Membership::LiveWatchOf(const wire::Member* member) const {
  const auto watch = member != nullptr ? watches_.find(member->id()) : watches_.end();
  return watch != watches_.end() && watch->second.lives() ? &watch->second : nullptr;
}

const Membership::Watch* Membership::SilentWatchOf(const wire::Member& member) const {
  const auto watch = watches_.find(member.id());
  return watch != watches_.end() && watch->second.unchanged_for >= kTakeoverWait ? &watch->second : nullptr;
}

bool Membership::OwnsShards(const wire::PoolMap& map) const {
  return std::ranges::any_of(map.shards(), [&](const auto& shard) { return shard.owner() == id_; });
}

void Membership::NoteNode(const wire::NodeHeartbeat& heartbeat) {
  proven_ = true;
  has_had_disks_ |= heartbeat.has_disks();
}

void Membership::Adopt(wire::PoolMap map) {
  WarnOfChanges(map_, map);
  if (map.admissions().SerializeAsString() != map_.admissions().SerializeAsString())
    admissions_seen_ = loop_.Now();
  map_ = std::move(map);
  bool member = wire::FindMember(map_, id_) != nullptr;
  if (joined_ && !member) return StartOver();
  if (!joined_ && member) {
    joined_ = ever_joined_ = true;
    WarnOfUngrantedWishes(map_, wishes_);
    if (!halted()) Renewal();
  }
  on_change_();
}

// Only time in which this server could itself reach the ledger counts against a member. Otherwise every
// election in the ledger would end with the servers expelling each other.
void Membership::WatchRenewals(const ledger::Page& page) {
  Time now = loop_.Now();
  Duration watched = std::min(now - std::exchange(last_poll_, now), 2 * kRenewalInterval);
  std::map<uint64_t, Watch> watches;
  std::vector<wire::MemberRenewal> others;
  for (const wire::Member& member : map_.members()) {
    auto cell = std::ranges::find_if(
        page.cells, [key = keys::Renewal(member.id())](const ledger::Cell& c) { return c.key == key; });
    if (cell == page.cells.end()) continue;  // It joined after this page was read.
    Watch& watch = watches[member.id()] = {*cell->value};
    const auto found = watches_.find(member.id());
    if (wire::MemberRenewal renewal; renewal.ParseFromString(watch.renewal)) {
      if (member.id() != id_ && found != watches_.end()) {
        watch.lead = gossip_.Follow(found->second.lead, watched, renewal);
        if (found->second.renewal != watch.renewal) gossip_.TakeChanged(renewal, watched);
      }
      watch.nodes = renewal.nodes();
      watch.unsteady = renewal.unsteady();
      if (member.id() != id_) others.push_back(std::move(renewal));
    }
    if (found == watches_.end()) continue;
    const Watch& before = found->second;
    watch.watched_for = before.watched_for + watched;
    if (before.renewal == watch.renewal) watch.unchanged_for = before.unchanged_for + watched;
    const bool gap_ends = watch.unchanged_for == 0s && before.unchanged_for >= kGap;
    watch.gap_ended = gap_ends ? now : before.gap_ended;
    if (watch.unchanged_for >= kGap &&
        now - watch.unchanged_for < watch.gap_ended + Steadiness::kShortestCalm)
      Fence(member.id(), watch);
    if (watch.nodes > 0) continue;
    watch.without_nodes_for = before.without_nodes_for + watched;
    if (watch.without_nodes_for < kTakeoverWait) watch.nodes = before.nodes;
  }
  watches_ = std::move(watches);
  gossip_.Take(others);
}

// A link that lets a renewal through now and then may be too brief for a handover. With no more renewals, the
// member is expelled as soon as that is safe.
void Membership::Fence(uint64_t member, const Watch& watch) {
  if (!confirmed() || leaving_ || cut_off() || !steadiness_.Calm(loop_.Now())) return;
  ledger_.Apply({.guards = {{keys::Renewal(member), watch.renewal}},
                 .writes = {{keys::Membership(member)}},
                 .urgent = true},
                kCallTimeout, [](ledger::Commit) {});
}

void Membership::Amend(const StoredMap& stored) {
  if (wire::Fingerprint(*stored.map) != wire::Fingerprint(map_)) return;
  wire::PoolMap next = map_;
  ledger::Transaction transaction{.urgent = true};
  for (uint32_t shard : logged_) next.mutable_shards(static_cast<int>(shard))->set_logged(true);
  next.set_settled(true);
  if (next.has_admissions() && loop_.Now() - kAdmissionsStandFor > admissions_seen_) {
    next.mutable_admissions()->clear_proved();
    next.mutable_admissions()->clear_kept();
    next.mutable_admissions()->clear_dropped();
  }
  next.set_max_domains(std::max(next.max_domains(), DomainsUp(roster_)));
  next.set_has_had_disks(has_had_disks());
  departures_.ForgetOld(next, loop_.Now());
  ExpelSilent(next, transaction);
  UpdateSelf(next, transaction);
  if (next.members_size() > 0) GrantSaferWishes(next);
  if (proposed_quota_ && proposed_quota_->follows() != next.settings().quotas_revision())
    proposed_quota_.reset();
  if (proposed_quota_)
    SetQuota(next, proposed_quota_->name_space(), proposed_quota_->bytes(), loop_.UnixTime() / 1ms);
  AssignShards(next);
  // It also differs if a flipped bit has been put right, and is then written again.
  if (stored.Is(next) && next.has_ledger_lead()) {
    if (on_left_ && !joined_) std::exchange(on_left_, nullptr)();
    return;
  }
  stored.Replace(std::move(next), loop_.Random(), transaction);
  Swap(std::move(transaction));
}

void Membership::ExpelSilent(wire::PoolMap& next, ledger::Transaction& transaction) const {
  for (auto member = next.mutable_members()->begin(); member != next.mutable_members()->end();) {
    const Watch* watch = SilentWatchOf(*member);
    if (member->id() == id_ || watch == nullptr || transaction.guards.size() > kMaxExpulsionsAtOnce) {
      ++member;
      continue;
    }
    transaction.guards.push_back({keys::Renewal(member->id()), watch->renewal});
    keys::Expel(member->id(), transaction);
    NoteDeparture(next, *member);
    member = next.mutable_members()->erase(member);
  }
}

void Membership::UpdateSelf(wire::PoolMap& next, ledger::Transaction& transaction) {
  const bool outdone = Outdone(next);
  outdone_since_ = outdone ? std::min(outdone_since_, loop_.Now()) : kNever;
  auto& members = *next.mutable_members();
  auto self = std::ranges::find_if(members, [&](auto& m) { return m.id() == id_; });
  // An earlier run at this address has to be expelled like anyone else. A twin keeps renewing, so there the
  // nodes decide: the one that they reach joins, and the other makes way.
  const Watch* twin = LiveWatchOf(Namesake(next));
  const bool may_join = Namesake(next) == nullptr || (twin != nullptr && twin->nodes == 0 && nodes_up_ > 0);
  const bool make_way = twin != nullptr && twin->nodes > 0 && nodes_up_ == 0;
  if (make_way && loop_.Now() >= next_complaint_) {
    next_complaint_ = loop_.Now() + kComplainEvery;
    spdlog::error(
        "another meta server answers at {}, so this one is kept out: stop it, or correct its --advertise",
        address_);
  }
  if (self == members.end() && may_join && !leaving_ && members.size() < kMaxMembers) {
    const uint64_t seed = wire::EvenestSeed(next, address_);
    wire::Member& member = *members.Add();
    member.set_seed(seed);
    member.set_id(id_);
    member.set_address(address_);
    member.set_domain(domain_);
    member.set_cut_off(outdone);
    *member.mutable_wishes() = wishes_;
    next.mutable_settings();
    TakeDepartedPlace(next, member);
    if (!ever_joined_) GrantCommonWishes(next);
    transaction.writes.push_back({keys::Membership(id_), keys::kPresent});
    transaction.writes.push_back({keys::WriteCount(id_), keys::Count(0)});
    transaction.writes.push_back({keys::Renewal(id_), NextRenewal(0)});
    return;
  }
  if (self == members.end()) return;
  self->set_cut_off(outdone && (self->cut_off() || loop_.Now() >= outdone_since_ + kCutOffAfter));
  if (self->cut_off() && loop_.Now() >= outdone_since_ + kCutOffAfter && loop_.Now() >= next_complaint_) {
    next_complaint_ = loop_.Now() + kComplainEvery;
    spdlog::error("this server is given no shards, since {}",
                  certificate_expired() ? "its certificate has expired: renew it"
                  : confirmed() && Steady()
                      ? fmt::format("only {} nodes reach it at {}: check its --advertise, its secret, its "
                                    "certificate and its network",
                                    nodes_up_, address_)
                      : "the ledger does not answer its renewals in time");
  }
  self->set_leaving(leaving_);
  if ((leaving_ || make_way) && !OwnsShards(next)) {
    if (leaving_) next.add_stopped(id_);
    if (next.stopped_size() > kMaxMembers) next.mutable_stopped()->erase(next.stopped().begin());
    NoteDeparture(next, *self);
    members.erase(self);
    keys::Expel(id_, transaction);
  }
}

void Membership::AssignShards(wire::PoolMap& next) const {
  for (int index = 0; index < next.shards_size(); ++index) {
    wire::PoolMap::Shard& shard = *next.mutable_shards(index);
    auto released = released_.find(index);
    bool free =
        wire::FindMember(next, shard.owner()) == nullptr ||
        (shard.owner() == id_ && released != released_.end() && released->second == shard.assignment());
    if (!free) continue;
    // An owner that has just been expelled is followed by its standby, which has a mirror.
    const wire::Member* standby = wire::OwnerOf(map_, index) != nullptr && shard.owner() != id_
                                      ? wire::StandbyOf(map_, index)
                                      : nullptr;
    const wire::Member* heir = standby != nullptr ? wire::FindMember(next, standby->id()) : nullptr;
    if (heir == nullptr || heir->cut_off() || heir->leaving()) heir = wire::HeirOf(next, index);
    if (heir == nullptr && shard.owner() == 0) continue;
    shard.set_owner(heir != nullptr ? heir->id() : 0);
    shard.set_assignment(shard.assignment() + 1);
  }
}

// Whatever the outcome, the next poll shows what happened.
void Membership::Swap(ledger::Transaction transaction) {
  if (std::exchange(swapping_, true)) return;
  ledger_.Apply(std::move(transaction), kCallTimeout, lifetime_.Guard([this](ledger::Commit commit) {
    swapping_ = false;
    if (commit.outcome != ledger::Outcome::kUnknown) PollNow();
  }));
}

void Membership::Release(uint32_t shard, uint64_t assignment) {
  released_[shard] = assignment;
  PollNow();
}

void Membership::ProposeQuota(const wire::QuotaCall& call) {
  proposed_quota_ = call;
  PollNow();
}

void Membership::ReadQuotas(uint64_t revision, const std::function<void(bool)>& done) {
  if (map_.settings().quotas_revision() >= revision) return done(true);
  AfterNextPoll([this, revision, done](bool) { done(map_.settings().quotas_revision() >= revision); });
  PollNow();
}

void Membership::Leave(io::Callback done) {
  leaving_ = true;
  on_left_ = std::move(done);
  PollNow();
}

}  // namespace rangewell::meta
