#include "node/owner_links.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "node/inquiries.h"
#include "wire/dial.h"
#include "wire/fields.h"
#include "wire/pool_map.h"

namespace rangewell::node {
namespace {

constexpr Duration kRedialAfter = 200ms;
// A server that the others no longer name is dialed more rarely. They say so at once if it joins again.
constexpr Duration kUnnamedAfter = 2 * kPulseInterval;
// Nodes learn of a new secret together, and a put fails if it loses touch with all its holders at once.
constexpr Duration kScatterRenewalsOver = 500ms;
constexpr Duration kForgetMetaAfter = 60s;
constexpr size_t kMaxLinks = 1024;
constexpr size_t kMaxIdleConnections = 16;

// A new pool serves nothing until every server of the old one has been unconfirmed for longer than this.
// So an Attach that is known to be younger cannot be a leftover, and may make the node drop everything.
constexpr Duration kFreshAttach = 5s;
static_assert(kFreshAttach + kConfirmedFor < kLease);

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
      activity_(store, traffic, loop.Now()),
      pulse_timer_(loop.NewTimer()),
      incarnation_(loop.Random()),
      started_(loop.Now()),
      connections_(loop, config_.credentials, kMaxIdleConnections),
      dispatcher_(loop.Random()),
      repairer_(connections_, dispatcher_, store),
      relay_puller_(connections_, dispatcher_, store.relays()) {
  traffic_.incarnation = incarnation_;
  for (const std::string& address : config_.metas) AddLink(address);
  pulse_timer_->Set(loop_.Now() + kPulseInterval, [this] { Pulse(); });
}

void OwnerLinks::AddLink(const std::string& address) {
  if (links_.size() >= kMaxLinks) return;
  Link& link = links_[address];
  link.last_named = loop_.Now();
  if (std::exchange(link.resting, false)) link.redial->Set(loop_.Now(), [this, &link] { Dial(link); });
  if (link.redial) return;
  link.address = address;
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
  SendPulse(link);
}

void OwnerLinks::Closed(Link& link, const std::string& why) {
  bool news = std::exchange(link.last_fate, why) != why;
  if (std::exchange(link.answered, false)) {
    spdlog::warn("lost the meta server {}: {}", link.address, why);
  } else if (news) {
    spdlog::warn("cannot join the meta server {}, and will keep trying: {}", link.address, why);
  }
  link.channel.reset();
  link.inventory = {};
  if (choosing_ && ReadyToChoose()) Choose();
  NoteReach(link, /*unreachable=*/false);
  Detach([&](uint32_t shard) { return shards_[shard].link == &link; });
  bool configured = std::ranges::count(config_.metas, link.address) > 0;
  bool others_answer = std::ranges::any_of(links_, [](auto& other) { return other.second.answered; });
  // By what servers have said, and not by the clock, which runs on while this node is paused.
  if (!configured && others_answer && metas_last_listed_ > link.last_named + kForgetMetaAfter) {
    links_.erase(links_.find(link.address));
    return;
  }
  link.resting = others_answer && loop_.Now() - link.last_named > kUnnamedAfter;
  link.redial->Set(loop_.Now() + (link.resting ? kLongestRedialPause : kRedialAfter),
                   [this, &link] { Dial(link); });
}

void OwnerLinks::Pulse() {
  activity_.Tick(loop_.Now());
  if (choosing_) Choose();
  ReportUses();
  for (auto& [address, link] : links_) {
    if (!link.channel) continue;
    SendPulse(link);
    if (link.claims == Claims()) continue;
    link.redial->Set(loop_.Now() + Duration(loop_.Random() % kScatterRenewalsOver.count()),
                     [this, &link = link] { Renew(link); });
  }
  pulse_timer_->Set(loop_.Now() + kPulseInterval, [this] { Pulse(); });
}

// Otherwise every node's stream would be closed under it when the old secret is withdrawn.
void OwnerLinks::Renew(Link& link) {
  link.last_named = loop_.Now();  // So that Closed keeps the link.
  link.channel->FlushLast();      // An owner that missed a verdict could take a new object for lost.
  Closed(link, "reconnecting with the pool's new secret");
  link.redial->Cancel();
  Dial(link);
}

void OwnerLinks::SendPulse(Link& link) {
  wire::Message message;
  wire::NodePulse& pulse = *message.mutable_node_pulse() = activity_.pulse();
  StoreStats stats = store_.stats();
  pulse.set_address(config_.advertise);
  pulse.set_incarnation(incarnation_);
  pulse.set_seat(config_.network_stack.empty() ? incarnation_
                                               : StableHash(config_.network_stack + " " + config_.listen));
  pulse.set_uptime_us(wire::ToMicros(loop_.Now() - started_));
  pulse.set_domain(config_.domain);
  pulse.set_memory(config_.memory);
  pulse.set_largest_object(store_.capacity());
  pulse.set_used(stats.used);
  SetRoom(pulse.mutable_room(), store_.room());
  pulse.set_object_bytes(stats.object_bytes);
  pulse.set_replicas(stats.replicas);
  pulse.set_incoming(stats.unpublished);
  pulse.set_draining(stats.draining);
  pulse.set_drain_order(drain_order_);
  pulse.set_relay_bytes(stats.relay_bytes);
  pulse.set_evictions(stats.evictions);
  pulse.set_sheds(stats.sheds);
  pulse.set_bytes_read(traffic_.bytes_read);
  pulse.set_bytes_written(traffic_.bytes_written);
  pulse.set_clock_ns(loop_.Now().time_since_epoch().count());
  pulse.set_pool_id(allegiance_.pool_id());
  pulse.set_site(allegiance_.site());
  pulse.set_other_pool(link.told.first);
  pulse.set_choosing(choosing_);
  pulse.set_stance(link.told.second);
  pulse.set_revision(revision_);
  for (const auto& [address, other] : links_) {
    if (other.witnessed.groups() > 0) *pulse.add_witnessed() = other.witnessed;
  }
  pulse.set_joined_at(joined_at_);
  if (served_at_ != kLongAgo) pulse.set_idle_us(wire::ToMicros(loop_.Now() - served_at_) + 1);
  pulse.set_dialed(link.address);
  link.channel->Send(message);
}

void OwnerLinks::Handle(Link& link, wire::Message& message) {
  link.answered = true;
  // An owner must hear of a loss before it hears the outcome of any later order.
  ReportLosses();
  if (message.has_meta_pulse()) HandlePulse(link, message.meta_pulse());
  if (message.has_attach()) HandleAttach(link, message.attach());
  if (message.has_verdict()) {
    if (auto next = link.inventory.Answered(store_, shards_.size())) SendInventory(link, *next);
  }
  if (message.has_uses()) HandleUses(message.uses());
  if (message.has_drain()) HandleDrain(message.drain());
  if (message.has_order()) HandleOrder(link, message.id(), message.order());
}

void OwnerLinks::HandlePulse(Link& link, const wire::MetaPulse& pulse) {
  link.pulse = pulse;
  if (pulse.progress().groups() > 0) link.witnessed = pulse.progress();
  allegiance_.Heard(pulse, loop_.Now());
  FollowMove(link);
  if (!choosing_) TakeStance(link);
  if (allegiance_.Follows(pulse)) revision_ = std::max(revision_, pulse.revision());
  if (link.told.second != wire::NodePulse::REFUSES) {
    metas_last_listed_ = loop_.Now();
    for (const std::string& address : pulse.metas()) AddLink(address);
  }
  if (choosing_ && ReadyToChoose()) Choose();
  NoteReach(link, pulse.unreachable());
  store_.RenewSpareLease(
      link.address,
      {.until = Time(Duration(pulse.node_clock_ns())) + wire::FromMicros(pulse.spare_lease_us()),
       .silent_nodes = {pulse.silent_nodes().begin(), pulse.silent_nodes().end()}});
  const std::set<uint32_t> owned(pulse.shards().begin(), pulse.shards().end());
  Detach([&](uint32_t shard) { return shards_[shard].link == &link && !owned.contains(shard); });
  if (pulse.confirmed()) RenewStandings(link);
}

void OwnerLinks::RenewStandings(const Link& link) {
  const wire::MetaPulse& pulse = link.pulse;
  const bool awaited = pulse.awaited_at_ns() != 0 && pulse.pool_id() != allegiance_.pool_id() &&
                       link.told.second != wire::NodePulse::REFUSES;
  // By then the ledger held that pool, so no earlier one could remove anything more.
  const Time succeeded_at = awaited ? allegiance_.FirstHeardOf(pulse.pool_id()) : kNever;
  for (Attachment& shard : shards_) {
    Standing& standing = shard.standing;
    if (allegiance_.Follows(pulse) && shard.link == &link) {
      served_at_ = std::max(served_at_, Time(Duration(pulse.node_clock_ns())));
      if (link.inventory.idle()) standing.attached_at = Time(Duration(pulse.node_clock_ns()));
    }
    const Time awaited_at{Duration(pulse.awaited_at_ns())};
    if (succeeded_at < standing.latest() + kLease && awaited_at > standing.awaited_at) {
      standing.awaited_at = awaited_at;
      standing.awaited_by = pulse.pool_id();
    }
  }
  // A large inventory takes longer than a lease, and its owner may not last until its end.
  for (uint32_t index : pulse.salvaging()) {
    if (index < shards_.size() && shards_[index].link == &link && shards_[index].in_step)
      shards_[index].standing.attached_at = Time(Duration(pulse.node_clock_ns()));
  }
}

void OwnerLinks::FollowMove(const Link& link) {
  if (link.pulse.pool_id() != allegiance_.pool_id() || allegiance_.Follows(link.pulse) ||
      !link.pulse.confirmed() || allegiance_.StanceTo(link.pulse, loop_.Now()) != wire::NodePulse::WILLING) {
    return;
  }
  spdlog::info("the pool's ledger has moved, to where the meta server {} has it", link.address);
  Detach([](uint32_t) { return true; });
  allegiance_.Follow(link.pulse, loop_.Now());
  revision_ = joined_at_ = 0;
  Choose();
}

// One of the servers that a new node is given may have the wrong ledger, and with a node it would serve. So
// the node first looks for a pool that has nodes, or hears every server out, for up to one pulse's time.
bool OwnerLinks::ReadyToChoose() const {
  const auto links = std::views::values(links_);
  const auto has_nodes = [](const Link& link) { return link.pulse.confirmed() && link.pulse.nodes() > 0; };
  const auto heard = [](const Link& link) { return link.pulse.pool_id() != 0; };
  const auto awaited = [&](const Link& link) { return !heard(link) && link.last_fate.empty(); };
  return std::ranges::any_of(links, has_nodes) ||
         (std::ranges::any_of(links, heard) && std::ranges::none_of(links, awaited));
}

void OwnerLinks::Choose() {
  choosing_ = false;
  for (auto& [address, link] : links_) {
    if (!link.channel) continue;
    TakeStance(link);
    SendPulse(link);
  }
}

// Nodes that start together make the same choice.
bool OwnerLinks::PrefersAnotherPool(const wire::MetaPulse& pulse) const {
  const auto rank = [](const wire::MetaPulse& of) {
    return std::tuple(of.nodes(), of.metas_size(), wire::PoolAndSite(of));
  };
  std::optional<decltype(rank(pulse))> best;
  for (const auto& [address, link] : links_) {
    if (link.answered && link.pulse.confirmed()) best = std::max(best, std::optional(rank(link.pulse)));
  }
  return pulse.pool_id() != 0 && best && std::get<2>(*best) != wire::PoolAndSite(pulse);
}

void OwnerLinks::TakeStance(Link& link) {
  decltype(link.told) told{};
  if (allegiance_.pool_id() == 0) {
    if (PrefersAnotherPool(link.pulse)) told = {link.pulse.pool_id(), wire::NodePulse::REFUSES};
  } else if (!allegiance_.Follows(link.pulse)) {
    told = {link.pulse.pool_id(), allegiance_.StanceTo(link.pulse, loop_.Now())};
  }
  if (std::exchange(link.told, told) == told || told.first == 0) return;
  if (told.second == wire::NodePulse::REFUSES) {
    spdlog::error(
        "the meta server {} is of another pool, or has an old copy of the ledger, and is ignored: mend its "
        "--ledger, or this node's --pool. To "
        "move this node to that pool, without its objects, restart it",
        link.address);
  } else if (told.second == wire::NodePulse::STAYS) {
    spdlog::error(
        "the meta server {} has another pool in the place of this node's, so the node keeps its objects and "
        "waits. "
        "If its ledger is gone for good, run `rangewell init --replace`, or restart this node",
        link.address);
  }
  SendPulse(link);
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

void OwnerLinks::HandleUses(const wire::Uses& uses) {
  for (const wire::Uses::Use& use : uses.uses()) {
    store_.NoteUseElsewhere(wire::VersionOf(use.version()), use.reads(),
                            use.touched() ? std::optional(use.followers()) : std::nullopt);
  }
}

// The owners see it in the pulse, and move the replicas. Relays are not worth moving.
void OwnerLinks::HandleDrain(const wire::Drain& drain) {
  if (drain.follows() != 0 && drain.follows() != drain_order_) return;
  if (drain.id() != 0) drain_order_ = drain.id();
  if (store_.draining() == drain.cancel()) {
    spdlog::info(drain.cancel() ? "the drain is cancelled"
                                : "draining: nothing new is taken until a restart");
    store_.SetDraining(!drain.cancel());
    // They were for a node that stays, or for one that leaves.
    repairer_.Cancel([](const Repairer::Job&) { return true; });
  }
  if (store_.draining()) {
    for (const auto& relay : store_.relays().List()) store_.relays().Lose(*relay);
  }
  for (auto& [address, link] : links_) {
    if (link.channel) SendPulse(link);
  }
}

void OwnerLinks::Detach(const std::function<bool(uint32_t)>& chosen) {
  std::set<uint32_t> detached;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    if (shards_[shard].link != nullptr && chosen(shard)) detached.insert(shard);
  }
  if (!detached.empty()) {
    const auto is_detached = [&](uint64_t key_hash) {
      return detached.contains(ShardOf(key_hash, shards_.size()));
    };
    // No owner would hear of these finishing, and a copy that no owner knows of must not exist.
    repairer_.Cancel([&](const Repairer::Job& job) { return is_detached(StableHash(job.key)); });
    store_.KeepSpares(detached);
    std::erase_if(provisional_, [&](const auto& held) { return is_detached(StableHash(held.first.first)); });
    for (uint32_t shard : detached) shards_[shard].link = nullptr;
  }
  AttachmentsChanged();
}

void OwnerLinks::AttachmentsChanged() {
  if (shards_.empty()) return;
  traffic_.unattached_shards = std::ranges::count(shards_, nullptr, &Attachment::link);
}

void OwnerLinks::HandleAttach(Link& link, const wire::Attach& attach) {
  if (attach.pool_id() != link.pulse.pool_id() ||
      (attach.pool_id() == allegiance_.pool_id() ? !allegiance_.Follows(link.pulse)
                                                 : !JoinPool(link, attach))) {
    return Closed(link, "it spoke for another pool");
  }
  allegiance_.Follow(link.pulse, loop_.Now());
  served_at_ = std::max(served_at_, Time(Duration(attach.node_clock_ns())));
  std::map<uint32_t, uint64_t> epochs;
  for (const auto& shard : attach.shards()) {
    if (shard.index() < shards_.size() && shard.epoch() >= shards_[shard.index()].epoch)
      epochs[shard.index()] = shard.epoch();
  }
  Detach([&](uint32_t shard) { return epochs.contains(shard); });
  for (const auto& shard : attach.shards()) {
    if (!epochs.contains(shard.index())) continue;
    const Standing standing = shards_[shard.index()].standing;
    // At the latest, whatever the clocks' rates.
    const Time taken_over = loop_.Now() - wire::FromMicros(shard.owned_for_us()) / 10 * 9;
    const bool first_owner = shard.epoch() == 1 && standing.awaited_by == attach.pool_id();
    shards_[shard.index()] = {shard.epoch(), &link, standing,
                              first_owner || taken_over < standing.attached_at + kLease};
  }
  AttachmentsChanged();
  if (auto first = link.inventory.Add(epochs, store_, shards_.size())) SendInventory(link, *first);
  SendPulse(link);  // The server may not have been confirmed at the last one, and then granted no lease.
}

void OwnerLinks::SendInventory(Link& link, wire::Message& message) {
  for (wire::Attach::Shard& shard : *message.mutable_inventory()->mutable_shards())
    shard.set_in_step(shard.index() < shards_.size() && shards_[shard.index()].in_step);
  link.channel->Send(message);
}

bool OwnerLinks::JoinPool(const Link& link, const wire::Attach& attach) {
  if (allegiance_.StanceTo(link.pulse, loop_.Now()) != wire::NodePulse::WILLING) return false;
  if (allegiance_.pool_id() == 0 && PrefersAnotherPool(link.pulse)) return false;
  bool fresh = Time(Duration(attach.node_clock_ns())) > loop_.Now() - kFreshAttach;
  if (!fresh || attach.shard_count() == 0 || attach.shard_count() > kMaxShards) return false;
  std::vector<Attachment> attachments(attach.shard_count());
  if (allegiance_.pool_id() != 0) {
    const bool keep = attach.inherits() && attachments.size() == shards_.size();
    spdlog::warn(keep ? "the ledger has lost writes, so this is a new pool: its owners say which objects stay"
                      : "the ledger was wiped or restored, so this is a new pool: dropping every object");
    Detach([](uint32_t) { return true; });
    repairer_.Cancel([](const Repairer::Job&) { return true; });
    for (const auto& relay : store_.relays().List()) relay_puller_.Drop(relay->terms().version);
    provisional_.clear();
    // A pool that did not await this node may be an earlier one, whose records name removed versions.
    for (size_t shard = 0; keep && shard < shards_.size(); ++shard) {
      if (const Standing& standing = shards_[shard].standing; standing.awaited_by == attach.pool_id())
        attachments[shard].standing = {.attached_at = standing.latest(), .awaited_by = standing.awaited_by};
    }
    if (!keep) store_.Clear();
    for (const Holding& holding : store_.List()) {
      if (attachments[ShardOf(holding.key_hash, attachments.size())].standing.awaited_by == 0)
        store_.Drop(holding.key, holding.version);
    }
  }
  joined_at_ = allegiance_.pool_id() == 0 ? link.pulse.revision() : 0;
  revision_ = 0;
  shards_ = std::move(attachments);
  return true;
}

void OwnerLinks::HandleOrder(Link& link, uint64_t id, const wire::Order& order) {
  auto answer = [this, &link, id](bool done) {
    Answer(link, id, wire::VerdictMessage(done ? wire::OK : wire::MISS));
  };
  if (order.progress().groups() > 0) link.witnessed = order.progress();
  if (order.kind() == wire::Order::WITNESS) return answer(true);
  if (LinkFor(order.key()) != &link) return Answer(link, id, wire::VerdictMessage(wire::RETRY));
  Version version = wire::VersionOf(order.version());
  const ReplicaSet replica_set(order.replica_set().begin(), order.replica_set().end());
  switch (order.kind()) {
    case wire::Order::DROP:
      repairer_.Cancel([&](const Repairer::Job& job) { return job.version == version; });
      relay_puller_.Drop(version);
      provisional_.erase({order.key(), version});
      store_.Drop(order.key(), version);
      return answer(true);
    case wire::Order::PUBLISH:
      provisional_.erase({order.key(), version});
      if (!store_.Publish(order.key(), version, order.digest(), replica_set, order.live()))
        return answer(false);
      if (order.provisional()) provisional_[{order.key(), version}] = store_.Peek(version);
      return answer(true);
    case wire::Order::SPARE:
      return answer(order.sources_size() == 1 &&
                    store_.MakeSpare(version, {order.sources(0), order.keeper()}, link.address,
                                     ShardOf(StableHash(order.key()), shards_.size())));
    case wire::Order::KEEP:
      return answer(store_.Keep(version));
    case wire::Order::RELAY:
      return answer(!store_.draining() && relay_puller_.Open(order));
    case wire::Order::REPAIR:
      // The owner now notes the repair instead, and a copy that no owner knows of must not exist.
      relay_puller_.Drop(version);
      if (store_.draining()) return answer(false);
      return repairer_.Add(
          {.key = order.key(),
           .version = version,
           .digest = order.digest(),
           .replica_set = replica_set,
           .sources = {order.sources().begin(), order.sources().end()},
           .done =
               [this, answer](bool published) {
                 traffic_.repairs += published ? 1 : 0;
                 answer(published);
               },
           .hand_back = [this, &link, id] { Answer(link, id, wire::VerdictMessage(wire::BUSY)); }});
    case wire::Order::VACATE:
      if (!store_.draining()) return answer(false);
      return repairer_.Add({.key = order.key(),
                            .version = version,
                            .digest = order.digest(),
                            .replica_set = replica_set,
                            .sources = {order.sources().begin(), order.sources().end()},
                            .done = answer,
                            .vacate = true});
    case wire::Order::SEND_MANIFEST:
      return Answer(link, id, AnswerGetManifest(store_, traffic_, version));
    default:
      return answer(false);
  }
}

void OwnerLinks::Answer(Link& link, uint64_t id, wire::Message verdict) {
  if (id == 0) return;
  verdict.set_id(id);
  const StoreStats stats = store_.stats();
  verdict.mutable_verdict()->set_node_used(stats.used);
  verdict.mutable_verdict()->set_node_spare(stats.spare_bytes);
  SetRoom(verdict.mutable_verdict()->mutable_node_room(), store_.room());
  if (link.channel) link.channel->Send(verdict);
}

// A loss that no stream is attached for needs no report: the next inventory will lack it.
void OwnerLinks::ReportLosses() {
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
  for (const auto& [address, report] : reports) links_.at(address).channel->Send(report);
}

void OwnerLinks::ReportUses() {
  std::map<std::string, wire::Message> reports;
  for (const Attachment& shard : shards_) {
    if (shard.link != nullptr) reports[shard.link->address].mutable_uses();
  }
  for (Usage& usage : store_.TakeUsage()) {
    Link* link = LinkFor(usage.key);
    if (link == nullptr) continue;
    wire::Message& report = reports[link->address];
    if (report.uses().uses_size() == kMaxItemsPerReport) link->channel->Send(std::exchange(report, {}));
    wire::Uses::Use& use = *report.mutable_uses()->add_uses();
    use.set_key(std::move(usage.key));
    wire::SetVersion(use.mutable_version(), usage.version);
    use.set_reads(usage.reads);
  }
  for (const auto& [address, report] : reports) links_.at(address).channel->Send(report);
}

OwnerLinks::Link* OwnerLinks::LinkFor(const std::string& key) const {
  return shards_.empty() ? nullptr : shards_[ShardOf(StableHash(key), shards_.size())].link;
}

}  // namespace rangewell::node
