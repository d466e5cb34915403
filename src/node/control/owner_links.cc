#include "node/control/owner_links.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/jitter.h"
#include "node/control/stocks.h"
#include "node/restart/earlier_formats.h"
#include "node/store/disk.h"
#include "node/store/expirer.h"
#include "node/store/resizer.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"
#include "wire/fields.h"
#include "wire/generation.h"

namespace rangewell::node {
namespace {

// Spares outlast their owner by a takeover, which would otherwise cost two orders for each object.
constexpr Duration kTakeoverSlack = 750ms;
constexpr Duration kAwaitPartingFor = 250ms;

void CountDrivesAway(Store& store, size_t missing, wire::NodeHeartbeat& heartbeat) {
  const auto logs = store.disk() != nullptr ? store.disk()->tier().logs() : std::vector<storage::DiskLog*>();
  const size_t unread = missing + std::ranges::count_if(logs, &storage::DiskLog::recovering);
  heartbeat.set_unread_drives(static_cast<uint32_t>(unread));
  const auto is_silent = [](const storage::DiskLog* log) { return log->stalled() || log->away(); };
  heartbeat.set_silent_drives(static_cast<uint32_t>(std::ranges::count_if(logs, is_silent)));
}

}  // namespace

OwnerLinks::OwnerLinks(io::Loop& loop, Config config, Store& store, Traffic& traffic)
    : loop_(loop),
      config_(std::move(config)),
      store_(store),
      traffic_(traffic),
      activity_(store, traffic, config_.disks.writes_per_day, loop.Now()),
      incarnation_(loop.Random()),
      started_(loop.Now()),
      links_(loop, config_,
             {.dialed = [this](Link& link) { SendHeartbeat(link); },
              .on_message = [this](Link& link, wire::Message& message) { Handle(link, message); },
              .closed = [this](Link& link) { Closed(link); }}),
      orders_(loop, config_, store, traffic, shards_,
              [this](const Link& owner, const std::string& key, const Version& version) {
                TellOtherServers(owner, key, version);
              }),
      shedder_(loop, config_.credentials, config_.max_connections, store,
               [this] { orders_.repairer().OffersEnded(); }),
      trimmer_(loop, store, [this](uint64_t server, const wire::Message& report) {
        if (const Link* link = links_.Find(server); link != nullptr && link->answered) link->Send(report);
      }) {
  store.SetIncarnation(incarnation_);
  pool_.set_id(config_.pool_id);
  if (store.disk() == nullptr) return;
  const auto labelled = [this](const kept::Control* oldest) {
    if (oldest == nullptr || node::IsIn(*oldest, pool_.generation())) shards_.NoteLabel(oldest);
  };
  const auto in_touch = [this] { return shards_.OldestSync() > loop_.Now() - kHeartbeatInterval; };
  const auto rejoin = [this](const kept::Control& joined) {
    links_.RedialAll("reconnecting, to have a drive that is back judged");
    shards_.Rejoin(joined);
    SetLeases();
  };
  disk_labels_.emplace(loop, *store.disk(), config_.pool_id,
                       DiskLabels::Hooks{[this] { return Save(); }, labelled, in_touch, rejoin});
}

void OwnerLinks::Resume(kept::Control saved, bool damaged) {
  RW_CHECK(saved.pool().id() == 0 || saved.pool().id() == pool_.id());
  ReadEarlierFormat(saved);
  // In another time namespace, a claim could seem to last for years.
  const int64_t latest_claim = (loop_.Now() + kConfirmedFor).time_since_epoch().count();
  for (kept::Shard& shard : *saved.mutable_shards())
    shard.set_claimed_until_ns(std::min(shard.claimed_until_ns(), latest_claim));
  incarnation_ = saved.incarnation();
  started_ = Time(Duration(saved.started_ns()));
  *pool_.mutable_generation() = saved.pool().generation();
  doubted_ = saved.doubted();
  quotas_ = saved.all_quotas();
  shards_ = ShardTable(saved, damaged);
  saved.clear_shards();
  kept_ = std::move(saved);
}

kept::Control OwnerLinks::Save() const {
  kept::Control saved;
  saved.set_incarnation(incarnation_);
  saved.set_started_ns(started_.time_since_epoch().count());
  *saved.mutable_pool() = pool_;
  saved.set_doubted(doubted_);
  shards_.Save(saved);
  if (disk_labels_) saved.set_last_label(std::max(kept_.last_label(), disk_labels_->last_number()));
  saved.set_disk_replicas(store_.stats().disk_replicas);
  return saved;
}

kept::Control OwnerLinks::SaveWithQuotas() const {
  kept::Control saved = Save();
  *saved.mutable_all_quotas() = quotas_;
  return saved;
}

void OwnerLinks::Start() {
  traffic_.incarnation = incarnation_;
  SetLeases();
  if (!disk_labels_) return BeginDialing();
  disk_labels_->WhenRecovered([this] {
    if (has_pool()) {
      if (const auto joined = disk_labels_->Resume(Save())) shards_ = ShardTable(*joined, /*damaged=*/true);
    }
    BeginDialing();
  });
}

void OwnerLinks::RecoverDisks() {
  if (disk_labels_) disk_labels_->Recover();
}

void OwnerLinks::CloseDisks(std::function<void(bool)> done) {
  auto closed = [this, done = std::move(done), until = loop_.Now() + kAwaitPartingFor](bool answered) {
    AwaitParting(until, [done, answered] { done(answered); });
  };
  disk_labels_ ? disk_labels_->Close(std::move(closed)) : closed(true);
}

void OwnerLinks::AwaitParting(Time until, const io::Callback& done) {
  if (loop_.Now() >= until || !links_.parting()) return done();
  parting_timer_->Set(loop_.Now() + 1ms, [this, until, done] { AwaitParting(until, done); });
}

void OwnerLinks::SetLeases() { store_.leases().Set(shards_.lease().ends(), shards_.Current()); }

void OwnerLinks::BeginDialing() {
  // What a drive has lost meanwhile was not evicted, so it should be made good.
  if (store_.stats().disk_replicas < kept_.disk_replicas()) shards_ = ShardTable(Save(), /*damaged=*/true);
  links_.Start();
  BeatIn(Between(kHeartbeatInterval / 2, kHeartbeatInterval, loop_.Random()));
}

void OwnerLinks::Stop(Farewell farewell) {
  shards_.NoteForgottenFailures(store_.EpochOfForgottenFailures());
  shards_.lease().GiveUp();
  SetLeases();
  heartbeat_timer_->Cancel();
  wire::Message goodbye;
  shards_.lease().AddTo(*goodbye.mutable_node_heartbeat());
  goodbye.mutable_node_heartbeat()->set_goodbye(farewell == Farewell::kForGood);
  goodbye.mutable_node_heartbeat()->set_restarting(farewell != Farewell::kForGood);
  goodbye.mutable_node_heartbeat()->set_only_disks(farewell == Farewell::kLeavingDisks);
  links_.Stop(goodbye);
}

void OwnerLinks::Closed(Link& link) {
  trimmer_.StreamClosed(link.number);
  NoteReach(link, /*unreachable=*/false);
  const std::set<uint32_t> orphans = shards_.StreamClosed(link.number);
  Detach(orphans);
  const Time silent_at = Time(Duration(link.heartbeat.node_clock_ns())) + link.silence_limit();
  if (loop_.Now() >= silent_at && !orphans.empty())
    spares_timer_->Set(silent_at + kTakeoverSlack, [this] { EndSparesWithoutOwners(); });
}

void OwnerLinks::BeatIn(Duration pause) {
  heartbeat_timer_->Set(loop_.Now() + pause, [this] {
    reports_.SendUses(ObjectReports::Uses::kAll);
    activity_.Tick(loop_.Now());
    wire::Message message = Heartbeat();
    for (Link* link : links_.Beat(message.node_heartbeat().may_rest())) SendHeartbeat(*link, message);
    links_.FollowSecret();
    BeatIn(Between(kHeartbeatInterval * 24 / 25, kHeartbeatInterval, loop_.Random()));
  });
}

// A drain's progress goes in the heartbeats, and a held drive is taken back only just after a round of them.
bool OwnerLinks::MayRest() const {
  const storage::DiskCounters* disks = store_.disk_counters();
  return shards_.lease().IsFresh(loop_.Now()) && !store_.draining() && !reports_.turns_over_quickly() &&
         (disks == nullptr || disks->held_drives == 0);
}

// What is the same for every server.
wire::Message OwnerLinks::Heartbeat() const {
  wire::Message message;
  wire::NodeHeartbeat& heartbeat = *message.mutable_node_heartbeat() = activity_.heartbeat();
  const StoreStats stats = store_.stats();
  heartbeat.set_address(config_.advertise);
  heartbeat.set_incarnation(incarnation_);
  heartbeat.set_uptime_us(wire::ToMicros(loop_.Now() - started_));
  heartbeat.set_domain(config_.domain);
  heartbeat.set_memory(store_.resizer().resized() ? store_.capacity() : config_.memory);
  heartbeat.set_largest_object(store_.capacity());
  heartbeat.set_used(stats.used);
  SetRoom(heartbeat.mutable_room(), store_.room_maker().room());
  heartbeat.set_object_bytes(stats.object_bytes);
  // A drain is not over while a drive is held, even if nobody knows what that has.
  const storage::DiskCounters* disks = stats.draining ? store_.disk_counters() : nullptr;
  heartbeat.set_replicas(
      stats.replicas + (disks != nullptr ? std::max<uint64_t>(disks->held_replicas, disks->held_drives) : 0));
  heartbeat.set_incoming(stats.unpublished);
  heartbeat.set_draining(stats.draining);
  heartbeat.set_drain_order(drain_order_);
  heartbeat.set_relay_bytes(stats.relay_bytes);
  heartbeat.set_evictions(stats.evictions);
  heartbeat.set_sheds(stats.sheds);
  heartbeat.set_has_disks(disk_labels_.has_value());
  heartbeat.set_kept_disks(kept_.last_label() != 0);
  heartbeat.set_kept_replicas(traffic_.kept_replicas);
  heartbeat.set_kept_bytes(traffic_.kept_bytes);
  heartbeat.set_abandoned_replicas(traffic_.abandoned_replicas);
  heartbeat.set_bytes_read(traffic_.bytes_read);
  heartbeat.set_bytes_written(traffic_.bytes_written);
  heartbeat.set_clock_ns(loop_.Now().time_since_epoch().count());
  heartbeat.set_pool_id(pool_.id());
  heartbeat.set_control_version(wire::kControlVersion);
  if (has_pool()) *heartbeat.mutable_generation() = pool_.generation();
  heartbeat.set_doubted(doubted_);
  heartbeat.set_blank_drive(false);
  if (disk_labels_) disk_labels_->Describe(heartbeat);
  CountDrivesAway(store_, config_.missing_drives, heartbeat);
  heartbeat.set_may_rest(MayRest() && !heartbeat.awaits_drive());
  shards_.lease().AddTo(heartbeat);
  heartbeat.set_quotas_revision(quotas_.quotas_revision());
  return message;
}

void OwnerLinks::RenewLease() {
  wire::Message message = Heartbeat();
  for (Link& link : links_.all()) {
    if (!link.rests()) SendHeartbeat(link, message);
  }
}

void OwnerLinks::SendHeartbeats() {
  wire::Message message = Heartbeat();
  for (Link& link : links_.all()) SendHeartbeat(link, message);
}

void OwnerLinks::SendHeartbeat(Link& link) {
  wire::Message message = Heartbeat();
  SendHeartbeat(link, message);
}

void OwnerLinks::SendHeartbeat(Link& link, wire::Message& message) {
  if (!link.channel) return;
  wire::NodeHeartbeat& heartbeat = *message.mutable_node_heartbeat();
  const bool apart = has_pool() && link.heartbeat.has_generation() && !IsInGenerationOf(link);
  if (apart) *heartbeat.add_apart() = MemoryStock(Save());
  heartbeat.set_asks_poll(AsksPollOf(link));
  heartbeat.set_dialed(link.address);
  ObjectReports::SendWaitingUses(link);
  link.channel->Send(message);
  if (apart) heartbeat.mutable_apart()->RemoveLast();
}

// Nodes all ask the first server that answers them, so that one poll serves them all.
bool OwnerLinks::AsksPollOf(const Link& link) {
  const Time now = loop_.Now();
  if (!shards_.lease().IsOverdue(now)) return false;
  if (shards_.lease().IsShort(now)) return true;
  auto links = links_.all();
  const auto first = std::ranges::find_if(links, [&](const Link& each) { return each.InTouch(now); });
  return first != links.end() && &*first == &link;
}

void OwnerLinks::Handle(Link& link, wire::Message& message) {
  // An owner must hear of a loss before it hears the outcome of any later order.
  ReportLosses();
  if (message.has_meta_heartbeat()) return HandleHeartbeat(link, *message.mutable_meta_heartbeat());
  if (link.foreign) return;
  if (message.has_roll_call()) {
    wire::Message roll = Roll();
    roll.set_id(message.id());
    link.Send(roll);
  }
  if (message.has_poll() && IsIn(message.poll().generation())) {
    wire::Message vote;
    vote.mutable_vote()->set_number(message.poll().number());
    *vote.mutable_vote()->mutable_mark() = shards_.lease().mark().position();
    link.Send(vote);
  }
  if (message.has_renewal() && IsIn(message.renewal().generation())) {
    shards_.lease().TakeRenewal(message.renewal());
    store_.leases().SetEnd(shards_.lease().ends());
  }
  if (message.has_response()) {
    link.inventory.Answered();
    SendInventory(link);
  }
  if (message.has_lookup()) {
    for (wire::Message& found : AnswerLookup(store_, message.lookup(), loop_.Now()))
      orders_.Respond(link, 0, std::move(found));
  }
  if (message.has_uses()) reports_.TakeUses(link, message.uses());
  if (message.has_trim()) trimmer_.TakeOrder(link.number, message.trim(), message.id());
  if (message.has_drain()) HandleDrain(message.drain());
  if (message.order().unproved() && shards_.HasLapsed(link.number, message.order().key()))
    StayOut(
        "the pool took this node for dead, as when another has had its address, and has no record of some of "
        "its replicas");
  if (message.has_order()) orders_.Handle(link, message.id(), message.order());
}

void OwnerLinks::HandleHeartbeat(Link& link, wire::MetaHeartbeat& heartbeat) {
  if (!IsOwn(link, heartbeat)) return;
  const bool is_news =
      !link.heartbeat.has_generation() || link.heartbeat.generation().id() != heartbeat.generation().id();
  link.heartbeat.Swap(&heartbeat);
  link.channel->LimitSilence(link.silence_limit());
  links_.TakeList(link, link.heartbeat.metas());
  NoteReach(link, link.heartbeat.unreachable());
  if (link.heartbeat.has_generation()) FollowGeneration(link);
  if (IsInGenerationOf(link) && shards_.lease().DropMarkIfForgottenBy(link.heartbeat.mark()) &&
      store_.stats().replicas > 0)
    StayOut("this node was away for so long that the pool cannot tell whether they share one history");
  if (IsInGenerationOf(link)) return HandleShards(link);
  Detach(shards_.StreamClosed(link.number));
  if (is_news && link.heartbeat.has_generation()) SendHeartbeat(link);  // With the name of its memory.
}

bool OwnerLinks::IsOwn(Link& link, const wire::MetaHeartbeat& heartbeat) const {
  const bool same_release = heartbeat.control_version() == wire::kControlVersion;
  const bool own = same_release && heartbeat.pool_id() == pool_.id();
  if (std::exchange(link.foreign, !own) || own) return own;
  link.heartbeat.Clear();
  if (same_release) {
    spdlog::error("the meta server {} is of the pool {:016x}, and not of {:016x}: check --pool and --pool-id",
                  link.address, heartbeat.pool_id(), pool_.id());
  } else {
    spdlog::error("the meta server {} is of another release, and is ignored", link.address);
  }
  return false;
}

bool OwnerLinks::IsIn(uint64_t generation) const {
  return has_pool() && !doubted_ && generation == pool_.generation().id();
}

bool OwnerLinks::IsInGenerationOf(const Link& link) const {
  return link.heartbeat.has_generation() && IsIn(link.heartbeat.generation().id());
}

void OwnerLinks::FollowGeneration(Link& link) {
  const wire::MetaHeartbeat& server = link.heartbeat;
  if (server.shard_count() == 0 || server.shard_count() > kMaxShards) return;
  if (disk_labels_) disk_labels_->TakeAdmissions(server);
  // A server says either only once it has seen the generations of this node's drives, and not halted.
  if (!has_pool() && (server.has_mark() || std::ranges::any_of(server.news(), &wire::ShardNews::term)))
    JoinPool(server);
  if (!has_pool() || IsInGenerationOf(link)) return;

  kept::Control saved = Save();
  const wire::Stock memory = MemoryStock(saved);
  const Entry entry = EntryOf(memory, saved, server);
  if (!wire::Contradicts(memory.generation(), server.generation())) traffic_.stays_out = true;
  if (entry == Entry::kNotYet) return;
  for (const Link& other : links_.all()) Detach(shards_.StreamClosed(other.number));
  if (entry == Entry::kEmpty) {
    if (memory.replicas() > 0) spdlog::warn("dropping every object, as an operator has ordered");
    orders_.DropEverything();
    // The owners must not take what it has dropped for evicted.
    uint64_t epoch = wire::StartOf(server.generation()).epoch;
    for (const kept::Shard& shard : saved.shards()) epoch = std::max(epoch, shard.epoch());
    shards_ = ShardTable(server.shard_count());
    shards_.NoteForgottenFailures(epoch);
    store_.SetShardCount(shards_.size());
  } else {
    Enter(saved, server.generation(), entry);
    shards_.Enter(saved, loop_.Now());
  }
  spdlog::info("entering the pool's generation {}", server.generation().number());
  // The operator has settled the new generation's quotas, whatever this node knew.
  if (pool_.generation().id() != server.generation().id()) quotas_.clear_quotas_revision();
  *pool_.mutable_generation() = server.generation();
  traffic_.stays_out = doubted_ = false;
  if (disk_labels_) disk_labels_->EnterWithMemory(pool_.generation(), entry);
  SetLeases();
  SendHeartbeats();
}

void OwnerLinks::JoinPool(const wire::MetaHeartbeat& heartbeat) {
  *pool_.mutable_generation() = heartbeat.generation();
  const auto inherited =
      disk_labels_ ? disk_labels_->Inherit(pool_, static_cast<int>(heartbeat.shard_count())) : std::nullopt;
  shards_ = inherited ? ShardTable(*inherited, /*damaged=*/false) : ShardTable(heartbeat.shard_count());
  store_.SetShardCount(shards_.size());
  SetLeases();
  SendHeartbeats();  // With its labels' mark, which no server has seen.
}

void OwnerLinks::StayOut(const char* why) {
  spdlog::error("{}. It stays out until `rangewell recover` is told to keep or drop its replicas", why);
  doubted_ = true;
  for (const Link& link : links_.all()) Detach(shards_.StreamClosed(link.number));
  SendHeartbeats();
}

wire::Stock OwnerLinks::MemoryStock(const kept::Control& saved) const {
  const StoreStats stats = store_.stats();
  return StockOf(saved, stats.replicas + stats.unpublished);
}

wire::Message OwnerLinks::Roll() const {
  wire::Message message;
  wire::NodeRoll& roll = *message.mutable_node_roll();
  if (has_pool()) *roll.mutable_memory() = MemoryStock(Save());
  shards_.AddTo(roll, loop_.Now());
  for (const std::string& server : roll.leased() ? links_.Named() : std::set<std::string>())
    roll.add_servers(server);
  if (disk_labels_) disk_labels_->ListApart(*roll.mutable_drives());
  *roll.mutable_quotas() = quotas_;
  return message;
}

void OwnerLinks::NoteReach(Link& link, bool unreachable) {
  if (std::exchange(link.unreachable, unreachable) == unreachable) return;
  traffic_.unreachable = std::ranges::any_of(links_.all(), &Link::unreachable);
  if (!unreachable) return;
  spdlog::error(
      "the meta server {} cannot reach this node at {}, and gives it nothing to store. Correct --listen or "
      "--advertise, or let the meta servers through to that port",
      link.address, config_.advertise);
}

// The owners see it in the heartbeat, and move the replicas. Relays are not worth moving.
void OwnerLinks::HandleDrain(const wire::Drain& drain) {
  if (drain.follows() != 0 && drain.follows() != drain_order_) return;
  if (drain.id() != 0) drain_order_ = drain.id();
  if (store_.draining() == drain.cancel()) {
    spdlog::info(drain.cancel() ? "the drain is cancelled"
                                : "draining: nothing new is taken until a restart");
    store_.SetDraining(!drain.cancel());
    if (drain.cancel()) trimmer_.DrainEnded();
    // They were for a node that stays, or for one that leaves.
    orders_.repairer().Cancel([](const Repairer::Job&) { return true; });
  }
  if (store_.draining()) {
    for (const auto& relay : store_.relays().List()) store_.relays().Lose(*relay);
  }
  SendHeartbeats();
}

void OwnerLinks::Detach(const std::set<uint32_t>& shards) {
  if (shards_.size() > 0) traffic_.unattached_shards = shards_.ShardsOf(0).size();
  trimmer_.NoteSync(shards_.OldestSync(), links_.rested_lately());
  if (shards.empty()) return;
  for (Link& link : links_.all()) link.inventory.Cancel(shards);
  orders_.CancelRepairs(shards);
  if (!spares_timer_->pending())
    spares_timer_->Set(loop_.Now() + kTakeoverWait + kTakeoverSlack, [this] { EndSparesWithoutOwners(); });
}

// Nobody would choose another keeper for them.
void OwnerLinks::EndSparesWithoutOwners() {
  const std::vector<uint32_t>& shards = shards_.ShardsOf(0);
  store_.spares().KeepSpares({shards.begin(), shards.end()});
}

// An owner whose stream rests does not renew its claims. So its peers do, against a server of another ledger.
void OwnerLinks::KeepRivalOut(const Link& link) {
  const Time until = links_.DisownedUntil(link);
  if (until <= loop_.Now() || !links_.rested_lately()) return;
  for (const Link& owner : links_.all()) {
    if (&owner != &link) shards_.ExtendClaims(owner.number, until);
  }
}

void OwnerLinks::HandleShards(Link& link) {
  if (!link.heartbeat.news().empty()) KeepRivalOut(link);
  const wire::MetaHeartbeat& heartbeat = link.heartbeat;
  const Time now = loop_.Now();
  if (heartbeat.all_quotas().quotas_revision() > quotas_.quotas_revision()) quotas_ = heartbeat.all_quotas();
  trimmer_.TakeHeartbeat(link.number, heartbeat);
  ShardTable::Effects effects = shards_.TakeHeartbeat(link.number, heartbeat, now);
  Detach(effects.detached);
  DropWhatMayBeStale(effects);
  for (const auto& [shard, behind] : effects.behind)
    link.inventory.NoteBehind(shard, ListBehind(store_, disk_labels_, shard, behind));
  FollowClock(link);
  for (const uint32_t shard : effects.recovered) store_.ObserveRecovery(shard);
  effects.current_changed ? SetLeases() : store_.leases().SetEnd(shards_.lease().ends());
  reports_.TakeUses(link, {});
  if (heartbeat.wants_answer()) SendHeartbeat(link);
  SendReports(std::move(effects.reports));
  link.inventory.Add(effects.to_list);
  SendInventory(link);
}

void OwnerLinks::SendInventory(Link& link) {
  while (const wire::Message* next = link.inventory.Next(store_, loop_.Now())) link.Send(*next);
}

void OwnerLinks::DropWhatMayBeStale(const ShardTable::Effects& effects) {
  orders_.DropRelays(effects.without_relays);
  if (!effects.emptied.empty()) {
    spdlog::warn("dropping {} shards, since the pool no longer knows which changes this node has missed",
                 effects.emptied.size());
  }
  for (const uint32_t shard : effects.emptied) orders_.DropShard(shard, nullptr);
  for (const auto& [shard, oldest_label] : effects.oldest_labels) {
    if (disk_labels_) disk_labels_->Judge(shard, oldest_label);
  }
  for (const uint32_t shard : effects.emptied_but_for_disks) {
    orders_.DropShard(shard, [&](const Version& version) {
      return disk_labels_ && disk_labels_->Believes(shard, version);
    });
  }
}

// A shard that has no owner goes by any server's clock, since polls may renew the lease for hours.
void OwnerLinks::FollowClock(const Link& link) {
  const ClockReading reading{link.heartbeat.unix_ms(), Time(Duration(link.heartbeat.node_clock_ns())),
                             loop_.Now(), link.silence_limit()};
  for (const uint64_t server : {link.number, uint64_t{0}}) {
    if (!shards_.ShardsOf(server).empty()) store_.expirer().SetClocks(shards_.ShardsOf(server), reading);
  }
  SweepExpired();
}

void OwnerLinks::SweepExpired() {
  reports_.SweepExpired([this] {
    std::vector<Link*> told = SendLosses();
    for (Link* link : told) SendHeartbeat(*link);
    return told;
  });
}

std::vector<Link*> OwnerLinks::SendLosses() {
  SendReports(shards_.NoteForgottenFailures(store_.EpochOfForgottenFailures()));
  return reports_.SendLosses();
}

void OwnerLinks::SendReports(ShardTable::Reports reports) {
  for (auto& [server, of_server] : reports) {
    wire::Message message;
    for (wire::ShardReport& report : of_server) {
      report.set_has_prepared(orders_.HasPrepared(report.index()));
      *message.mutable_shard_reports()->add_reports() = std::move(report);
    }
    links_.Find(server)->Send(message);
  }
}

// Readers that cannot reach the owner ask its standby.
void OwnerLinks::TellOtherServers(const Link& owner, const std::string& key, const Version& version) {
  for (const Link& link : links_.all()) {
    if (&link != &owner && link.answered && link.heartbeat.clock_ns() != 0 && IsInGenerationOf(link))
      orders_.Respond(link, 0, AnswerSendItem(store_, key, version, loop_.Now()));
  }
}

}  // namespace rangewell::node
