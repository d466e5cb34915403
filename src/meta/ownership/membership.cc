#include "meta/ownership/membership.h"

#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "base/limits.h"
#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"
#include "wire/fields.h"
#include "wire/generation.h"

namespace rangewell::meta {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kLongestElection = 4s;
constexpr size_t kRenewalsPerLease = kLease / kRenewalInterval;
// An entry of the view log takes a few polls to be written, read and settled.
constexpr Duration kHurryFor = 400ms;
constexpr Duration kHurriedPausePerMember = 5ms;  // So the ledger's load does not grow with their number.

bool Continues(const wire::PoolMap& map, const wire::PoolMap& earlier) {
  if (map.generation().id() != earlier.generation().id()) return false;
  return map.version() > earlier.version() || map.SerializeAsString() == earlier.SerializeAsString();
}

bool LacksGroups(const ledger::Page& page, uint64_t member, uint64_t groups) {
  const auto count = std::ranges::find(page.cells, keys::WriteCount(member), &ledger::Cell::key);
  return count != page.cells.end() && keys::CountIsBelow(*count->value, groups);
}

}  // namespace

Membership::Membership(io::Loop& loop, ledger::Ledger& ledger, const Config& config, Roster& roster,
                       Hooks hooks)
    : loop_(loop),
      ledger_(ledger),
      pool_id_(config.pool_id),
      address_(config.advertise),
      domain_(config.domain.empty() ? std::string(HostOf(config.advertise)) : config.domain),
      process_(config.process),
      certificate_expired_(config.certificate_expired),
      wishes_(WishesOf(config)),
      roster_(roster),
      hooks_(std::move(hooks)),
      id_(loop.Random() | 1),
      listening_since_(loop.Now()),
      last_tick_(loop.Now()),
      timer_(loop.NewTimer()) {
  timer_->Set(loop_.Now(), [this] { Tick(); });
}

bool Membership::ledger_lost() const {
  if (halted()) return true;
  const Time last_renewal = confirmed_until_ - kConfirmedFor;
  return !confirmed() && failed_polls_ >= 2 &&
         loop_.Now() > std::max(watches_.last_poll(), last_renewal) + kLongestElection;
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

// It may have been expelled. But the ledger may also have been replaced, and under a new id it could not
// poll.
void Membership::Refused(uint64_t revision) {
  if (revision >= revision_) {
    AfterNextPoll([this, id = id_](bool read) {
      if (read && id == id_ && !halted()) StartOver();
    });
  }
  Lapse();
}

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

wire::MemberRenewal Membership::Describe(size_t nodes) {
  wire::MemberRenewal renewal;
  renewal.set_control_version(wire::kControlVersion);
  renewal.set_nodes(static_cast<uint32_t>(nodes));
  renewal.set_unsteady(!Steady());
  const Watch* keeper = watches_.keeper() != id_ ? watches_.Find(watches_.keeper()) : nullptr;
  DescribeHearing(roster_, views_.latest().get(), keeper != nullptr ? &keeper->renewal : nullptr, renewal);
  hooks_.describe(renewal);
  // So that it is not the keeper. Its ledger may be an old one, or it may only be able to write.
  if (unproven() || loop_.Now() > views_.current_at() + kTakeoverWait) renewal.clear_acts();
  return renewal;
}

ledger::Cell Membership::NextRenewal(size_t nodes) {
  wire::MemberRenewal renewal = Describe(nodes);
  renewal.set_count(++renewals_);
  return CheckedCell(keys::Renewal(id_), renewal);
}

void Membership::RenewSoon() {
  renewal_due_ = true;
  hurried_until_ = loop_.Now() + kHurryFor;
  Hurry();
}

void Membership::Hurry() {
  const Time next =
      std::max(loop_.Now(), last_hurried_ + kHurriedPausePerMember * std::max(map_.members_size(), 2));
  if (hurry_timer_->pending() || next > hurried_until_) return;
  hurry_timer_->Set(next, [this] {
    last_hurried_ = loop_.Now();
    if (!confirmed()) return;
    if (renewal_due_) Renewal();
    if (!polling_) PollNow();
  });
}

// Renewals don't wait for each other, so one that is stuck at a frozen ledger member delays no other.
void Membership::Renewal() {
  renewal_due_ = false;
  ledger::Transaction renewal{.guards = {{keys::Membership(id_), keys::kPresent}},
                              .writes = {NextRenewal(UsableNodes())},
                              .urgent = true};
  auto landed = [this, id = id_, sent = loop_.Now(), expected = revision_](ledger::Commit commit) {
    renewal_waits_.Add(loop_.Now() - sent);
    if (id != id_ || halted() || commit.outcome == ledger::Outcome::kUnknown) return;
    if (commit.revision < expected) return Lapse();
    if (commit.outcome == ledger::Outcome::kRefused) return Refused(std::max(commit.revision, revision_));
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
    hooks_.on_change();
  };
  ledger_.Apply(std::move(renewal), kCallTimeout, lifetime_.Guard(landed));
}

void Membership::PollNow() {
  poll_again_ = std::exchange(polling_, true);
  if (poll_again_) return;
  Poll poll{loop_.Now(), id_, groups_landed_, revision_, std::exchange(awaiting_poll_, {})};
  ledger_.Read(StoredMap::Scan(), kCallTimeout,
               lifetime_.Guard([this, poll = std::move(poll)](std::optional<ledger::Page> page) mutable {
                 page ? ReadViews(std::move(poll), std::move(*page)) : EndPoll(poll, false);
               }));
}

void Membership::NoteRelease(const wire::NodeHeartbeat& heartbeat) {
  if (map_.shards().empty() && heartbeat.pool_id() == pool_id_)
    earlier_servers_.NoteNode(heartbeat.address(), heartbeat.control_version() == wire::kControlVersion,
                              loop_.Now());
}

// Once a server has gone by the ledger, it makes way for no earlier release.
bool Membership::AwaitsEarlierServers(const StoredMap& stored, const ledger::Page& page) {
  if (!map_.shards().empty() || !stored.map || !stored.OfEarlierRelease() ||
      stored.map->pool_id() != pool_id_ || earlier_servers_.HaveStopped(*stored.map, page, loop_.Now())) {
    awaited_release_.clear();
    return false;
  }
  std::vector<std::string_view> addresses;
  for (const wire::Member& member : stored.map->members()) addresses.push_back(member.address());
  const std::string why = fmt::format(
      "it waits until most nodes are of this release, and the meta servers of an earlier one have all "
      "stopped: [{}]",
      fmt::join(addresses, ", "));
  if (std::exchange(awaited_release_, why) != why) spdlog::warn("this server stays out of the pool: {}", why);
  if (on_left_) std::exchange(on_left_, nullptr)();
  return true;
}

// A poll has the view log to its end, or else it has failed. So a server that joins has read every entry that
// is settled.
void Membership::ReadViews(Poll poll, ledger::Page page) {
  Answered();
  StoredMap stored = StoredMap::In(page);
  if (AwaitsEarlierServers(stored, page)) return EndPoll(poll, true);
  if (!stored.FaultFor(pool_id_).empty()) {
    Polled(poll, page, stored, {});
    return EndPoll(poll, true);
  }
  views_.Read(stored, [this, poll = std::move(poll), page = std::move(page),
                       stored](std::optional<ViewReader::Found> views) {
    if (views) Polled(poll, page, stored, std::move(*views));
    EndPoll(poll, views.has_value());
  });
}

void Membership::EndPoll(const Poll& poll, bool answered) {
  failed_polls_ = answered ? 0 : failed_polls_ + 1;
  if (failed_polls_ == 4) spdlog::warn("the ledger does not answer: puts and removes fail until it does");
  last_poll_began_ = poll.began;
  polling_ = false;
  if (answered) {
    hooks_.on_read();
    poll_again_ && !polling_ ? PollNow() : Hurry();
  }
  for (const auto& done : poll.waiting) done(answered);
}

void Membership::AfterNextPoll(std::function<void(bool)> done) {
  constexpr size_t kMaxWaiting = 4096;
  awaiting_poll_.size() < kMaxWaiting ? awaiting_poll_.push_back(std::move(done)) : done(false);
}

void Membership::Polled(const Poll& poll, const ledger::Page& page, const StoredMap& stored,
                        ViewReader::Found views) {
  knock_ = stored.knock;
  // `recover` has fenced it, and the last leases by poll are running out. Its nodes have been telling it
  // their generations all along, so it needs only a heartbeat of each in the new one.
  const bool recovered = !halt_.finding().empty() && !map_.shards().empty() && stored.map &&
                         stored.map->generation().number() == halt_.until();
  const Time listening_since =
      recovered ? std::max(listening_since_, loop_.Now() - kGatherNodesFor / 2) : loop_.Now();
  std::string fault = stored.FaultFor(pool_id_);
  const bool is_own = stored.map && stored.map->pool_id() == pool_id_;
  // A restored etcd may in time look like the original again.
  if (is_own && !fault.empty()) WriteHalt(stored, fault);
  fault.empty() ? Follow(poll, page, stored, std::move(views)) : halt_.SeeFault(std::move(fault));
  if (std::exchange(halt_told_, halt_.why()) != halt_.why()) {
    halted() ? spdlog::error(WhyHalted()) : spdlog::info("the pool is no longer halted");
    if (halted()) confirmed_until_ = std::min(confirmed_until_, loop_.Now());
    listening_since_ = listening_since;
    only_dozed_ = false;
    hooks_.on_change();
  }
  if (halted() && on_left_) std::exchange(on_left_, nullptr)();
}

void Membership::Follow(const Poll& poll, const ledger::Page& page, const StoredMap& stored,
                        ViewReader::Found views) {
  const wire::PoolMap& map = *stored.map;
  const bool is_new = map_.shards().empty() || map.generation().number() > map_.generation().number();
  // Others' writes soon hide a short loss from the revision. But only a member moves its own count on.
  const bool lost_writes =
      poll.id == id_ && (page.revision < poll.revision || LacksGroups(page, poll.id, poll.groups));
  // Writes whose answers were lost can bring a restored ledger's revision up again, but not its map.
  const bool gone_back = !is_new && (lost_writes || !Continues(map, map_));
  if (gone_back) halt_.Find("the ledger has lost writes", map_.generation().number() + 1);
  if (!gone_back && !views.finding.empty()) halt_.Find(views.finding, map.generation().number() + 1);
  halt_.See(map);
  if (is_new) {
    revision_ = 0;
    watches_.Clear();
    logged_.clear();
    only_dozed_ = false;
    // No node can know more than a ledger that has only just been founded.
    const bool never_served = std::ranges::none_of(map.shards(), &wire::PoolMap::Shard::logged);
    listening_since_ = never_served && !map.generation().waits() ? kLongAgo : loop_.Now();
  }
  const bool has_news = views.log != views_.latest();
  if (!gone_back && (is_new || !halted())) views_.Take(std::move(views), halted() ? kLongAgo : poll.began);
  if (!gone_back && (is_new || map.version() > map_.version())) Adopt(map);
  if (!halted()) {
    revision_ = std::max(revision_, page.revision);
    watches_.Take(page, poll.began, map_, views_.latest().get(), id_, Describe(UsableNodes()));
    if (views_.latest() && !unproven()) closings_.Follow(*views_.latest(), map_, watches_);
    if (has_news) RenewSoon();
    FenceLaggards();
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
  hooks_.on_change();
}

bool Membership::cut_off() const {
  const wire::Member* self = wire::FindMember(map_, id_);
  return self != nullptr && self->cut_off();
}

void Membership::set_nodes_up(size_t count) {
  nodes_up_ = count;
  if (cut_off() && !Outdone(map_)) PollNow();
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
  hooks_.on_change();
}

// A link that lets a renewal through now and then may be too brief for a handover. And a member that renews
// but reads no entry of the view log holds up every join and every retirement. With no more renewals, each is
// expelled as soon as that is safe.
void Membership::FenceLaggards() {
  if (!confirmed() || leaving_ || cut_off() || !steadiness_.Calm(loop_.Now())) return;
  for (const auto& [member, watch] : watches_.all()) {
    const bool behind = watch.behind_for >= kLongestElection;
    if (!watch.flaps && !behind) continue;
    ledger::Transaction fence{.writes = {{keys::Membership(member)}}, .urgent = true};
    if (!behind) fence.guards.push_back({keys::Renewal(member), watch.cell});
    ledger_.Apply(std::move(fence), kCallTimeout, [](ledger::Commit) {});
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
