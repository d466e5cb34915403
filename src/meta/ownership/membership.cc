#include "meta/ownership/membership.h"

#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "base/limits.h"
#include "meta/log/ledger_keys.h"
#include "meta/ownership/first_release.h"
#include "meta/ownership/founding.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kGap = 900ms;  // In another member's renewals.
constexpr Duration kLongestElection = 4s;
constexpr Duration kComplainEvery = 1min;
constexpr int kMaxMembers = 100;  // Founding a new pool expels them all in one transaction.
constexpr size_t kRenewalsPerLease = kLease / kRenewalInterval;
constexpr size_t kMaxExpulsionsAtOnce = 32;
// Nodes that start, or that come back, reach all the servers within this time of each other.
constexpr Duration kCutOffAfter = kLongestRedialPause + kHeartbeatInterval;
// Only their own ledger can vouch for disks, and after a reboot its volume may come later than the servers.
constexpr Duration kAwaitLedgerOfDisksFor = 30s;

bool Continues(const wire::PoolMap& map, const wire::PoolMap& earlier) {
  if (map.pool_id() != earlier.pool_id()) return false;
  return map.version() > earlier.version() || map.SerializeAsString() == earlier.SerializeAsString();
}

// Versions begin again after a wipe, so a change that was meant for one history could land on another.
ledger::Cell SaltedStamp(const wire::PoolMap& map) {
  return {keys::kMapStamp, fmt::format("{}.{}", *StoredMap::Of(map).stamp.value, map.salt())};
}

// A map that has just been founded has no salt in its stamp, and nor has one that an older server wrote.
bool HasStampOf(const StoredMap& stored, const wire::PoolMap& map) {
  return stored.stamp == SaltedStamp(map) || stored.stamp == StoredMap::Of(map).stamp;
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
      address_(config.advertise),
      domain_(config.domain.empty() ? std::string(HostOf(config.advertise)) : config.domain),
      to_unix_time_(config.to_unix_time),
      certificate_expired_(config.certificate_expired),
      shards_if_founding_(config.shards),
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

uint64_t Membership::least_epoch() const {
  const int64_t date = to_unix_time_ ? (loop_.Now().time_since_epoch() + *to_unix_time_) / 1s : 0;
  return std::max<uint64_t>(std::max<int64_t>(date, 0), map_.lost_epoch() + 1);
}

void Membership::Tick() {
  if (const Time asleep = std::exchange(last_tick_, loop_.Now()); loop_.Now() > asleep + kConfirmedFor) {
    only_dozed_ = loop_.Now() < asleep + kLease / 2 && asleep >= listening_since_ + kGatherNodesFor;
    woke_at_ = listening_since_ = loop_.Now();
  }
  timer_->Set(loop_.Now() + kRenewalInterval, [this] { Tick(); });
  if (joined_) MayRenew() ? Renewal() : Probe();
  if (!polling_) PollNow();
}

// A renewal whose answer does not come in time confirms nothing, and yet it keeps the others from taking
// over.
bool Membership::MayRenew() const {
  if (confirmed()) return true;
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
    if (id != id_ || commit.outcome == ledger::Outcome::kUnknown) return;
    if (commit.revision < expected) return DistrustLedger();
    if (commit.outcome == ledger::Outcome::kRefused) return StartOver();
    revision_ = std::max(revision_, commit.revision);
    steadiness_.InTouch(loop_.Now());
    in_touch_since_ = std::min(in_touch_since(), loop_.Now());
    bool was_confirmed = confirmed();
    last_confirmed_until_ = confirmed_until_ = std::max(confirmed_until_, sent + kConfirmedFor);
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
  ledger::Scan scan = keys::Under(keys::kWatched);
  scan.urgent = true;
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
  ledger_.Read(std::move(scan), kCallTimeout, lifetime_.Guard(polled));
}

void Membership::AfterNextPoll(std::function<void(bool)> done) {
  constexpr size_t kMaxWaiting = 4096;
  awaiting_poll_.size() < kMaxWaiting ? awaiting_poll_.push_back(std::move(done)) : done(false);
}

void Membership::Polled(const ledger::Page& page, bool lost_writes) {
  StoredMap stored = StoredMap::In(page);
  if (!stored.map && map_.pool_id() != 0 && HasStampOf(stored, map_)) stored.map = map_;
  if (!stored.map && !stored.absent()) {
    if (loop_.Now() < next_complaint_) return;
    next_complaint_ = loop_.Now() + kComplainEvery;
    return spdlog::error(
        "the pool's map in the ledger is damaged, or of another release. Unless another meta server mends "
        "it, stop them all and start them on an empty ledger, which keeps the nodes' objects. Or `rangewell "
        "init --replace` begins a new, empty pool");
  }
  // Writes whose answers were lost can bring a restored ledger's revision up again, but not its map.
  if (map_.pool_id() != 0 && (lost_writes || !stored.map || !Continues(*stored.map, map_))) DistrustLedger();
  if (!stored.map) return Found(stored);
  if (FirstReleaseHasServedSinceTheLogs(*stored.map)) {
    spdlog::warn("release 0.1.0 has served this pool meanwhile, so it begins again with an empty cache");
    const Identity pool{loop_.Random() | 1, stored.map->generation() + 1,
                        static_cast<uint32_t>(stored.map->shards_size())};
    return Swap(Founding(stored, pool, Ground::kReplace, /*founding=*/0));  // As if by `init`.
  }

  restores_.Found(*stored.map, page.ledger_id);
  Adopt(*stored.map);
  revision_ = std::max(revision_, page.revision);
  if (!QuotasAreInDoubt(map_)) quotas_known_at_ = loop_.Now();
  WatchRenewals(page);
  if (IsProvisional() && !swapping_) pool_seen_beginning_ = map_.pool_id();
  if (const auto wiped = WipedPool()) {
    if (reception_.of_others == 0 && !swapping_) pool_seen_beginning_ = wiped->id;
    return Found(stored, *wiped, Ground::kWiped);
  }
  // The ledger has been restored to before `init --replace`.
  const bool seen =
      reception_.orphaned && succession_seen_ == std::pair(map_.pool_id(), reception_.orphaned->id);
  const auto& successor = seen ? reception_.orphaned : reception_.successor;
  if (successor && successor->generation > map_.generation())
    return Found(stored, *successor, Ground::kWiped);
  Amend(stored);
}

void Membership::Found(const StoredMap& stored) {
  last_poll_ = loop_.Now();
  const Identity pool = last_pool_.pool_id() != 0 ? Identity{last_pool_.pool_id(), last_pool_.generation(),
                                                             static_cast<uint32_t>(last_pool_.shards_size())}
                                                  : Identity{loop_.Random() | 1, 0, shards_if_founding_};
  Found(stored, pool, last_pool_.settled() ? Ground::kWiped : Ground::kEmpty);
}

void Membership::Found(const StoredMap& stored, const Identity& pool, Ground ground) {
  Swap(Founding(stored, pool, ground, loop_.Random() | 1));
}

bool Membership::AwaitsLedgerOfDisks() const {
  return disks_since_ != kNever && loop_.Now() < disks_since_ + kAwaitLedgerOfDisksFor;
}

// If a server has founded this pool in an empty ledger, and the nodes show that the ledger had been wiped.
std::optional<Identity> Membership::WipedPool() const {
  if (!IsProvisional() || loop_.Now() < pool_first_seen_ + kGatherNodesFor) return std::nullopt;
  if (reception_.of_others > 0) return reception_.orphaned;
  if (!reception_.on_disks || AwaitsLedgerOfDisks()) return std::nullopt;
  // A disk does not show that its pool is dead. With that pool's id, this one would pass for it.
  return Identity{loop_.Random() | 1, 0, reception_.on_disks->shards};
}

// A pool that nobody ordered must not begin while any node may need its ledger, however few such nodes are.
bool Membership::MaySettle(const wire::PoolMap& next) const {
  if (loop_.Now() - pool_first_seen_ < kTakeoverWait + kLeaseWait || !reception_.welcome()) return false;
  return !IsProvisional() ||
         (loop_.Now() - kGatherNodesFor >= welcome_since_ && !reception_.disputed() &&
          !AwaitsLedgerOfDisks() && std::ranges::none_of(next.members(), &wire::Member::disputes));
}

// Those that it knew before this server last read the ledger were undone by a restore.
bool Membership::KnowsLaterQuotas(const NodeInfo& node, const wire::PoolMap& restored) const {
  return restored.restored_from() != 0 && node.heartbeat.quotas_revision() >= restored.restored_from() &&
         quotas_known_at_ != kLongAgo &&
         node.heartbeat.quotas_age_us() < wire::ToMicros(node.heartbeat_at + kCallTimeout - quotas_known_at_);
}

void Membership::RestoreAfterAWipe(wire::PoolMap& next) {
  if (LacksSettingsOf(next, last_with_settings_)) RestoreSettings(next, last_with_settings_);
  restoring_since_ = next.restored_from() != 0 ? std::min(restoring_since_, loop_.Now()) : kNever;
  if (restoring_since_ == kNever) return;
  for (const NodeInfo& node : roster_.nodes()) {
    if (KnowsLaterQuotas(node, next)) RestoreQuotas(next, node.heartbeat.all_quotas());
  }
  // Puts wait that long after a wipe anyway.
  if (loop_.Now() - kLeaseWait < restoring_since_ || loop_.Now() - kGatherNodesFor < welcome_since_) return;
  const auto awaited = [&](const NodeInfo& node) { return node.up() && KnowsLaterQuotas(node, next); };
  // A server that is not back yet is among the departed.
  if (next.departed().empty() ? std::ranges::none_of(roster_.nodes(), awaited) : NodesVouchForQuotas(next))
    EndRestoring(next);
}

// A server that is gone told its nodes of any later revision. One that has started since cannot have heard.
bool Membership::NodesVouchForQuotas(const wire::PoolMap& restored) const {
  // Nodes may have restarted unseen, with memory that an older release kept, which has no quotas.
  if (woke_at_ > quotas_known_at_) return false;
  size_t running_then = 0;
  size_t witnesses = 0;
  for (const NodeInfo& node : roster_.nodes()) {
    if (node.heartbeat.quotas_revision() >= restored.restored_from()) return false;
    if (node.heartbeat_at + kSilenceLimit <= quotas_known_at_) continue;
    ++running_then;
    witnesses += node.up() && node.started < quotas_known_at_ && node.heartbeat.has_quotas_revision() ? 1 : 0;
  }
  return witnesses > 0 && 2 * witnesses >= running_then;
}

// The server takes the ledger as it now is. Each shard's next owner compares its log with the nodes' marks.
void Membership::DistrustLedger() {
  spdlog::error("the ledger was wiped, restored or replaced, or has lost writes");
  distrusted_at_ = loop_.Now();
  lost_epoch_ = std::max({lost_epoch_, latest_epoch_, map_.lost_epoch()});
  restores_.Lost(map_, /*served=*/!logged_.empty());
  if (pool_seen_beginning_ == map_.pool_id()) pool_seen_beginning_ = 0;
  map_.Clear();
  revision_ = 0;
  only_dozed_ = false;
  proven_ = false;
  watches_.clear();
  logged_.clear();
  restoring_since_ = kNever;
  StartOver();
}

void Membership::NoteLogged(uint32_t shard) {
  logged_.insert(shard);
  has_served_ = true;
}

void Membership::ComplainOfLostLogs() {
  if (loop_.Now() < complained_of_logs_ + kLease) return;
  complained_of_logs_ = loop_.Now();
  spdlog::error(
      "logs in the ledger are missing, damaged or behind the nodes, and are being repaired. Misses and "
      "changes "
      "wait for {} s, and a node that has missed a change drops that shard",
      kLeaseWait / 1s);
}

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

void Membership::set_reception(Reception::Count count) {
  const bool was_disowned = std::exchange(reception_, std::move(count)).disowned();
  welcome_since_ = reception_.welcome() ? std::min(welcome_since_, loop_.Now()) : kNever;
  disks_since_ =
      reception_.on_disks || reception_.lacking_drives > 0 ? std::min(disks_since_, loop_.Now()) : kNever;
  proven_ = (proven_ || reception_.welcome()) && !disowned();
  has_served_ &= !disowned();
  if (!was_disowned && disowned()) {
    spdlog::error(
        "the nodes belong to another pool than the one in this server's ledger, or follow another copy of "
        "that "
        "ledger, so it serves nothing: mend its --ledger. If the pool is meant to begin again in this "
        "ledger, "
        "without its objects, stop the nodes with SIGINT and start them again");
  }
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

void Membership::NoteNode(const wire::NodeHeartbeat& heartbeat) { has_had_disks_ |= heartbeat.has_disks(); }

void Membership::Adopt(wire::PoolMap map) {
  if (map_.pool_id() == 0) {
    pool_first_seen_ = loop_.Now();
    // Only from now on can nodes say that this is not their pool, or that a later one has replaced it.
    if (!ever_joined_ || map.generation() < last_pool_.generation()) listening_since_ = loop_.Now();
    if (!map.settled())
      spdlog::info(
          "this is a new pool: it serves once it has a node, and any earlier pool's leases have run out");
  } else if (map.version() <= map_.version()) {
    return;
  }
  if (map.settled() && std::ranges::none_of(map.shards(), &wire::PoolMap::Shard::logged))
    listening_since_ = kLongAgo;
  if (wire::IsOrdered(map) && map.generation() > last_pool_.generation())
    succession_seen_ = {last_pool_.pool_id(), map.pool_id()};
  if (map.settled() || map.generation() > 0) last_pool_ = map;
  WarnOfChanges(map_, map);
  // Its shards' logs must be judged again.
  const bool restored = map.restores() > map_.restores() && OwnsShards(map_);
  map_ = std::move(map);
  if (map_.has_settings() && !LacksSettingsOf(map_, last_with_settings_)) last_with_settings_ = map_;
  bool member = wire::FindMember(map_, id_) != nullptr;
  if (joined_ && (!member || restored)) return StartOver();
  if (!joined_ && member) {
    joined_ = ever_joined_ = true;
    WarnOfUngrantedWishes(map_, wishes_);
    Renewal();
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
  RestoreAfterAWipe(next);
  if (!next.settled() && MaySettle(next)) {
    next.set_settled(true);
    next.clear_settings_lost();  // It is a new pool, after all.
  }
  next.set_max_domains(std::max(next.max_domains(), DomainsUp(roster_)));
  next.set_has_had_disks(has_had_disks());
  next.set_lost_epoch(std::max(next.lost_epoch(), lost_epoch_));
  restores_.Amend(next);
  departures_.ForgetOld(next, loop_.Now());
  ExpelSilent(next, transaction);
  UpdateSelf(next, transaction);
  if (next.members_size() > 0) GrantSaferWishes(next);
  if (proposed_quota_ && proposed_quota_->follows() != next.settings().quotas_revision())
    proposed_quota_.reset();
  if (proposed_quota_)
    SetQuota(next, proposed_quota_->name_space(), proposed_quota_->bytes(), loop_.UnixTime() / 1ms);
  AssignShards(next);
  // It also differs if it was damaged, and is then written again.
  if (StoredMap::Of(next).cell == stored.cell && HasStampOf(stored, next)) {
    if (on_left_ && !joined_) std::exchange(on_left_, nullptr)();
    return;
  }
  next.set_version(map_.version() + 1);
  next.set_salt(loop_.Random() % (1 << wire::kSaltBits));
  stored.Replace(next, transaction);
  *std::ranges::find(transaction.writes, keys::kMapStamp, &ledger::Cell::key) = SaltedStamp(next);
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
  self->set_disputes(IsProvisional() && reception_.disputed());
  if (self->disputes() && loop_.Now() >= std::max(next_complaint_, pool_first_seen_ + 2 * kGatherNodesFor)) {
    next_complaint_ = loop_.Now() + kComplainEvery;
    spdlog::error(
        "this ledger was empty, but nodes have an earlier pool's objects, or can read none of their disks, "
        "so nothing is served yet. If that "
        "pool's ledger still exists, mend --ledger or mount its volume. Otherwise give this ledger to every "
        "meta server of that pool, or run `rangewell init --replace` to give its objects up");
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
  if (!next.settled()) return;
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
