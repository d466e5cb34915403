#include "meta/membership.h"

#include <spdlog/spdlog.h>

#include "base/limits.h"
#include "meta/founding.h"
#include "meta/ledger_keys.h"

namespace rangewell::meta {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kLongestElection = 4s;
constexpr Duration kComplainEvery = 1min;
constexpr int kMaxMembers = 100;  // Founding a new pool expels them all in one transaction.
constexpr size_t kMaxExpulsionsAtOnce = 32;
// Nodes that start, or that come back, reach all the servers within this time of each other.
constexpr Duration kCutOffAfter = kLongestRedialPause + kPulseInterval;

bool Continues(const wire::PoolMap& map, const wire::PoolMap& earlier) {
  if (map.pool_id() != earlier.pool_id()) return false;
  return map.version() > earlier.version() || map.SerializeAsString() == earlier.SerializeAsString();
}

bool LacksGroups(const ledger::Page& page, const wire::PoolMap& map,
                 const std::map<uint64_t, uint64_t>& groups) {
  return std::ranges::any_of(map.members(), [&](const wire::Member& member) {
    const auto count = std::ranges::find(page.cells, keys::WriteCount(member.id()), &ledger::Cell::key);
    return count != page.cells.end() && groups.contains(member.id()) &&
           keys::CountIsBelow(*count->value, groups.at(member.id()));
  });
}

}  // namespace

Membership::Membership(io::Loop& loop, ledger::Ledger& ledger, const Config& config, Roster& roster,
                       io::Callback on_change)
    : loop_(loop),
      ledger_(ledger),
      address_(config.advertise),
      whereabouts_(ledger.addresses()),
      shards_if_founding_(config.shards),
      wishes_(WishesOf(config)),
      hearsay_(roster),
      on_change_(std::move(on_change)),
      id_(loop.Random() | 1),
      proof_(roster),
      last_poll_(loop.Now()),
      last_tick_(loop.Now()),
      timer_(loop.NewTimer()) {
  timer_->Set(loop_.Now(), [this] { Tick(); });
}

bool Membership::ledger_lost() const {
  const Time last_beat = confirmed_until_ - kConfirmedFor;
  return !confirmed() && failed_polls_ >= 2 &&
         loop_.Now() > std::max(last_poll_, last_beat) + kLongestElection;
}

Time Membership::in_touch_since() const {
  return loop_.Now() < confirmed_until_ - kConfirmedFor + kSilenceLimit ? in_touch_since_ : kNever;
}

bool Membership::waking() const {
  return loop_.Now() > last_tick_ + kConfirmedFor || last_poll_began_ < woke_at_;
}

void Membership::Tick() {
  if (loop_.Now() > std::exchange(last_tick_, loop_.Now()) + kConfirmedFor) woke_at_ = loop_.Now();
  timer_->Set(loop_.Now() + kBeatInterval, [this] { Tick(); });
  if (joined_) MayBeat() ? Beat() : Probe();
  if (!polling_) PollNow();
  Prove();
  if (confirmed() && proof_.Refuted(reception_, loop_.Now())) Condemn(map_.pool_id());
}

// A beat whose answer does not come in time confirms nothing, and yet it keeps the others from taking over.
bool Membership::MayBeat() const {
  if (confirmed()) return true;
  return loop_.Now() < last_answer_ + kConfirmedFor && !(cut_off() && OwnsShards(map_));
}

// In place of a beat, so that beats begin again as soon as the ledger is back, and not when a poll times out.
void Membership::Probe() {
  ledger::Scan scan = keys::Only(keys::Membership(id_));
  scan.urgent = true;
  ledger_.Read(std::move(scan), kCallTimeout, lifetime_.Guard([this](std::optional<ledger::Page> page) {
    if (page) Answered();
  }));
}

void Membership::Answered() {
  const bool was_beating = MayBeat();
  last_answer_ = loop_.Now();
  if (joined_ && !was_beating && MayBeat()) Beat();
}

std::string Membership::NextBeat(size_t nodes) {
  wire::Beat beat;
  beat.set_count(++beats_);
  beat.set_nodes(static_cast<uint32_t>(nodes));
  beat.set_unsteady(!steadiness_.Steady(loop_.Now()));
  hearsay_.AddTo(beat);
  return beat.SerializeAsString();
}

// Beats don't wait for each other, so one that is stuck at a frozen ledger member delays no other.
void Membership::Beat() {
  ledger::Transaction beat{.guards = {{keys::Membership(id_), keys::kPresent}},
                           .writes = {{keys::Beat(id_), NextBeat(UsableNodes())}},
                           .urgent = true};
  auto landed = [this, id = id_, sent = loop_.Now(), expected = revision_](ledger::Commit commit) {
    beat_waits_.Add(loop_.Now() - sent);
    if (id != id_ || commit.outcome == ledger::Outcome::kUnknown) return;
    const bool refused = commit.outcome == ledger::Outcome::kRefused;
    if (commit.revision < expected) return Condemn(map_.pool_id(), refused ? id : 0);
    if (refused) return StartOver();
    revision_ = std::max(revision_, commit.revision);
    steadiness_.BeatLanded(loop_.Now());
    in_touch_since_ = std::min(in_touch_since(), loop_.Now());
    bool was_confirmed = confirmed();
    confirmed_until_ = std::max(confirmed_until_, sent + kConfirmedFor);
    if (was_confirmed) return;
    confirmed_since_ = loop_.Now();
    if (cut_off()) PollNow();
    on_change_();
  };
  ledger_.Apply(std::move(beat), kCallTimeout, lifetime_.Guard(landed));
}

void Membership::PollNow() {
  poll_again_ = std::exchange(polling_, true);
  if (poll_again_) return;
  ledger::Scan scan = keys::Under(keys::kWatched);
  scan.urgent = true;
  scan.with_age = map_.pool_id() == 0 && !past_pools_.empty();
  std::map<uint64_t, uint64_t> groups = std::exchange(witnessed_groups_, {});
  groups[id_] = groups_landed_;
  auto polled = [this, with_age = scan.with_age, began = loop_.Now(), groups = std::move(groups),
                 expected = std::max(revision_, witnessed_)](std::optional<ledger::Page> page) {
    failed_polls_ = page ? 0 : failed_polls_ + 1;
    if (failed_polls_ == 4) spdlog::warn("the ledger does not answer: puts and removes fail until it does");
    if (page) Answered();
    // Others' writes soon hide a short loss from the revision. But only a member moves its own count on.
    if (page && LacksGroups(*page, map_, groups)) Condemn(map_.pool_id());
    if (page) Polled(*page, began, expected, with_age);
    last_poll_began_ = began;
    polling_ = false;
    if (poll_again_ && page) PollNow();
  };
  ledger_.Read(std::move(scan), kCallTimeout, lifetime_.Guard(polled));
}

void Membership::Polled(const ledger::Page& page, Time began, uint64_t expected_revision, bool with_age) {
  StoredMap stored = StoredMap::In(page);
  if (!stored.map && map_.pool_id() != 0 && stored.stamp == StoredMap::Of(map_).stamp) stored.map = map_;
  if (!stored.map && !stored.absent()) {
    if (loop_.Now() < next_complaint_) return;
    next_complaint_ = loop_.Now() + kComplainEvery;
    return spdlog::error(
        "the pool's map in the ledger is damaged, or of another release. Unless another meta server mends "
        "it, "
        "`rangewell init --replace` begins a new, empty pool");
  }
  // Writes whose answers were lost can bring a restored ledger's revision up again, but not its map.
  if (map_.pool_id() != 0 &&
      (!stored.map || !Continues(*stored.map, map_) || page.revision < expected_revision)) {
    Condemn(map_.pool_id());
  }
  if (past_pools_.Saw(stored.map ? *stored.map : wire::PoolMap::default_instance(), page.revision)) {
    spdlog::warn("pool {:016x} is not over after all: another ledger had answered in its ledger's place",
                 stored.map->pool_id());
  }
  if (!stored.map || past_pools_.Contains(stored.map->pool_id())) {
    last_poll_ = loop_.Now();
    uint32_t shards = stored.map ? stored.map->shards_size() : shards_if_founding_;
    if (stored.map && !with_age) return PollNow();
    const bool replaces = stored.map && (stored.map->settled() || stored.map->replaces());
    return Swap(Founding(loop_, stored, shards, replaces ? Ground::kReplace : Ground::kEmpty,
                         /*inherits=*/stored.map && !page.new_log));
  }
  Adopt(*stored.map);
  map_read_at_ = began;
  revision_ = std::max(revision_, page.revision);
  WatchBeats(page);
  whereabouts_.ledger_id = page.ledger_id;
  Amend(stored, page.revision);
}

void Membership::Condemn(uint64_t pool_id, uint64_t missing_member) {
  spdlog::error(
      "the ledger was wiped or restored, or has lost writes: pool {:016x} is over, and a new one begins",
      pool_id);
  past_pools_.Add(pool_id, std::max(revision_, witnessed_), missing_member);
  map_.Clear();
  proof_.Begin(map_, loop_.Now());
  revision_ = witnessed_ = 0;
  watches_.clear();
  StartOver();
}

void Membership::StartOver() {
  if (joined_ && !leaving_)
    spdlog::warn("no longer a member, so this server gives up its shards and joins again");
  id_ = loop_.Random() | 1;
  joined_ = false;
  confirmed_until_ = kLongAgo;
  groups_landed_ = 0;
  released_.clear();
  on_change_();
}

void Membership::Witness(const wire::NodePulse& pulse) {
  if (wire::PoolAndSite(pulse) != wire::PoolAndSite(map_)) return;
  witnessed_ = std::max(witnessed_, pulse.revision());
  proof_.Served(ServedAt(pulse, loop_.Now()));
  for (const wire::LogPosition& heard : pulse.witnessed()) {
    if (wire::FindMember(map_, heard.member()) == nullptr) continue;
    uint64_t& groups = witnessed_groups_[heard.member()];
    groups = std::max(groups, heard.groups());
  }
}

wire::LogPosition Membership::progress() const {
  wire::LogPosition progress;
  progress.set_member(id_);
  progress.set_groups(groups_landed_);
  return progress;
}

bool Membership::cut_off() const {
  const wire::Member* self = wire::FindMember(map_, id_);
  return self != nullptr && self->cut_off();
}

void Membership::set_nodes_up(size_t count) {
  nodes_up_ = count;
  if (cut_off() && !Outdone(map_)) PollNow();
}

void Membership::Prove() {
  const bool was_overtaken = proof_.overtaken();
  if (map_.pool_id() != 0 && proof_.Weigh(map_, reception_, loop_.Now()) && unproven()) PollNow();
  if (was_overtaken || !proof_.overtaken()) return;
  spdlog::error(
      "a node has served another pool from this ledger's address since this one last served, so this one "
      "waits. "
      "If the ledger is an old backup, run `rangewell init --replace`. If the node belongs elsewhere, mend "
      "its --pool");
}

void Membership::set_reception(Reception::Count count) {
  if (count.joined > count.refusing) past_pools_.NodesJoinedALaterPool();
  const bool was_disowned = std::exchange(reception_, std::move(count)).disowned();
  Prove();
  if (!was_disowned && disowned()) {
    spdlog::error(
        "the nodes belong to another pool than the one in this server's ledger, or follow another copy of "
        "that "
        "ledger, so it serves nothing: mend its --ledger, or mount its volume, and restart it. "
        "If the pool is meant to begin again in this ledger, without its objects, run `rangewell init "
        "--replace`, "
        "and restart any node that does not then join");
  }
}

// Only by a member that may own shards, so there is always one left that does.
bool Membership::Outdone(const wire::PoolMap& map) const {
  return std::ranges::any_of(map.members(), [&](const wire::Member& other) {
    const auto watch = watches_.find(other.id());
    if (other.id() == id_ || other.leaving() || other.cut_off() || watch == watches_.end()) return false;
    const size_t theirs = watch->second.nodes;
    const bool steadier = !watch->second.unsteady && !steadiness_.Steady(loop_.Now());
    // An owner never learns what a node that it does not hear holds or evicts, nor may it give that node up.
    const bool better_informed =
        watch->second.hearing_more_for >= kLease && !watch->second.unsteady && theirs >= nodes_up_;
    return better_informed || theirs > 2 * UsableNodes() || (steadier && 2 * theirs > nodes_up_);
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

void Membership::NoteDomain(const std::string& domain) {
  if (domains_.size() < kMaxReplicas) domains_.insert(domain);
}

void Membership::Adopt(wire::PoolMap map) {
  if (map_.pool_id() == 0) {
    pool_first_seen_ = loop_.Now();
    if (!map.settled())
      spdlog::info(
          "this is a new pool: it serves once it has a node, and any earlier pool's leases have run out");
  } else if (map.version() <= map_.version()) {
    return;
  }
  if (wire::PoolAndSite(map) != wire::PoolAndSite(map_)) proof_.Begin(map, loop_.Now());
  WarnOfChanges(map_, map);
  map_ = std::move(map);
  if (map_.has_settings()) last_with_settings_ = map_;
  bool member = wire::FindMember(map_, id_) != nullptr;
  if (joined_ && !member) return StartOver();
  if (!joined_ && member) {
    joined_ = ever_joined_ = true;
    WarnOfUngrantedWishes(map_, wishes_);
    Beat();
  }
  on_change_();
}

// Only time in which this server could itself reach the ledger counts against a member. Otherwise every
// election in the ledger would end with the servers expelling each other.
void Membership::WatchBeats(const ledger::Page& page) {
  Time now = loop_.Now();
  Duration watched = std::min(now - std::exchange(last_poll_, now), 2 * kBeatInterval);
  std::map<uint64_t, Watch> watches;
  std::vector<wire::Beat> others;
  for (const wire::Member& member : map_.members()) {
    auto cell = std::ranges::find_if(
        page.cells, [key = keys::Beat(member.id())](const ledger::Cell& c) { return c.key == key; });
    if (cell == page.cells.end()) continue;  // It joined after this page was read.
    Watch& watch = watches[member.id()] = {*cell->value};
    bool hears_more = false;
    if (wire::Beat beat; beat.ParseFromString(watch.beat)) {
      hears_more = member.id() != id_ && hearsay_.HearsMore(beat);
      watch.nodes = beat.nodes();
      watch.unsteady = beat.unsteady();
      if (member.id() != id_) others.push_back(std::move(beat));
    }
    const auto found = watches_.find(member.id());
    if (found == watches_.end()) continue;
    const Watch& before = found->second;
    watch.watched_for = before.watched_for + watched;
    if (before.beat == watch.beat) watch.unchanged_for = before.unchanged_for + watched;
    if (hears_more) watch.hearing_more_for = before.hearing_more_for + watched;
    if (watch.nodes > 0) continue;
    watch.without_nodes_for = before.without_nodes_for + watched;
    if (watch.without_nodes_for < kTakeoverWait) watch.nodes = before.nodes;
  }
  watches_ = std::move(watches);
  hearsay_.Take(others);
}

void Membership::Amend(const StoredMap& stored, uint64_t revision) {
  if (wire::Fingerprint(*stored.map) != wire::Fingerprint(map_)) return;
  wire::PoolMap next = map_;
  // A member that beats here shows that this is only another name for the same ledger.
  const auto lives = [&](const wire::Member& member) { return LiveWatchOf(&member) != nullptr; };
  const auto gone = [&](const wire::Member& member) { return SilentWatchOf(member) != nullptr; };
  if (!joined_ && !IsAtHome(map_, whereabouts_)) {
    if (std::ranges::all_of(map_.members(), gone)) {
      NoteMove(next, whereabouts_, revision, loop_.Random());
    } else if (std::ranges::none_of(map_.members(), lives)) {
      return;
    }
  }
  ledger::Transaction transaction{.urgent = true};
  if (!next.settled()) {
    for (uint64_t pool_id : reception_.other_pools) AddEarlierPool(next, pool_id);
  }
  if (loop_.Now() - pool_first_seen_ >= kTakeoverWait + kLeaseWait && reception_.welcome())
    next.set_settled(true);
  next.set_most_domains(std::max<uint32_t>(next.most_domains(), domains_.size()));
  departures_.ForgetOld(next, loop_.Now());
  ExpelSilent(next, transaction);
  UpdateSelf(next, transaction);
  if (next.members_size() > 0) GrantSaferWishes(next);
  AssignShards(next);
  // It also differs if it was damaged, and is then written again.
  if (const StoredMap wanted = StoredMap::Of(next);
      wanted.cell == stored.cell && wanted.stamp == stored.stamp) {
    if (on_left_ && !joined_) std::exchange(on_left_, nullptr)();
    return;
  }
  next.set_version(map_.version() + 1);
  stored.Replace(next, transaction);
  Swap(std::move(transaction));
}

void Membership::ExpelSilent(wire::PoolMap& next, ledger::Transaction& transaction) const {
  for (auto member = next.mutable_members()->begin(); member != next.mutable_members()->end();) {
    const Watch* watch = SilentWatchOf(*member);
    if (member->id() == id_ || watch == nullptr || transaction.guards.size() > kMaxExpulsionsAtOnce) {
      ++member;
      continue;
    }
    transaction.guards.push_back({keys::Beat(member->id()), watch->beat});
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
  // An earlier run at this address has to be expelled like anyone else. A twin keeps beating, so there the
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
    member.set_cut_off(outdone);
    *member.mutable_wishes() = wishes_;
    if (!next.has_settings()) InheritSettings(next, last_with_settings_);
    if (IsAtHome(next, whereabouts_)) SetHome(next, whereabouts_);
    TakeDepartedPlace(next, member);
    if (!ever_joined_) GrantCommonWishes(next);
    transaction.writes.push_back({keys::Membership(id_), keys::kPresent});
    transaction.writes.push_back({keys::WriteCount(id_), keys::Count(0)});
    transaction.writes.push_back({keys::Beat(id_), NextBeat(0)});
    return;
  }
  if (self == members.end()) return;
  self->set_cut_off(outdone && (self->cut_off() || loop_.Now() >= outdone_since_ + kCutOffAfter));
  if (self->cut_off() && loop_.Now() >= outdone_since_ + kCutOffAfter && loop_.Now() >= next_complaint_) {
    next_complaint_ = loop_.Now() + kComplainEvery;
    spdlog::error("this server is given no shards, since {}",
                  confirmed() && steadiness_.Steady(loop_.Now())
                      ? fmt::format("only {} nodes reach it at {}: check its --advertise, its secret, its "
                                    "certificate and its network",
                                    nodes_up_, address_)
                      : "the ledger does not answer its beats in time");
  }
  self->set_leaving(leaving_);
  if ((leaving_ || make_way) && !OwnsShards(next)) {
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
    bool free = wire::FindMember(next, shard.owner()) == nullptr ||
                (shard.owner() == id_ && released != released_.end() && released->second == shard.epoch());
    if (!free) continue;
    const wire::Member* heir = wire::PreferredFor(next, index);
    if (heir == nullptr && shard.owner() == 0) continue;
    shard.set_owner(heir != nullptr ? heir->id() : 0);
    shard.set_epoch(shard.epoch() + 1);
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

void Membership::Release(uint32_t shard, uint64_t epoch) {
  released_[shard] = epoch;
  PollNow();
}

void Membership::Leave(io::Callback done) {
  leaving_ = true;
  on_left_ = std::move(done);
  PollNow();
}

}  // namespace rangewell::meta
