#include "meta/server.h"

#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "meta/figures.h"
#include "wire/absent_nodes.h"
#include "wire/generation.h"

namespace rangewell::meta {
namespace {

constexpr size_t kMaxPeers = wire::ConnectionBudgets::kMaxConnections;
constexpr Duration kMaxIdleTime = 120s;
constexpr Duration kListDownNodesFor = 10min;
constexpr Duration kReleaseNodesAfter = 1min;
constexpr size_t kMaxQueuedToForward = 2 * wire::kLargeFrameBytes;
// Manifests beyond this are left out of an answer, and the client gets them from the holders.
constexpr size_t kMaxManifestBytesPerAnswer = kMaxFrameBytes / 2;

wire::Admissions AdmissionsOf(const std::vector<uint64_t>& stocks, const wire::Admissions& all) {
  wire::Admissions theirs;
  for (const uint64_t name : stocks) {
    if (std::ranges::binary_search(all.proved(), name)) theirs.add_proved(name);
    if (std::ranges::binary_search(all.kept(), name)) theirs.add_kept(name);
    if (std::ranges::binary_search(all.dropped(), name)) theirs.add_dropped(name);
  }
  theirs.set_parent(all.parent());
  *theirs.mutable_floors() = all.floors();
  return theirs;
}

}  // namespace

Result<std::unique_ptr<Server>> Server::Start(io::Loop& loop, ledger::Ledger& ledger, Config config) {
  if (config.pool_id == 0) return Status(Code::kInvalid, "a meta server needs its pool's id");
  if (config.replicas == 0u || config.replicas > kMaxReplicas)
    return Status(Code::kInvalid, fmt::format("a pool has 1 to {} replicas", kMaxReplicas));
  std::unique_ptr<Server> server(new Server(loop, ledger, std::move(config)));
  Server& self = *server;
  auto listener =
      loop.Listen(self.config_.listen, {&loop},
                  [&self](size_t, std::unique_ptr<io::Stream> stream) { self.Accept(std::move(stream)); });
  if (!listener.ok()) return listener.status();
  self.listener_ = std::move(*listener);
  if (self.config_.advertise.empty()) self.config_.advertise = self.listener_->address();
  self.acceptor_.emplace(loop, self.config_.credentials,
                         wire::ServerIdentity{self.address(), loop.Now(), /*redirects=*/true},
                         wire::ConnectionBudgets(std::min(self.config_.max_connections, kMaxPeers)),
                         [&self] { ++self.stats_.turned_away; });
  self.membership_.emplace(loop, ledger, self.config_, self.roster_, [&self] { self.FollowMap(); });
  self.quotas_.emplace(loop, self.config_.credentials, *self.membership_, self.roster_);
  self.shards_.emplace(loop, self.config_.credentials, ledger, *self.membership_, self.roster_, self.stats_,
                       [&self](NodeId node) { self.HeartbeatSoon(node); });
  self.ReleaseDeparted();
  return server;
}

void Server::FollowMap() {
  const uint64_t generation = membership_->map().generation().id();
  const bool new_generation = std::exchange(announced_generation_, generation) != generation;
  for (auto next = node_peers_.begin(); next != node_peers_.end();) {
    const auto [node, peer] = *next++;
    if (!Takes(roster_[node].heartbeat)) Close(peer, "it has yet to enter the pool's generation");
  }
  shards_->FollowMap();
  if (quotas_->FollowMap()) {
    for (const auto& [node, peer] : node_peers_) HeartbeatSoon(node);
  }
  // Nodes and clients hear of a new server at once. By the time they ask, all the servers they know may have
  // left.
  std::vector<std::string> members;
  for (const wire::Member& member : membership_->map().members()) members.push_back(member.address());
  if (std::exchange(announced_members_, members) == members && !new_generation) return;
  for (const auto& [id, peer] : peers_) {
    if (peer.node_clock_ns) SendHeartbeat(id);
    if (peer.follows_map) Send(id, 0, MapMessage());
  }
}

wire::PoolMap Server::PublicMap() const {
  wire::PoolMap map = membership_->map();
  if (map.has_settings()) map.mutable_settings()->clear_quotas();
  map.clear_admissions();
  map.set_pool_id(config_.pool_id);
  return map;
}

wire::Message Server::MapMessage() const {
  wire::Message message;
  *message.mutable_map() = PublicMap();
  message.set_unconfirmed(!membership_->confirmed());
  message.set_unproven(membership_->unproven());
  return message;
}

void Server::Accept(std::unique_ptr<io::Stream> stream) {
  // A connection that has been reset has no host, and what it still has to say is stale.
  std::string host = stream->socket().peer_host();
  if (peers_.size() >= kMaxPeers || host.empty()) return;
  uint64_t peer = ++last_peer_;
  peers_[peer].host = std::move(host);
  auto& channel = peers_[peer].channel = std::make_unique<wire::Channel>(
      loop_, acceptor_->Admit(std::move(stream)), clients_,
      [this, peer](wire::Request& request) { Handle(peer, request); },
      [this, peer](const std::string& why) { Close(peer, why); });
  channel->LimitSilence(kMaxIdleTime);
}

void Server::Close(uint64_t peer, const std::string& why) {
  auto closed = peers_.extract(peer);
  shards_->feed().StreamClosed(peer);
  if (NodeInfo* node = closed.mapped().node) {
    spdlog::warn("lost the node {}: {}", node->address(), why);
    node_peers_.erase(node->id);
    membership_->set_nodes_up(node_peers_.size());
    bool listing = false;
    shards_->ForEach([&](Shard& shard) {
      const Attachment::State state = shard.tenure().attachments().StateOf(node->id);
      listing |= state != Attachment::kDetached && state != Attachment::kSynced;
    });
    node->inventories_broken += listing ? 1 : 0;
    shards_->NodeDown(node->id);
    quotas_->StopCounting(node->id);
    roster_.Disconnected(*node);
  }
}

void Server::Send(uint64_t peer, uint64_t call, wire::Message message) {
  auto found = peers_.find(peer);
  if (found == peers_.end()) return;
  message.set_id(call);
  message.set_map_version(wire::Fingerprint(membership_->map()));
  found->second.channel->Send(message);
}

void Server::Handle(uint64_t peer, wire::Request& request) {
  wire::Message& message = request.message;
  auto respond = [this, peer, call = message.id()](wire::Message answer) {
    Send(peer, call, std::move(answer));
  };
  if (request.refused()) {
    // A node's stream must have no gaps, so it starts again with an inventory.
    if (peers_.at(peer).node != nullptr) return Close(peer, request.reason);
    stats_.denials += request.refusal == wire::DENIED ? 1 : 0;
    return respond(wire::ResponseMessage(request.refusal, request.reason));
  }
  if (message.for_pool() != 0 && message.for_pool() != config_.pool_id) return respond({});
  if (message.has_announcement()) return TakeAnnouncement(message, respond);
  wire::Channel* channel = peers_.at(peer).channel.get();
  // While the ledger is away nobody replaces a dead owner, and this server's own answer says so.
  if (message.forward_to() != 0 && !membership_->ledger_lost()) return Forward(peer, message, respond);
  const std::string host = message.forwarded() ? "" : peers_.at(peer).host;
  switch (message.body_case()) {
    case wire::Message::kLookup:
      return respond(Lookup(message.lookup(), host, message.forwarded() ? nullptr : channel));
    case wire::Message::kSpread:
      return Spread(message.spread(), host, respond);
    case wire::Message::kPlace:
    case wire::Message::kCommit:
    case wire::Message::kRemove:
      return HandleChange(message, host, Measured(message, respond));
    case wire::Message::kList:
    case wire::Message::kClearShard:
      return HandleNamespaceCall(message, respond);
    case wire::Message::kTouch:
      for (const wire::Touch::Key& touched : message.touch().keys()) {
        if (Shard* shard = shards_->ForKey(touched.key())) shard->Touch(touched);
      }
      return respond(wire::ResponseMessage(wire::OK));
    case wire::Message::kDrain:
      return message.drain().dry_run() ? CheckDrain(message.drain(), respond)
                                       : respond(Drain(message.drain()));
    case wire::Message::kForget:
      return Forget(message.forget(), respond);
    case wire::Message::kRollCall:
      return CallRoll(message.roll_call(), respond);
    case wire::Message::kNodeRoll:
      if (auto& [id, asker] = peers_.at(peer).roll_call; asker && id == message.id())
        std::exchange(asker, nullptr)(std::move(message));
      return;
    case wire::Message::kQuotaCall:
      return respond(quotas_->Answer(message.quota_call()));
    case wire::Message::kGetMap:
      peers_.at(peer).follows_map = true;
      return respond(MapMessage());
    case wire::Message::kDescribe:
      return RefreshCensus([this, respond, grant = channel->grant()] {
        wire::Message answer;
        *answer.mutable_description() = DescribeTo(grant);
        respond(std::move(answer));
      });
    case wire::Message::kSync:
      return shards_->feed().Sync(peer, message.sync(), respond);
    case wire::Message::kNodeHeartbeat:
      return HandleHeartbeat(peer, *message.mutable_node_heartbeat());
    default:
      if (NodeInfo* node = peers_.at(peer).node) return HandleReport(*node, message);
      return respond(
          wire::ResponseMessage(wire::INVALID, "this is a meta server, and that message is for a node"));
  }
}

void Server::TakeAnnouncement(const wire::Message& message, const Respond& respond) {
  for (const wire::Announcement::Shard& shard : message.announcement().shards())
    shards_->polls().Adopt(shard.index(), shard.view(), membership_->id());
  membership_->ReadQuotas(message.announcement().quotas_revision(), [respond](bool read) {
    respond(wire::ResponseMessage(read ? wire::OK : wire::RETRY));
  });
}

// A client that reads no answers has no more calls read, but those that are under way are answered later.
void Server::Forward(uint64_t peer, const wire::Message& call, const Respond& respond) {
  forwarder_.Forward(membership_->map(), call, peers_.at(peer).channel->tenant(),
                     [this, peer, respond](wire::Message answer) {
                       const auto found = peers_.find(peer);
                       const bool behind = found == peers_.end() ||
                                           found->second.channel->queued_bytes() > kMaxQueuedToForward;
                       respond(behind ? wire::Message() : std::move(answer));
                     });
}

// The manifests in the answer are charged to `reader`. Without one, the answer has none.
wire::Message Server::Lookup(const wire::Lookup& lookup, const std::string& reader_host,
                             wire::Channel* reader) {
  wire::Message answer;
  wire::Placements& placements = *answer.mutable_placements();
  const bool without_ledger = membership_->ledger_lost();
  size_t manifest_bytes = 0;
  for (const wire::Lookup::Key& wanted : lookup.keys()) {
    wire::Placement& placement = *placements.add_placements();
    shards_->Lookup(wanted, reader_host, /*with_manifest=*/reader != nullptr, placement);
    placement.set_without_ledger(without_ledger);
    for (const auto* sources : {&placement.holders(), &placement.relays()}) {
      for (const std::string& source : *sources) {
        const NodeInfo* node = roster_.Find(source);
        if (node != nullptr && node->host == reader_host) placement.add_nearby(source);
      }
    }
    ++stats_.lookup_answers[placement.answer()];
    manifest_bytes += placement.manifest().size();
    if (reader == nullptr || manifest_bytes <= wire::kLargeFrameBytes) continue;
    if (manifest_bytes > kMaxManifestBytesPerAnswer ||
        !reader->ReserveForAnswer(placement.manifest().size())) {
      placement.clear_manifest();
      reader = nullptr;
    }
  }
  return answer;
}

void Server::Spread(const wire::Spread& spread, const std::string& reader_host, const Respond& respond) {
  wire::Lookup lookup;
  lookup.add_keys()->set_key(spread.key());
  wire::SetVersion(lookup.mutable_keys(0)->mutable_known(), wire::VersionOf(spread.read().version()));
  auto answer = [this, lookup, reader_host, respond](const NodeInfo* assigned) {
    wire::Message message = Lookup(lookup, reader_host, nullptr);
    wire::Placement& placement = *message.mutable_placements()->mutable_placements(0);
    if (assigned != nullptr &&
        wire::VersionOf(placement.version()) == wire::VersionOf(lookup.keys(0).known())) {
      placement.set_assigned(assigned->address());
    }
    respond(std::move(message));
  };
  Shard* shard = shards_->ForKey(spread.key());
  shard != nullptr ? shard->Spread(spread, reader_host, answer) : answer(nullptr);
}

void Server::HandleChange(wire::Message& message, const std::string& writer_host, const Respond& respond,
                          bool map_is_fresh) {
  const std::string& key = message.has_place()    ? message.place().key()
                           : message.has_commit() ? message.commit().key()
                                                  : message.remove().key();
  if (!IsQualifiedKey(key)) return respond(wire::ResponseMessage(wire::INVALID, "the key is malformed"));
  if (membership_->ledger_lost()) return respond(NoLedger());
  // Not a final answer: the trouble may be over, with the last attempt still waiting out its timeout.
  if (logs_stalled())
    return respond(wire::ResponseMessage(wire::RETRY, "the ledger takes no writes from the key's owner"));
  Shard* shard = shards_->ForKey(key);
  if (shard == nullptr && membership_->unproven())
    return respond(wire::ResponseMessage(
        roster_.young() || !shards_->Owns(key) ? wire::RETRY : wire::UNAVAILABLE, Membership::kUnproven));
  if (shard == nullptr || !membership_->confirmed()) {
    return respond(wire::ResponseMessage(wire::RETRY, "the key's shard has no confirmed owner"));
  }
  if (shard->closing())
    return respond(wire::ResponseMessage(wire::RETRY, "the key's shard is being handed over"));
  if (message.has_place()) {
    wire::Message targets = shard->Place(message.place(), writer_host);
    if (targets.response().answer() != wire::INVALID || map_is_fresh ||
        QuotaOf(membership_->map(), NamespaceOf(key)) == 0)
      return respond(std::move(targets));
    // Another server may just have acknowledged a larger quota.
    return membership_->AfterNextPoll([this, message, writer_host, respond](bool read) mutable {
      read ? HandleChange(message, writer_host, respond, /*map_is_fresh=*/true)
           : respond(wire::ResponseMessage(wire::RETRY, "the namespace's quota is being looked up"));
    });
  }
  if (message.has_commit()) return shard->Commit(*message.mutable_commit(), writer_host, respond);
  shard->Remove(message.remove(), respond);
}

void Server::HandleNamespaceCall(const wire::Message& call, const Respond& respond) {
  const std::string& prefix = call.has_list() ? call.list().prefix() : call.clear_shard().prefix();
  const uint32_t index = call.has_list() ? call.list().shard() : call.clear_shard().shard();
  const bool whole_namespace = prefix.size() == NamespaceOf(prefix).size() + 1;
  if (!whole_namespace && !(call.has_list() && IsQualifiedKey(prefix)))
    return respond(wire::ResponseMessage(wire::INVALID, "the prefix is malformed"));
  if (membership_->ledger_lost()) return respond(NoLedger());
  if (const uint32_t count = membership_->map().shards_size(); count > 0 && index >= count)
    return respond(wire::ResponseMessage(wire::INVALID, "the pool has no such shard: begin again"));
  Shard* shard = shards_->Find(index);
  if (shard == nullptr || !shard->open() || shard->closing() || !membership_->confirmed())
    return respond(wire::ResponseMessage(
        wire::RETRY, membership_->unproven() ? Membership::kUnproven : "a shard has no confirmed owner"));
  call.has_list() ? respond(shard->List(call.list())) : shard->Clear(call.clear_shard(), respond);
}

Respond Server::Measured(const wire::Message& change, Respond respond) {
  Histogram* waits = change.has_commit()             ? &stats_.commit_waits
                     : change.remove().has_version() ? &stats_.remove_waits
                                                     : nullptr;
  return [this, waits, began = loop_.Now(), respond = std::move(respond)](wire::Message answer) {
    ++stats_.change_answers[answer.response().answer()];
    if (waits != nullptr) waits->Add(loop_.Now() - began);
    respond(std::move(answer));
  };
}

// A node that has been cut off is missed only after some seconds.
void Server::CheckDrain(const wire::Drain& drain, const Respond& respond) {
  if (membership_->cut_off() || !membership_->OwnsShards(membership_->map()))
    return respond(wire::ResponseMessage(wire::OK));
  address_checks_.CheckOthers(drain.node(), wire::ReplicasOf(membership_->map()), [respond](bool enough) {
    respond(wire::ResponseMessage(enough ? wire::OK : wire::UNAVAILABLE));
  });
}

wire::Message Server::Drain(const wire::Drain& drain) {
  const NodeInfo* node = roster_.Find(drain.node());
  if (node == nullptr || !node->up()) return wire::ResponseMessage(wire::UNAVAILABLE, "the node is not up");
  // It may be a twin, whose empty drain would pass for that of the node at the address.
  if (node->reach != NodeInfo::kReached)
    return wire::ResponseMessage(wire::UNAVAILABLE, "the node does not answer at its address");
  wire::Message order;
  order.mutable_drain()->set_node(node->address());
  order.mutable_drain()->set_cancel(drain.cancel());
  order.mutable_drain()->set_id(drain.id());
  order.mutable_drain()->set_follows(drain.follows());
  node->channel->Send(order);
  return wire::ResponseMessage(wire::OK);
}

// Each server sees to its own shards, so the operator asks them all.
void Server::Forget(const wire::Forget& forget, const Respond& respond) {
  const std::string& dead = forget.address();
  if (roster_.AnyRunAt(dead, [&](const NodeInfo& run) { return roster_.HeardOfLate(run); }) ||
      std::ranges::count(membership_->map().members(), dead, &wire::Member::address) > 0)
    return respond(wire::ResponseMessage(wire::INVALID, dead + " has just been heard from: stop it first"));
  if (membership_->ledger_lost())
    return respond(membership_->halted()
                       ? NoLedger()
                       : wire::ResponseMessage(wire::NO_LEDGER, "the ledger does not answer"));
  if (!shards_->AllOpen()) return respond(wire::ResponseMessage(wire::RETRY, "shards are changing hands"));
  const NodeInfo* listed = roster_.Find(dead);
  const bool known = shards_->Names(dead) || (listed != nullptr && IsListed(*listed));
  if (forget.dry_run()) return respond(wire::ResponseMessage(known ? wire::OK : wire::MISS));
  // The operator may be wrong, and a node that is only paused would serve on when it wakes.
  const auto may_have_lease = [&](const NodeInfo& run) {
    return run.farewell == NodeInfo::kNone && loop_.Now() < run.heartbeat_at + kLeaseWait;
  };
  if (roster_.AnyRunAt(dead, may_have_lease))
    return respond(wire::ResponseMessage(wire::RETRY, "the node's last lease has yet to run out"));

  for (NodeInfo& node : roster_.nodes()) {
    node.forgotten |= node.address() == dead;
    if (dead == wire::kAbsentNodes || node.address() == dead) roster_.EndRestartAt(node.address());
  }
  const auto waiting = std::make_shared<size_t>(1);
  const auto done = std::make_shared<bool>(true);
  const auto counted = [waiting, done, respond] {
    if (--*waiting > 0) return;
    respond(*done ? wire::ResponseMessage(wire::OK)
                  : wire::ResponseMessage(wire::RETRY, "nodes are joining"));
  };
  shards_->ForEach([&](Shard& shard) {
    ++*waiting;
    *done &= shard.tenure().views().Forget(dead);
    shard.tenure().checkpoints().drives().Forget(dead);
    shard.absent_holders().Forget(dead);
    shard.tenure().log().WhenCounted(counted);
  });
  counted();
}

void Server::CallRoll(const wire::RollCall& call, const Respond& respond) {
  wire::Message message;
  if (call.peer() != 0) {
    const auto node = peers_.find(call.peer());
    if (node == peers_.end() || node->second.node_address.empty())
      return respond(wire::ResponseMessage(wire::MISS));
    node->second.roll_call = {++last_roll_call_, respond};
    message.mutable_roll_call();
    return Send(call.peer(), last_roll_call_, std::move(message));
  }
  if (roster_.young()) return respond(wire::ResponseMessage(wire::RETRY, "nodes are still connecting to it"));
  if (call.fence() != 0 && !membership_->confirmed()) {
    membership_->HaltPool("`rangewell recover` has begun, and has not finished", call.fence());
    shards_->polls().StopBefore(call.fence());
  }
  wire::ServerRoll& roll = *message.mutable_server_roll();
  roll.set_pool_id(config_.pool_id);
  roll.set_address(address());
  roll.set_confirmed(membership_->confirmed());
  *roll.mutable_map() = membership_->map();
  roll.set_halted(membership_->halt().why());
  roll.set_knock(membership_->knock());
  roll.set_next_generation(membership_->next_generation());
  for (const auto& [id, peer] : peers_) {
    if (peer.node_address.empty()) continue;
    wire::ServerRoll::Node& node = *roll.add_nodes();
    node.set_peer(id);
    node.set_address(peer.node_address);
    node.set_incarnation(peer.incarnation);
  }
  for (const NodeInfo& node : roster_.nodes()) {
    if (!node.up() && IsListed(node)) roll.add_nodes_down(node.address());
  }
  respond(std::move(message));
}

// While there is no ledger to go by, any node may need a poll, and may know where an object is.
bool Server::Takes(const wire::NodeHeartbeat& heartbeat) const {
  const wire::PoolMap& map = membership_->map();
  return membership_->halted() || map.shards().empty() || !heartbeat.has_generation() ||
         (heartbeat.generation().id() == map.generation().id() && !heartbeat.doubted());
}

// Says whether it is a node of this pool. Another learns from the answer that it is not, and says so.
bool Server::NoteSender(Peer& peer, const wire::NodeHeartbeat& heartbeat) {
  const bool is_first = !std::exchange(peer.node_clock_ns, heartbeat.clock_ns());
  if (is_first) peer.channel->LimitSilence(kSilenceLimit);
  if (heartbeat.control_version() != wire::kControlVersion) {
    if (is_first) spdlog::error("the node {} is of another release, and is kept out", heartbeat.address());
    return false;
  }
  if (heartbeat.pool_id() != config_.pool_id) {
    if (is_first) {
      spdlog::error("the node {} is of the pool {:016x}, and not of {:016x}, so it is kept out",
                    heartbeat.address(), heartbeat.pool_id(), config_.pool_id);
    }
    return false;
  }
  peer.node_address = heartbeat.address();
  peer.incarnation = heartbeat.incarnation();
  if (heartbeat.has_generation()) membership_->NoteGeneration(heartbeat.generation());
  peer.apart.clear();
  peer.has_unproved = false;
  for (const wire::Stock& stock : heartbeat.apart()) {
    membership_->NoteGeneration(stock.generation());
    peer.apart.push_back(stock.name());
    peer.has_unproved |= stock.doubted() || stock.generation().id() != membership_->map().generation().id();
  }
  return true;
}

void Server::HandleHeartbeat(uint64_t peer, wire::NodeHeartbeat& heartbeat) {
  Peer& self = peers_.at(peer);
  if (heartbeat.goodbye()) {
    if (self.node != nullptr) roster_.SaidFarewell(*self.node, NodeInfo::kGoodbye);
    return Close(peer, "it has been stopped");
  }
  if (heartbeat.restarting()) {
    if (NodeInfo* node = self.node) {
      heartbeat.only_disks() ? roster_.SaidFarewell(*node, NodeInfo::kLeftDisks)
                             : roster_.SaidRestarting(*node);
      shards_->ForEach([&](Shard& shard) { shard.tenure().attachments().NoteResignation(node->id); });
    }
    return Close(peer, "it is restarting");
  }
  const bool stranger = !NoteSender(self, heartbeat) || !Takes(heartbeat);
  if (self.node != nullptr && stranger) return Close(peer, "it is not in the pool's generation");
  if (self.node != nullptr && shards_->IsOverdue(self.node->id))
    return Close(peer, "it does not answer a shard's new owner");
  if (self.node == nullptr && !stranger && heartbeat.dialed() == address()) {
    NodeInfo* node = roster_.Enrol(heartbeat.address(), heartbeat.incarnation());
    if (node == nullptr) return Close(peer, "it cannot be enrolled");
    if (node->up()) Close(node_peers_.at(node->id), "it has opened a newer stream");
    node_peers_[node->id] = peer;
    membership_->set_nodes_up(node_peers_.size());
    roster_.Connected(*node, *self.channel, self.host, heartbeat.uptime_us());
    self.node = node;
  }
  if (self.node != nullptr) {
    membership_->NoteNode(heartbeat);
    quotas_->NoteHeartbeat(heartbeat, shards_->copies_wait());
    bool drain_begins = heartbeat.draining() && !self.node->draining();
    roster_.TakeHeartbeat(*self.node, std::move(heartbeat));
    address_checks_.Check(*self.node);
    if (self.node->heartbeat.lease_overdue() && !membership_->halt().forked()) shards_->polls().NoteOverdue();
    if (drain_begins) {
      quotas_->StopCounting(self.node->id);
      shards_->ReviewAll();
    }
  }
  SendHeartbeat(peer);
}

void Server::HeartbeatSoon(NodeId node) {
  heartbeats_due_.insert(node);
  if (heartbeat_timer_->pending()) return;
  heartbeat_timer_->Set(loop_.Now(), [this] {
    for (NodeId due : std::exchange(heartbeats_due_, {})) {
      if (const auto peer = node_peers_.find(due); peer != node_peers_.end()) SendHeartbeat(peer->second);
    }
  });
}

// What is the same for every node. Making that anew for each would be most of a heartbeat's cost.
void Server::RefreshHeartbeat() {
  const wire::PoolMap& map = membership_->map();
  heartbeat_.set_map_version(wire::Fingerprint(map));
  wire::MetaHeartbeat& common = *heartbeat_.mutable_meta_heartbeat();
  common.Clear();
  common.set_pool_id(config_.pool_id);
  common.set_control_version(wire::kControlVersion);
  if (!map.shards().empty()) *common.mutable_generation() = map.generation();
  common.set_shard_count(map.shards_size());
  common.add_metas(address());
  for (const wire::Member& member : map.members()) {
    if (member.address() != address()) common.add_metas(member.address());
  }
  heartbeat_refreshed_ = loop_.Now();
}

void Server::SendHeartbeat(uint64_t peer) {
  const wire::PoolMap& map = membership_->map();
  const Peer& to = peers_.at(peer);
  const Time now = loop_.Now();
  if (now >= heartbeat_refreshed_ + kRenewalInterval || heartbeat_.map_version() != wire::Fingerprint(map))
    RefreshHeartbeat();
  wire::MetaHeartbeat& reply = *heartbeat_.mutable_meta_heartbeat();
  reply.set_confirmed_for_us(wire::ToMicros(membership_->confirmed_until() - now));
  reply.set_node_clock_ns(to.node_clock_ns.value_or(0));
  reply.set_unix_ms(loop_.UnixTime() / 1ms);
  if (!to.apart.empty()) *reply.mutable_admissions() = AdmissionsOf(to.apart, map.admissions());
  if (const NodeInfo* node = to.node) {
    reply.set_unreachable(node->reach == NodeInfo::kUnreachable);
    reply.set_clock_ns(node->heartbeat_at.time_since_epoch().count());
    shards_->FillHeartbeat(*node, reply);
    quotas_->FillHeartbeat(*node, reply);
  }
  to.channel->Send(heartbeat_);
  reply.clear_unreachable();
  reply.clear_clock_ns();
  reply.clear_shards();
  reply.clear_news();
  reply.clear_leased();
  reply.clear_extended();
  reply.clear_quotas();
  reply.clear_all_quotas();
  reply.clear_admissions();
}

void Server::HandleReport(NodeInfo& node, wire::Message& message) {
  if (message.has_response()) roster_.Answered(node, message.id(), *message.mutable_response());
  if (message.id() == 0 && message.response().has_item())
    shards_->standby().TakeReport(node.id, message.response().item());
  for (const wire::ShardReport& report : message.shard_reports().reports()) shards_->TakeReport(node, report);
  if (message.has_vote()) shards_->polls().TakeVote(node.id, message.vote());
  if (message.has_inventory()) shards_->TakeInventory(node.id, message.inventory());
  for (const wire::Losses::Loss& loss : message.losses().losses()) {
    if (Shard* shard = shards_->ForKey(loss.key())) shard->TakeLoss(node.id, loss);
  }
  if (message.has_uses()) TakeUses(node, message.uses());
  for (const wire::QuotaUses::Use& use : message.quota_uses().uses())
    quotas_->TakeUse(node, use, message.id());
}

void Server::TakeUses(const NodeInfo& node, const wire::Uses& uses) {
  std::set<NodeId> to_tell = {node.id};
  for (const wire::Uses::Use& use : uses.uses()) {
    if (use.for_holder() == 0) {
      if (Shard* shard = shards_->ForKey(use.key())) shard->TakeUse(node.id, use);
    } else if (const NodeInfo* holder = roster_.FindIncarnation(use.for_holder());
               holder != nullptr && holder->up()) {
      roster_[holder->id].pending_uses.Add(wire::VersionOf(use.version()), use.reads(), std::nullopt);
      if (!holder->congested()) to_tell.insert(holder->id);
    }
  }
  for (const NodeId id : to_tell) roster_[id].pending_uses.SendTo(*roster_[id].channel);
}

bool Server::HasInventory(const std::string& key, Incarnation node) {
  Shard* shard = shards_->ForKey(key);
  const NodeInfo* known = roster_.FindIncarnation(node);
  return shard != nullptr && known != nullptr &&
         shard->tenure().attachments().StateOf(known->id) == Attachment::kSynced;
}

// An address is listed once, by the run that has it. One that is down stays for as long as it costs every
// change a tombstone, so that it can be forgotten.
bool Server::IsListed(const NodeInfo& node) const {
  if (node.displaced || node.forgotten) return false;
  if (node.up() || loop_.Now() < node.down_since + kListDownNodesFor) return true;
  return roster_.AnyRunAt(node.address(), [&](const NodeInfo& run) {
    bool costs = false;
    shards_->ForEach([&](Shard& shard) {
      costs =
          costs || (shard.open() && shard.tenure().views().PlaceOf(run.id) != Views::kStranger &&
                    !shard.tenure().views().IsForgotten(run.id) && !shard.tenure().index()->Knows(run.id));
    });
    return costs;
  });
}

std::set<std::string> Server::UnprovedNodes() const {
  std::set<std::string> nodes;
  for (const auto& [id, peer] : peers_) {
    if (peer.has_unproved && membership_->confirmed()) nodes.insert(peer.node_address);
  }
  return nodes;
}

void Server::ReleaseDeparted() {
  release_timer_->Set(loop_.Now() + kReleaseNodesAfter / 4, [this] { ReleaseDeparted(); });
  std::vector<NodeId> departed;
  for (const NodeInfo& node : roster_.nodes()) {
    if (node.name_hash != 0 && !roster_.HeardOfLate(node) && node.repairs == 0 &&
        loop_.Now() > node.down_since + kReleaseNodesAfter && !IsListed(node))
      departed.push_back(node.id);
  }
  shards_->Release(std::move(departed));
}

wire::Description Server::DescribeTo(const access::Grant& grant) {
  wire::Description description = Describe();
  AddFigures(roster_.nodes(), membership_->map(), grant, description);
  return description;
}

wire::Description Server::Describe() {
  wire::Description description;
  *description.mutable_map() = PublicMap();
  description.set_default_replicas(wire::ReplicasOf(membership_->map()));
  description.set_repairs(stats_.repairs);
  description.set_lookups(stats_.lookups);
  description.set_halted(membership_->WhyHalted());
  for (const std::string& node : UnprovedNodes()) description.add_unproved(node);
  RefreshCensus([] {});
  std::map<NodeId, uint64_t> stranded;
  std::set<std::string> awaited;
  std::set<uint64_t> left_out;
  shards_->ForEach([&](Shard& shard) {
    bool served = membership_->confirmed() && !logs_stalled() && shard.Serves();
    description.set_shards_served(description.shards_served() + (served ? 1 : 0));
    description.set_objects(description.objects() + shard.objects());
    description.set_under_replicated(description.under_replicated() + shard.census().under_replicated);
    description.set_single_copy(description.single_copy() + shard.census().single_copies);
    for (const auto& [node, count] : shard.census().stranded) stranded[node] += count;
    for (const uint64_t drive : shard.tenure().checkpoints().drives().LongLeftOut()) left_out.insert(drive);
    awaited.insert(shard.tenure().views().awaited_servers().begin(),
                   shard.tenure().views().awaited_servers().end());
  });
  description.mutable_drives_left_out()->Assign(left_out.begin(), left_out.end());
  description.mutable_awaited_servers()->Assign(awaited.begin(), awaited.end());
  for (const NodeInfo& node : roster_.nodes()) {
    if (!IsListed(node)) continue;
    wire::Description::Node& listed = *description.add_nodes();
    *listed.mutable_heartbeat() = node.heartbeat;
    listed.mutable_heartbeat()->clear_hot();  // The caller may have no right to those keys.
    if (node.draining()) {
      listed.set_stranded(stranded[node.id]);
      shards_->ForEach([&](Shard& shard) {
        if (shard.tenure().open() && shard.tenure().checkpoints().drives().OutlastsDrainOf(node))
          listed.set_drive_left_out(true);
      });
    }
    listed.set_up(node.up());
    listed.set_reached(node.answering());
    listed.set_restarting(loop_.Now() < node.back_by);
  }
  return description;
}

}  // namespace rangewell::meta
