#include "node/control/owner_links.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/check.h"
#include "node/control/stocks.h"
#include "node/restart/earlier_formats.h"
#include "node/serve/short_requests.h"
#include "node/store_disk.h"
#include "wire/dial.h"
#include "wire/fields.h"
#include "wire/generation.h"

namespace rangewell::node {
namespace {

constexpr Duration kRedialAfter = 200ms;
// A server that the others no longer name is dialed more rarely. They say so at once if it joins again.
constexpr Duration kUnnamedAfter = 2 * kHeartbeatInterval;
// Nodes learn of a new secret together, and a put fails if it loses touch with all its holders at once.
constexpr Duration kScatterRenewalsOver = 500ms;
constexpr Duration kForgetMetaAfter = 60s;
constexpr Duration kAwaitPartingFor = 250ms;
constexpr size_t kMaxLinks = 1024;
constexpr size_t kMaxIdleConnections = 16;
constexpr size_t kReplicasPerSweep = 128;  // Readers wait meanwhile.
constexpr Duration kBetweenSweeps = 50ms;
constexpr int kRestPerRoundTrip = 3;
constexpr Duration kAnswerOverdueAfter = kHeartbeatInterval + 250ms;
// So an owner hears more than once a second of an object that is read twice a second, at whichever copies.
constexpr Duration kReportFrequentReadsIn = 250ms;

wire::Message Padding() {
  wire::Message padding = wire::ResponseMessage(wire::OK);
  padding.mutable_response()->mutable_manifest()->resize(16 * kKiB);  // More than a jumbo frame.
  return padding;
}

void CountUnreadDrives(Store& store, size_t missing, wire::NodeHeartbeat& heartbeat) {
  const auto logs = store.disk() != nullptr ? store.disk()->tier().logs() : std::vector<storage::DiskLog*>();
  const size_t unread = missing + std::ranges::count_if(logs, &storage::DiskLog::recovering);
  heartbeat.set_unread_drives(static_cast<uint32_t>(unread));
}

void SetRoom(wire::Room* message, const Room& room) {
  message->set_free(room.free);
  message->set_with_spares(room.with_spares);
}

}  // namespace

OwnerLinks::OwnerLinks(io::Loop& loop, Config config, Store& store, Traffic& traffic)
    : loop_(loop),
      config_(std::move(config)),
      store_(store),
      traffic_(traffic),
      activity_(store, traffic, config_.disks.writes_per_day, loop.Now()),
      heartbeat_timer_(loop.NewTimer()),
      incarnation_(loop.Random()),
      started_(loop.Now()),
      connections_(loop, config_.credentials, kMaxIdleConnections),
      dispatcher_(loop.Random()),
      repairer_(connections_, dispatcher_, store),
      relay_puller_(connections_, dispatcher_, store.relays()),
      shedder_(loop, config_.credentials, config_.max_connections, store,
               [this] { repairer_.OffersEnded(); }),
      trimmer_(loop, store, [this](uint64_t server, const wire::Message& report) {
        const auto link = by_number_.find(server);
        if (link != by_number_.end() && link->second->answered && link->second->channel)
          link->second->channel->Send(report);
      }) {
  store.SetIncarnation(incarnation_);
  pool_.set_id(config_.pool_id);
  if (store.disk() == nullptr) return;
  const auto labelled = [this](const kept::Control* oldest) {
    if (oldest == nullptr || IsIn(*oldest, pool_.generation())) shards_.NoteLabel(oldest);
  };
  const auto in_touch = [this] { return shards_.OldestSync() > loop_.Now() - kHeartbeatInterval; };
  const auto rejoin = [this](const kept::Control& joined) {
    for (auto& [address, link] : links_) {
      if (link.channel) Redial(link, "reconnecting, to have a drive that is back judged");
    }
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
  const auto is_parting = [](const Link& link) { return link.parting != nullptr; };
  if (loop_.Now() >= until || std::ranges::none_of(std::views::values(links_), is_parting)) return done();
  parting_timer_->Set(loop_.Now() + 1ms, [this, until, done] { AwaitParting(until, done); });
}

// A node that has no pool yet may have replicas from its drives.
void OwnerLinks::SetLeases() {
  store_.leases().Set(disk_labels_ && shards_.size() == 0 ? std::vector{kLongAgo} : shards_.LeaseEnds());
}

void OwnerLinks::BeginDialing() {
  // What a drive has lost meanwhile was not evicted, so it should be made good.
  if (store_.stats().disk_replicas < kept_.disk_replicas()) shards_ = ShardTable(Save(), /*damaged=*/true);
  for (const std::string& address : config_.metas) AddLink(address);
  heartbeat_timer_->Set(loop_.Now() + kHeartbeatInterval, [this] { Heartbeat(); });
}

void OwnerLinks::AddLink(const std::string& address) {
  if (links_.size() >= kMaxLinks) return;
  Link& link = links_[address];
  link.last_named = loop_.Now();
  if (std::exchange(link.resting, false)) link.redial->Set(loop_.Now(), [this, &link] { Dial(link); });
  if (link.redial) return;
  link.address = address;
  link.number = ++last_number_;
  by_number_[link.number] = &link;
  link.redial = loop_.NewTimer();
  Dial(link);
}

std::string OwnerLinks::Claims() const {
  const auto keys = access::KeysOf(config_.credentials);
  return keys->token ? keys->token->claims : "";
}

void OwnerLinks::Dial(Link& link) {
  link.resting = false;
  link.claims = Claims();
  link.channel = std::make_unique<wire::Channel>(
      loop_, wire::Dial(loop_, config_.credentials, link.address),
      [this, &link](wire::Message& message) { Handle(link, message); },
      [this, &link](const std::string& why) { Closed(link, why); });
  link.channel->LimitSilence(kSilenceLimit);
  SendHeartbeat(link);
}

void OwnerLinks::Closed(Link& link, const std::string& why) {
  if (link.parting) return link.parting.reset();
  bool news = std::exchange(link.last_fate, why) != why;
  if (std::exchange(link.answered, false)) {
    spdlog::warn("lost the meta server {}: {}", link.address, why);
  } else if (news) {
    spdlog::warn("cannot join the meta server {}, and will keep trying: {}", link.address, why);
  }
  link.channel.reset();
  link.inventory = {};
  trimmer_.StreamClosed(link.number);
  NoteReach(link, /*unreachable=*/false);
  Detach(shards_.StreamClosed(link.number));
  bool configured = std::ranges::count(config_.metas, link.address) > 0;
  bool others_answer = std::ranges::any_of(links_, [](auto& other) { return other.second.answered; });
  // By what servers have said, and not by the clock, which runs on while this node is paused.
  if (!configured && others_answer && metas_last_listed_ > link.last_named + kForgetMetaAfter) {
    by_number_.erase(link.number);
    links_.erase(links_.find(link.address));
    return;
  }
  link.resting = others_answer && loop_.Now() - link.last_named > kUnnamedAfter;
  link.redial->Set(loop_.Now() + (link.resting ? kLongestRedialPause : kRedialAfter),
                   [this, &link] { Dial(link); });
}

void OwnerLinks::Heartbeat() {
  ReportUses();
  activity_.Tick(loop_.Now());
  for (auto& [address, link] : links_) {
    if (!link.channel) continue;
    SendHeartbeat(link);
    if (link.claims == Claims()) continue;
    // Otherwise every node's stream would be closed under it when the old secret is withdrawn.
    link.redial->Set(loop_.Now() + Duration(loop_.Random() % kScatterRenewalsOver.count()),
                     [this, &link = link] { Redial(link, "reconnecting with the pool's new secret"); });
  }
  heartbeat_timer_->Set(loop_.Now() + kHeartbeatInterval, [this] { Heartbeat(); });
}

void OwnerLinks::RenewLeases() {
  for (auto& [address, link] : links_) {
    if (link.channel) SendHeartbeat(link);
  }
}

void OwnerLinks::Redial(Link& link, const std::string& why) {
  link.last_named = loop_.Now();  // So that Closed keeps the link.
  link.channel->FlushLast();      // An owner that missed a response could take a new object for lost.
  Closed(link, why);
  link.redial->Cancel();
  Dial(link);
}

void OwnerLinks::SendHeartbeat(Link& link) {
  wire::Message message;
  wire::NodeHeartbeat& heartbeat = *message.mutable_node_heartbeat() = activity_.heartbeat();
  StoreStats stats = store_.stats();
  heartbeat.set_address(config_.advertise);
  heartbeat.set_incarnation(incarnation_);
  heartbeat.set_uptime_us(wire::ToMicros(loop_.Now() - started_));
  heartbeat.set_domain(config_.domain);
  heartbeat.set_memory(config_.memory);
  heartbeat.set_largest_object(store_.capacity());
  heartbeat.set_used(stats.used);
  SetRoom(heartbeat.mutable_room(), store_.room());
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
  if (has_pool() && link.heartbeat.has_generation() && !IsInGenerationOf(link))
    *heartbeat.add_apart() = MemoryStock(Save());
  heartbeat.set_blank_drive(false);
  if (disk_labels_) disk_labels_->Describe(heartbeat);
  CountUnreadDrives(store_, config_.missing_drives, heartbeat);
  heartbeat.set_lease_overdue(shards_.AnyLeaseIsOverdue(loop_.Now()));
  heartbeat.set_quotas_revision(quotas_.quotas_revision());
  heartbeat.set_dialed(link.address);
  link.channel->Send(message);
}

void OwnerLinks::Handle(Link& link, wire::Message& message) {
  if (link.parting) return;
  link.answered = true;
  // An owner must hear of a loss before it hears the outcome of any later order.
  ReportLosses();
  if (message.has_meta_heartbeat()) return HandleHeartbeat(link, message.meta_heartbeat());
  if (link.foreign) return;
  if (message.has_roll_call()) {
    wire::Message roll = Roll();
    roll.set_id(message.id());
    link.channel->Send(roll);
  }
  if (message.has_poll()) {
    wire::Message vote;
    *vote.mutable_vote() = shards_.Vote(message.poll());
    link.channel->Send(vote);
  }
  if (message.has_renewal()) {
    shards_.TakeRenewal(message.renewal());
    SetLeases();
  }
  if (message.has_response()) {
    if (const auto* next = link.inventory.Answered(store_, shards_.size(), loop_.Now()))
      link.channel->Send(*next);
  }
  if (message.has_lookup()) {
    for (wire::Message& found : AnswerLookup(store_, message.lookup(), loop_.Now()))
      Respond(link, 0, std::move(found));
  }
  if (message.has_uses()) HandleUses(link, message.uses());
  if (message.has_trim()) trimmer_.TakeOrder(link.number, message.trim(), message.id());
  if (message.has_drain()) HandleDrain(message.drain());
  if (message.has_order()) HandleOrder(link, message.id(), message.order());
}

void OwnerLinks::HandleHeartbeat(Link& link, const wire::MetaHeartbeat& heartbeat) {
  if (!IsOwn(link, heartbeat)) return;
  const bool is_news =
      !link.heartbeat.has_generation() || link.heartbeat.generation().id() != heartbeat.generation().id();
  link.heartbeat = heartbeat;
  metas_last_listed_ = loop_.Now();
  for (const std::string& address : heartbeat.metas()) AddLink(address);
  NoteReach(link, heartbeat.unreachable());
  if (IsInGenerationOf(link) && std::ranges::any_of(heartbeat.news(), &wire::ShardNews::unordered) &&
      store_.stats().replicas > 0)
    StayOut();
  if (heartbeat.has_generation()) FollowGeneration(link);
  if (IsInGenerationOf(link)) return HandleShards(link);
  Detach(shards_.StreamClosed(link.number));
  if (is_news && heartbeat.has_generation()) SendHeartbeat(link);  // With the name of its memory.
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

bool OwnerLinks::IsInGenerationOf(const Link& link) const {
  return has_pool() && !doubted_ && link.heartbeat.has_generation() &&
         link.heartbeat.generation().id() == pool_.generation().id();
}

void OwnerLinks::FollowGeneration(Link& link) {
  const wire::MetaHeartbeat& server = link.heartbeat;
  if (server.shard_count() == 0 || server.shard_count() > kMaxShards) return;
  if (disk_labels_) disk_labels_->TakeAdmissions(server);
  // A server asks for a shard only once it has seen the generations of this node's drives, and not halted.
  if (!has_pool() && std::ranges::any_of(server.news(), &wire::ShardNews::term)) JoinPool(server);
  if (!has_pool() || IsInGenerationOf(link)) return;

  kept::Control saved = Save();
  const wire::Stock memory = MemoryStock(saved);
  const Entry entry = EntryOf(memory, saved, server);
  if (!wire::Contradicts(memory.generation(), server.generation())) traffic_.stays_out = true;
  if (entry == Entry::kNotYet) return;
  for (const auto& [number, other] : by_number_) Detach(shards_.StreamClosed(number));
  if (entry == Entry::kEmpty) {
    if (memory.replicas() > 0) spdlog::warn("dropping every object, as an operator has ordered");
    DropEverything();
    // The owners must not take what it has dropped for evicted.
    uint64_t epoch = wire::StartOf(server.generation()).epoch;
    for (const kept::Shard& shard : saved.shards()) epoch = std::max(epoch, shard.epoch());
    shards_ = ShardTable(server.shard_count());
    shards_.NoteForgottenFailures(epoch);
    store_.SetShardCount(shards_.size());
  } else {
    Enter(saved, server.generation(), entry);
    shards_.Enter(saved);
  }
  spdlog::info("entering the pool's generation {}", server.generation().number());
  *pool_.mutable_generation() = server.generation();
  traffic_.stays_out = doubted_ = false;
  if (disk_labels_) disk_labels_->EnterWithMemory(pool_.generation(), entry);
  SetLeases();
  RenewLeases();
}

void OwnerLinks::StayOut() {
  spdlog::error(
      "the pool took this node for dead, since another had its address, and no longer knows which changes it "
      "has missed. It stays out until `rangewell recover` is told to keep or drop its replicas");
  doubted_ = true;
  for (const auto& [number, link] : by_number_) Detach(shards_.StreamClosed(number));
  shards_.EndLeases();
  SetLeases();
  RenewLeases();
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
  if (disk_labels_) disk_labels_->ListApart(*roll.mutable_drives());
  *roll.mutable_quotas() = quotas_;
  return message;
}

void OwnerLinks::NoteReach(Link& link, bool unreachable) {
  if (std::exchange(link.unreachable, unreachable) == unreachable) return;
  traffic_.unreachable = std::ranges::any_of(links_, [](auto& other) { return other.second.unreachable; });
  if (!unreachable) return;
  spdlog::error(
      "the meta server {} cannot reach this node at {}, and gives it nothing to store. Correct --listen or "
      "--advertise, or let the meta servers through to that port",
      link.address, config_.advertise);
}

void OwnerLinks::HandleUses(Link& link, const wire::Uses& uses) {
  for (const wire::Uses::Use& use : uses.uses()) {
    store_.NoteUseElsewhere(wire::VersionOf(use.version()), use.reads(),
                            use.touched() ? std::optional(use.followers()) : std::nullopt);
  }
  Time heard_until = link.uses_heard_at = loop_.Now();
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const uint64_t owner = shards_.ServerOf(shard);
    heard_until = std::min(heard_until, owner != 0 ? by_number_.at(owner)->uses_heard_at : kLongAgo);
  }
  store_.NoteUsesHeardUntil(heard_until);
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
    repairer_.Cancel([](const Repairer::Job&) { return true; });
  }
  if (store_.draining()) {
    for (const auto& relay : store_.relays().List()) store_.relays().Lose(*relay);
  }
  for (auto& [address, link] : links_) {
    if (link.channel) SendHeartbeat(link);
  }
}

void OwnerLinks::Detach(const std::set<uint32_t>& shards) {
  if (shards_.size() > 0) traffic_.unattached_shards = shards_.CountUnattached();
  trimmer_.NoteSync(shards_.OldestSync());
  if (shards.empty()) return;
  // No owner would hear of these finishing, and a copy that no owner knows of must not exist.
  repairer_.Cancel([&](const Repairer::Job& job) { return shards.contains(ShardOfKey(job.key)); });
  store_.KeepSpares(shards);
}

void OwnerLinks::HandleShards(Link& link) {
  const wire::MetaHeartbeat& heartbeat = link.heartbeat;
  const Time now = loop_.Now();
  if (heartbeat.all_quotas().quotas_revision() > quotas_.quotas_revision()) quotas_ = heartbeat.all_quotas();
  trimmer_.TakeHeartbeat(link.number, heartbeat);
  ShardTable::Effects effects = shards_.TakeHeartbeat(link.number, heartbeat, now);
  Detach(effects.detached);
  if (!effects.without_relays.empty()) {
    for (const auto& relay : store_.relays().List()) {
      if (effects.without_relays.contains(ShardOfKey(relay->options().key)))
        relay_puller_.Drop(relay->options().version);
    }
  }
  if (!effects.emptied.empty()) {
    spdlog::warn("dropping {} shards, since the pool no longer knows which changes this node has missed",
                 effects.emptied.size());
    for (const uint32_t shard : effects.emptied) {
      for (const Holding& holding : store_.ListShard(shard)) Drop(holding.key, holding.version);
    }
  }
  JudgeDisks(effects);
  for (const auto& [shard, behind] : effects.behind)
    link.inventory.NoteBehind(shard, ListBehind(store_, disk_labels_, shard, behind));
  FollowClock(link);
  for (const uint32_t shard : effects.recovered) store_.ObserveRecovery(shard);
  SetLeases();
  SendReports(std::move(effects.reports));
  if (const auto* first = link.inventory.Add(effects.to_list, store_, shards_.size(), now))
    link.channel->Send(*first);
}

void OwnerLinks::JudgeDisks(const ShardTable::Effects& effects) {
  for (const auto& [shard, oldest_label] : effects.oldest_labels) {
    if (disk_labels_) disk_labels_->Judge(shard, oldest_label);
  }
  // A put may have come between an earlier inventory and a lease that never did.
  for (const uint32_t shard : effects.emptied_but_for_disks) {
    for (const Holding& holding : store_.ListShard(shard)) {
      if (!disk_labels_ || !disk_labels_->Believes(shard, holding.version))
        Drop(holding.key, holding.version);
    }
  }
}

// A shard that has no owner goes by any server's clock, since polls may renew its lease for hours.
void OwnerLinks::FollowClock(const Link& link) {
  std::vector<uint32_t> followers;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    if (shards_.ServerOf(shard) == link.number || shards_.ServerOf(shard) == 0) followers.push_back(shard);
  }
  store_.SetClocks(followers,
                   {link.heartbeat.unix_ms(), Time(Duration(link.heartbeat.node_clock_ns())), loop_.Now()});
  SweepExpired();
}

// All of a pool's objects may expire together, and its lookups and heartbeats must not queue behind the news.
// So after a full sweep the node waits until the owners have read its losses, and then rests for longer.
void OwnerLinks::SweepExpired() {
  const Time now = loop_.Now();
  const auto behind = [](const Link& link) {
    return link.channel && Time(Duration(link.heartbeat.node_clock_ns())) < link.swept_at;
  };
  if (swept_at_ != kNever && std::ranges::none_of(std::views::values(links_), behind))
    sweeps_rest_until_ =
        now + std::min(kRestPerRoundTrip * (now - std::exchange(swept_at_, kNever)), kHeartbeatInterval);
  const bool may_drop = swept_at_ == kNever && now >= sweeps_rest_until_;
  const Time next = store_.SweepExpired(may_drop ? kReplicasPerSweep : 0);
  if (next == kNever) return sweep_timer_->Cancel();
  if (may_drop && next <= now) {
    for (Link* link : SendLosses()) {
      swept_at_ = link->swept_at = now;
      SendHeartbeat(*link);
    }
  }
  const Time earliest = now < sweeps_rest_until_ ? sweeps_rest_until_ : now + kBetweenSweeps;
  sweep_timer_->Set(std::max(next, earliest), [this] { SweepExpired(); });
}

void OwnerLinks::SendReports(std::map<uint64_t, std::vector<wire::ShardReport>> reports) {
  for (auto& [server, of_server] : reports) {
    wire::Message message;
    for (wire::ShardReport& report : of_server) {
      const auto prepared = prepared_.lower_bound({report.index(), {}});
      report.set_has_prepared(prepared != prepared_.end() && prepared->first == report.index());
      *message.mutable_shard_reports()->add_reports() = std::move(report);
    }
    by_number_.at(server)->channel->Send(message);
  }
}

void OwnerLinks::JoinPool(const wire::MetaHeartbeat& heartbeat) {
  *pool_.mutable_generation() = heartbeat.generation();
  const auto inherited =
      disk_labels_ ? disk_labels_->Inherit(pool_, static_cast<int>(heartbeat.shard_count())) : std::nullopt;
  shards_ = inherited ? ShardTable(*inherited, /*damaged=*/false) : ShardTable(heartbeat.shard_count());
  store_.SetShardCount(shards_.size());
}

void OwnerLinks::DropEverything() {
  repairer_.Cancel([](const Repairer::Job&) { return true; });
  for (const auto& relay : store_.relays().List()) relay_puller_.Drop(relay->options().version);
  store_.Clear();
  prepared_.clear();
  traffic_.abandoned_replicas += traffic_.kept_replicas.exchange(0);
  traffic_.kept_bytes = 0;
}

void OwnerLinks::Stop(Farewell farewell) {
  shards_.NoteForgottenFailures(store_.EpochOfForgottenFailures());
  shards_.EndLeases();
  SetLeases();
  heartbeat_timer_->Cancel();
  wire::Message goodbye;
  goodbye.mutable_node_heartbeat()->set_goodbye(farewell == Farewell::kForGood);
  goodbye.mutable_node_heartbeat()->set_restarting(farewell != Farewell::kForGood);
  goodbye.mutable_node_heartbeat()->set_only_disks(farewell == Farewell::kLeavingDisks);
  for (auto& [address, link] : links_) {
    link.redial->Cancel();
    if (!link.channel) continue;
    link.channel->Send(goodbye);
    link.channel->FlushLast();
    if (link.answered) link.parting = std::move(link.channel);
    link.channel.reset();
    Detach(shards_.StreamClosed(link.number));
  }
}

void OwnerLinks::Drop(const std::string& key, const Version& version) {
  repairer_.Cancel([&](const Repairer::Job& job) { return job.version == version; });
  relay_puller_.Drop(version);
  prepared_.erase({ShardOfKey(key), version});
  store_.Drop(key, version);
}

void OwnerLinks::HandleOrder(Link& link, uint64_t id, const wire::Order& order) {
  auto answer = [this, &link, id](bool done) {
    Answer(link, id, wire::ResponseMessage(done ? wire::OK : wire::MISS));
  };
  if (order.kind() == wire::Order::SEND_PADDING) return Answer(link, id, Padding());
  if (LinkFor(order.key()) != &link) return Answer(link, id, wire::ResponseMessage(wire::RETRY));
  Version version = wire::VersionOf(order.version());
  const ReplicaSet replica_set(order.replica_set().begin(), order.replica_set().end());
  const Origin origin = wire::OriginOf(order.origin());
  switch (order.kind()) {
    case wire::Order::DROP:
      if (order.aborted()) store_.Unprepare(order.key(), version);
      Drop(order.key(), version);
      return answer(true);
    case wire::Order::PREPARE:
      if (!store_.Prepare(order.key(), version, order.digest(), replica_set, origin)) return answer(false);
      prepared_.emplace(ShardOfKey(order.key()), version);
      return answer(true);
    case wire::Order::COMMIT:
      prepared_.erase({ShardOfKey(order.key()), version});
      if (!store_.Publish(order.key(), version, order.digest(), replica_set, origin)) return answer(false);
      if (order.unmirrored()) TellOtherServers(link, order.key(), version);
      return answer(true);
    case wire::Order::CONFIRM:
      return answer(store_.Confirm(order.key(), version, order.digest(), replica_set));
    case wire::Order::SPARE:
      return answer(order.sources_size() == 1 && store_.MakeSpare(version, order.sources(0)));
    case wire::Order::KEEP:
      return answer(store_.Keep(version));
    case wire::Order::RELAY:
      store_.ExpectRelay(order.key(), origin.expires_ms);
      return answer(!store_.draining() && relay_puller_.Open(order));
    case wire::Order::REPAIR:
      // The owner now notes the repair instead, and a copy that no owner knows of must not exist.
      relay_puller_.Drop(version);
      if (store_.draining()) return answer(false);
      return repairer_.Add({.key = order.key(),
                            .version = version,
                            .digest = order.digest(),
                            .replica_set = replica_set,
                            .origin = origin,
                            .sources = {order.sources().begin(), order.sources().end()},
                            .done = [this, &link, id](wire::Answer outcome) {
                              traffic_.repairs += outcome == wire::OK ? 1 : 0;
                              Answer(link, id, wire::ResponseMessage(outcome));
                            }});
    case wire::Order::VACATE:
      if (!store_.draining()) return answer(false);
      return repairer_.Add({.key = order.key(),
                            .version = version,
                            .digest = order.digest(),
                            .replica_set = replica_set,
                            .sources = {order.sources().begin(), order.sources().end()},
                            .done = [answer](wire::Answer outcome) { answer(outcome == wire::OK); },
                            .vacate = true});
    case wire::Order::SEND_ITEM:
      return Answer(link, id, AnswerSendItem(store_, order.key(), version, loop_.Now()));
    case wire::Order::SEND_MANIFEST:
      return Answer(link, id, AnswerGetManifest(store_, traffic_, version, loop_.Now()));
    default:
      return answer(false);
  }
}

// Readers that cannot reach the owner ask its standby.
void OwnerLinks::TellOtherServers(const Link& owner, const std::string& key, const Version& version) {
  for (auto& [address, link] : links_) {
    if (&link != &owner && link.answered && link.heartbeat.clock_ns() != 0 && IsInGenerationOf(link))
      Respond(link, 0, AnswerSendItem(store_, key, version, loop_.Now()));
  }
}

void OwnerLinks::Answer(Link& link, uint64_t id, wire::Message response) {
  if (id != 0) Respond(link, id, std::move(response));
}

void OwnerLinks::Respond(Link& link, uint64_t id, wire::Message response) {
  response.set_id(id);
  const StoreStats stats = store_.stats();
  response.mutable_response()->set_node_used(stats.used);
  response.mutable_response()->set_node_spare(stats.spare_bytes);
  SetRoom(response.mutable_response()->mutable_node_room(), store_.room());
  if (link.channel) link.channel->Send(response);
}

// A loss that no stream is attached for needs no report: the next inventory will lack it.
std::vector<OwnerLinks::Link*> OwnerLinks::SendLosses() {
  SendReports(shards_.NoteForgottenFailures(store_.EpochOfForgottenFailures()));
  std::map<std::string, wire::Message> reports;
  for (Loss& loss : store_.TakeLosses()) {
    Link* link = LinkFor(loss.key);
    if (link == nullptr) continue;
    wire::Message& report = reports[link->address];
    wire::Losses::Loss& item = *report.mutable_losses()->add_losses();
    item.set_key(std::move(loss.key));
    wire::SetVersion(item.mutable_version(), loss.version);
    item.set_evicted(loss.evicted);
    item.set_relay(loss.relay);
    if (report.losses().losses_size() == kMaxItemsPerReport) link->channel->Send(std::exchange(report, {}));
  }
  std::vector<Link*> told;
  for (const auto& [address, report] : reports) told.emplace_back(&links_.at(address))->channel->Send(report);
  return told;
}

// If the key's owner is silent, any other server can pass a use on to the rest of the replica set.
void OwnerLinks::ReportUsesSoon() {
  if (!uses_timer_->pending())
    uses_timer_->Set(loop_.Now() + kReportFrequentReadsIn, [this] { ReportUses(/*all=*/false); });
}

// Every owner that is sent a report answers with the uses that this node has missed.
void OwnerLinks::ReportUses(bool all) {
  uses_timer_->Cancel();
  const auto answers = [&](const Link& link) {
    return link.channel->last_heard() > loop_.Now() - kAnswerOverdueAfter;
  };
  std::map<std::string, wire::Message> reports;
  const Link* detour = nullptr;
  for (const auto& [address, link] : links_) {
    if (!link.answered || !link.channel) continue;
    if (all && !link.heartbeat.shards().empty()) reports[address].mutable_uses();
    if (link.heartbeat.clock_ns() != 0 && answers(link)) detour = &link;
  }
  const auto add = [&](const Link& link, const Usage& usage, Incarnation holder) {
    wire::Message& report = reports[link.address];
    if (report.uses().uses_size() == kMaxItemsPerReport) link.channel->Send(std::exchange(report, {}));
    wire::Uses::Use& use = *report.mutable_uses()->add_uses();
    use.set_key(usage.key);
    wire::SetVersion(use.mutable_version(), usage.version);
    use.set_reads(usage.reads);
    use.set_for_holder(holder);
  };
  for (const Usage& usage : all ? store_.TakeUsage() : store_.TakeFrequentUsage()) {
    const Link* owner = LinkFor(usage.key);
    if (owner != nullptr) add(*owner, usage, 0);
    if (detour == nullptr || (owner != nullptr && answers(*owner))) continue;
    for (const Incarnation holder : usage.replica_set) {
      if (holder != incarnation_) add(*detour, usage, holder);
    }
  }
  for (const auto& [address, report] : reports) links_.at(address).channel->Send(report);
}

OwnerLinks::Link* OwnerLinks::LinkFor(const std::string& key) const {
  const uint64_t server = shards_.size() > 0 ? shards_.ServerOf(ShardOfKey(key)) : 0;
  return server != 0 ? by_number_.at(server) : nullptr;
}

}  // namespace rangewell::node
