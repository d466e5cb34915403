#include "meta/server.h"

#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr size_t kMaxPeers = wire::ConnectionBudgets::kMaxConnections;
constexpr Duration kMaxIdleTime = 120s;
constexpr size_t kMaxQueuedToForward = 2 * wire::kLargeFrameBytes;
// Manifests beyond this are left out of an answer, and the client gets them from the holders.
constexpr size_t kMaxManifestBytesPerAnswer = kMaxFrameBytes / 2;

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
  self.Assemble();
  return server;
}

void Server::Assemble() {
  membership_.emplace(
      loop_, ledger_, config_, roster_,
      Membership::Hooks{.on_change = [this] { FollowMap(); },
                        .on_read = [this] { grants_->Follow(), keeper_->Advance(), rests_->Review(); },
                        .describe =
                            [this](wire::MemberRenewal& renewal) {
                              grants_->Describe(renewal), keeper_->Describe(renewal);
                            }});
  grants_.emplace(
      loop_, *membership_, roster_,
      Grants::Hooks{.on_change = [this] { shards_->FollowViews(); },
                    .answer_soon = [this](NodeId node) { nodes_->HeartbeatSoon(node); },
                    .on_refuted = [this] { polls_->StopBefore(membership_->next_generation()); }});
  rests_.emplace(loop_, *membership_, roster_, *grants_, config_.sentinels,
                 [this](NodeId node) { nodes_->HeartbeatSoon(node); });
  polls_.emplace(loop_, *membership_, roster_);
  keeper_.emplace(loop_, ledger_, *membership_, roster_,
                  [this](NodeId node) { return shards_->HasSynced(node); });
  quotas_.emplace(loop_, config_.credentials, *membership_, roster_);
  shards_.emplace(loop_, config_, ledger_, *membership_, roster_, *grants_, stats_,
                  [this](NodeId node) { nodes_->NewsSoon(node); });
  nodes_.emplace(loop_, config_,
                 NodeStreams::Parts{*membership_, roster_, *grants_, *rests_, *polls_, *shards_, *quotas_,
                                    address_checks_},
                 [this](uint64_t peer, const std::string& why) { Close(peer, why); });
  ReleaseDeparted();
}

void Server::FollowMap() {
  const wire::PoolMap& map = membership_->map();
  const bool new_generation =
      std::exchange(announced_generation_, map.generation().id()) != map.generation().id();
  nodes_->CloseOtherGenerations();
  grants_->Follow();
  shards_->FollowMap();
  if (quotas_->FollowMap()) nodes_->AnnounceQuotas();
  // Nodes and clients hear of a new server at once. By the time they ask, all the servers they know may have
  // left.
  std::vector<uint64_t> members;
  for (const wire::Member& member : map.members()) members.push_back(member.id());
  if (std::exchange(announced_members_, members) == members && !new_generation) return;
  nodes_->AnnounceMembers();
  for (const auto& [id, peer] : peers_) {
    if (peer.follows_map) map_news_.Add(id);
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
  const auto closed = peers_.extract(peer);
  shards_->feed().StreamClosed(peer);
  nodes_->Closed(peer, why);
}

void Server::Send(uint64_t peer, uint64_t call, wire::Message& message) {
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
    if (nodes_->IsEnrolled(peer)) return Close(peer, request.reason);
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
      return AnswerLookup(peer, message, host, message.forwarded() ? nullptr : channel);
    case wire::Message::kSpread:
      return Spread(message.spread(), host, respond);
    case wire::Message::kPlace:
    case wire::Message::kCommit:
    case wire::Message::kRemove:
      return HandleChange(message, host, Measured(message, respond));
    case wire::Message::kList:
    case wire::Message::kClearShard:
      return HandleNamespaceCall(message, respond);
    case wire::Message::kObjectCall:
      return HandleObjectCall(message.object_call(), respond);
    case wire::Message::kTouch:
      for (const wire::Touch::Key& touched : message.touch().keys()) {
        if (Shard* shard = shards_->ForKey(touched.key())) shard->Touch(touched);
      }
      return respond(wire::ResponseMessage(wire::OK));
    case wire::Message::kDrain:
      return message.drain().dry_run() ? CheckDrain(message.drain(), respond)
                                       : respond(Drain(message.drain()));
    case wire::Message::kForget:
      return Forget(message.forget(), respond, loop_.Now());
    case wire::Message::kRollCall:
      return CallRoll(message.roll_call(), respond);
    case wire::Message::kNodeRoll:
      return nodes_->TakeRoll(peer, message);
    case wire::Message::kQuotaCall:
      return respond(quotas_->Answer(message.quota_call()));
    case wire::Message::kGetMap:
      peers_.at(peer).follows_map = !message.get_map().once();
      return respond(MapMessage());
    case wire::Message::kDescribe:
      return DescribeTo(channel->grant(), [respond](wire::Description description) {
        wire::Message answer;
        *answer.mutable_description() = std::move(description);
        respond(std::move(answer));
      });
    case wire::Message::kSync:
      return shards_->feed().Sync(peer, message.sync(), respond);
    case wire::Message::kNodeHeartbeat:
      return nodes_->TakeHeartbeat(peer, *channel, host, *message.mutable_node_heartbeat());
    default:
      if (nodes_->TakeReport(peer, message)) return;
      return respond(
          wire::ResponseMessage(wire::INVALID, "this is a meta server, and that message is for a node"));
  }
}

void Server::TakeAnnouncement(const wire::Message& message, const Respond& respond) {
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

void Server::AnswerLookup(uint64_t peer, const wire::Message& call, const std::string& reader_host,
                          wire::Channel* reader) {
  wire::Placements& placements = *lookup_answer_.mutable_placements();
  placements.Clear();
  const size_t manifest_bytes = Lookup(call.lookup(), reader_host, reader, placements);
  Send(peer, call.id(), lookup_answer_);
  if (manifest_bytes > wire::kLargeFrameBytes) lookup_answer_.Clear();
}

// The manifests in the answer are charged to `reader`. Without one, the answer has none. Gives their size.
size_t Server::Lookup(const wire::Lookup& lookup, const std::string& reader_host, wire::Channel* reader,
                      wire::Placements& placements) {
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
  return manifest_bytes;
}

void Server::Spread(const wire::Spread& spread, const std::string& reader_host, const Respond& respond) {
  wire::Lookup lookup;
  lookup.add_keys()->set_key(spread.key());
  wire::SetVersion(lookup.mutable_keys(0)->mutable_known(), wire::VersionOf(spread.read().version()));
  auto answer = [this, lookup, reader_host, respond](const NodeInfo* assigned) {
    wire::Message message;
    Lookup(lookup, reader_host, nullptr, *message.mutable_placements());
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
  if (shards_->logs_stalled())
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
  const size_t longest = call.has_list() ? kMaxKeyBytes : kMaxClearedPrefixBytes;
  if (prefix.starts_with('/') ||
      (!whole_namespace &&
       (!IsQualifiedKey(prefix) || prefix.size() > NamespaceOf(prefix).size() + 1 + longest)))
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

void Server::HandleObjectCall(const wire::ObjectCall& call, const Respond& respond) {
  if (!IsQualifiedKey(call.key()) || call.pin_ms() > wire::ToPinMillis(kMaxPin) ||
      !wire::ObjectCall::Kind_IsValid(call.kind()))
    return respond(wire::ResponseMessage(wire::INVALID, "the request is malformed"));
  if (membership_->ledger_lost()) return respond(NoLedger());
  Shard* shard = shards_->ForKey(call.key());
  if (shard == nullptr || shard->closing() || !membership_->confirmed() || membership_->waking())
    return respond(wire::ResponseMessage(wire::RETRY, "the key's shard has no confirmed owner"));
  shard->CallAbout(call, respond);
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

bool Server::HasInventory(const std::string& key, Incarnation node) {
  Shard* shard = shards_->ForKey(key);
  const NodeInfo* known = roster_.FindIncarnation(node);
  return shard != nullptr && known != nullptr &&
         shard->tenure().attachments().StateOf(known->id) == Attachment::kSynced;
}

}  // namespace rangewell::meta
