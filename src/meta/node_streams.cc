#include "meta/node_streams.h"

#include <spdlog/spdlog.h>

#include "wire/fields.h"
#include "wire/generation.h"

namespace rangewell::meta {
namespace {

wire::Admissions AdmissionsOf(const std::vector<uint64_t>& stocks, const wire::Admissions& all) {
  wire::Admissions theirs;
  for (const uint64_t name : stocks) {
    if (std::ranges::binary_search(all.proved(), name)) theirs.add_proved(name);
    if (std::ranges::binary_search(all.kept(), name)) theirs.add_kept(name);
    if (std::ranges::binary_search(all.dropped(), name)) theirs.add_dropped(name);
  }
  theirs.set_parent(all.parent());
  if (all.has_last_mark()) *theirs.mutable_last_mark() = all.last_mark();
  return theirs;
}

}  // namespace

// While there is no ledger to go by, any node may need a poll, and may know where an object is.
bool NodeStreams::Takes(const wire::NodeHeartbeat& heartbeat) const {
  const wire::PoolMap& map = parts_.membership.map();
  return parts_.membership.halted() || map.shards().empty() || !heartbeat.has_generation() ||
         (heartbeat.generation().id() == map.generation().id() && !heartbeat.doubted());
}

void NodeStreams::CloseOtherGenerations() {
  for (auto next = streams_.begin(); next != streams_.end();) {
    const auto& [peer, stream] = *next++;
    if (stream.node != nullptr && !Takes(stream.node->heartbeat))
      close_(peer, "it has yet to enter the pool's generation");
  }
}

// Says whether it is a node of this pool. Another learns from the answer that it is not, and says so.
bool NodeStreams::NoteSender(Stream& stream, const wire::NodeHeartbeat& heartbeat, bool is_first) {
  stream.clock_ns = heartbeat.clock_ns();
  if (is_first) stream.channel->LimitSilence(kSilenceLimit);
  parts_.membership.NoteRelease(heartbeat);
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
  stream.address = heartbeat.address();
  stream.incarnation = heartbeat.incarnation();
  if (heartbeat.has_generation()) parts_.membership.NoteGeneration(heartbeat.generation());
  stream.apart.clear();
  stream.has_unproved = false;
  for (const wire::Stock& stock : heartbeat.apart()) {
    parts_.membership.NoteGeneration(stock.generation());
    stream.apart.push_back(stock.name());
    stream.has_unproved |=
        stock.doubted() || stock.generation().id() != parts_.membership.map().generation().id();
  }
  return true;
}

void NodeStreams::TakeHeartbeat(uint64_t peer, wire::Channel& channel, const std::string& host,
                                wire::NodeHeartbeat& heartbeat) {
  Stream& stream = streams_[peer];
  const bool is_first = std::exchange(stream.channel, &channel) == nullptr;
  if (is_first) channel.TakeTurnsIn(parts_.shards.background(), Services::kNodeStreams);
  if (heartbeat.goodbye() || heartbeat.restarting()) return TakeFarewell(peer, heartbeat);
  const bool stranger = !NoteSender(stream, heartbeat, is_first) || !Takes(heartbeat);
  if (!streams_.contains(peer)) return;
  if (stream.node != nullptr && stranger) return close_(peer, "it is not in the pool's generation");
  if (stream.node != nullptr && stream.has_news && parts_.shards.IsOverdue(stream.node->id))
    return close_(peer, "it does not answer a shard's new owner");
  const bool enrols = stream.node == nullptr && !stranger && heartbeat.dialed() == config_.advertise;
  if (enrols && !Enrol(peer, host, heartbeat)) return close_(peer, "it cannot be enrolled");
  if (stream.node != nullptr) Pass(*stream.node, heartbeat);
  SendHeartbeat(peer);
}

void NodeStreams::TakeFarewell(uint64_t peer, const wire::NodeHeartbeat& farewell) {
  if (NodeInfo* node = streams_.at(peer).node) {
    if (farewell.goodbye() || farewell.only_disks()) {
      parts_.roster.SaidFarewell(*node, farewell.goodbye() ? NodeInfo::kGoodbye : NodeInfo::kLeftDisks);
    } else {
      parts_.roster.SaidRestarting(*node);
    }
    node->heartbeat.set_given_up(farewell.given_up());
    parts_.membership.RenewSoon();
  }
  close_(peer, farewell.goodbye() ? "it has been stopped" : "it is restarting");
}

bool NodeStreams::Enrol(uint64_t peer, const std::string& host, const wire::NodeHeartbeat& heartbeat) {
  NodeInfo* node = parts_.roster.Enrol(heartbeat.address(), heartbeat.incarnation());
  if (node == nullptr) return false;
  if (node->up()) close_(peer_of_[node->id], "it has opened a newer stream");
  peer_of_.resize(parts_.roster.id_limit());
  peer_of_[node->id] = peer;
  Stream& stream = streams_.at(peer);
  stream.node = node;
  stream.has_news = true;
  parts_.membership.set_nodes_up(parts_.roster.count_up() + 1);
  parts_.roster.Connected(*node, *stream.channel, host, heartbeat.uptime_us());
  if (!parts_.grants.RecordOf(node->id).in_latest_view) parts_.membership.RenewSoon();
  return true;
}

void NodeStreams::Pass(NodeInfo& node, wire::NodeHeartbeat& heartbeat) {
  parts_.membership.NoteNode(heartbeat);
  parts_.quotas.NoteHeartbeat(heartbeat, parts_.shards.copies_wait());
  const bool drain_begins = heartbeat.draining() && !node.draining();
  parts_.roster.TakeHeartbeat(node, std::move(heartbeat));
  parts_.grants.TakeHeartbeat(node);
  parts_.address_checks.Check(node);
  if (node.heartbeat.asks_poll() && parts_.grants.StayOf(node) == 0) parts_.polls.TakeHeartbeat(node);
  if (!drain_begins) return;
  parts_.quotas.StopCounting(node.id);
  parts_.shards.ReviewEntriesOf(node.id);
}

bool NodeStreams::IsEnrolled(uint64_t peer) const {
  const auto found = streams_.find(peer);
  return found != streams_.end() && found->second.node != nullptr;
}

void NodeStreams::Closed(uint64_t peer, const std::string& why) {
  const auto closed = streams_.extract(peer);
  NodeInfo* node = closed ? closed.mapped().node : nullptr;
  if (node == nullptr) return;
  spdlog::warn("lost the node {}: {}", node->address(), why);
  peer_of_[node->id] = 0;
  parts_.membership.set_nodes_up(parts_.roster.count_up() - 1);
  bool listing = false;
  parts_.shards.ForEach([&](Shard& shard) {
    const Attachment::State state = shard.tenure().attachments().StateOf(node->id);
    listing |= state != Attachment::kDetached && state != Attachment::kSynced;
  });
  node->inventories_broken += listing ? 1 : 0;
  parts_.shards.NodeDown(node->id);
  parts_.quotas.StopCounting(node->id);
  parts_.roster.Disconnected(*node);
  parts_.grants.NodeDown();
}

// A node whose stream rests hears it from its watchers.
void NodeStreams::AnnounceMembers() {
  for (auto& [peer, stream] : streams_) {
    stream.knows_members = false;
    if (stream.node == nullptr || !stream.node->rests()) heartbeats_.Add(peer);
  }
}

void NodeStreams::AnnounceQuotas() {
  for (const auto& [peer, stream] : streams_) {
    if (stream.node != nullptr) heartbeats_.Add(peer);
  }
}

void NodeStreams::HeartbeatSoon(NodeId node) {
  if (node < peer_of_.size() && peer_of_[node] != 0) heartbeats_.Add(peer_of_[node]);
}

void NodeStreams::NewsSoon(NodeId node) {
  if (node >= peer_of_.size() || peer_of_[node] == 0) return;
  streams_.at(peer_of_[node]).has_news = true;
  heartbeats_.Add(peer_of_[node]);
}

void NodeStreams::SendHeartbeat(uint64_t peer) {
  const auto found = streams_.find(peer);
  if (found == streams_.end()) return;
  Stream& to = found->second;
  const wire::PoolMap& map = parts_.membership.map();
  wire::Message message;
  wire::MetaHeartbeat& reply = *message.mutable_meta_heartbeat();
  reply.set_pool_id(config_.pool_id);
  reply.set_control_version(wire::kControlVersion);
  if (!map.shards().empty()) *reply.mutable_generation() = map.generation();
  reply.set_shard_count(map.shards_size());
  if (!std::exchange(to.knows_members, true)) {
    reply.add_metas(config_.advertise);
    for (const wire::Member& member : map.members()) {
      if (member.address() != config_.advertise) reply.add_metas(member.address());
    }
  }
  reply.set_confirmed_for_us(wire::ToMicros(parts_.membership.confirmed_until() - loop_.Now()));
  reply.set_node_clock_ns(to.clock_ns);
  reply.set_unix_ms(loop_.UnixTime() / 1ms);
  if (!to.apart.empty()) *reply.mutable_admissions() = AdmissionsOf(to.apart, map.admissions());
  if (NodeInfo* node = to.node) {
    reply.set_unreachable(node->reach == NodeInfo::kUnreachable);
    reply.set_clock_ns(node->heartbeat_at.time_since_epoch().count());
    parts_.grants.FillHeartbeat(*node, reply);
    if (reply.has_mark()) reply.mutable_mark()->set_ledger(config_.ledger);
    if (parts_.shards.HasMarksFor(*node, to.entries_landed) || to.has_news) {
      reply.set_lists_shards(true);
      to.has_news = parts_.shards.FillHeartbeat(*node, reply);
    }
    parts_.quotas.FillHeartbeat(*node, reply);
    parts_.rests.FillHeartbeat(*node, /*busy=*/to.has_news, reply);
    if (!node->pending_uses.empty()) node->pending_uses.SendTo(*to.channel, node->rests());
  }
  to.channel->Send(message);
}

bool NodeStreams::TakeReport(uint64_t peer, wire::Message& message) {
  const auto found = streams_.find(peer);
  if (found == streams_.end() || found->second.node == nullptr) return false;
  NodeInfo& node = *found->second.node;
  found->second.has_news |= message.has_shard_reports();
  if (message.has_response()) parts_.roster.Answered(node, message.id(), *message.mutable_response());
  if (message.id() == 0 && message.response().has_item())
    parts_.shards.standby().TakeReport(node.id, message.response().item());
  for (const wire::ShardReport& report : message.shard_reports().reports())
    parts_.shards.TakeReport(node, report);
  if (message.has_vote()) parts_.polls.TakeVote(node, message.vote());
  if (message.has_inventory()) parts_.shards.TakeInventory(node.id, message.inventory());
  for (const wire::Losses::Loss& loss : message.losses().losses()) {
    if (Shard* shard = parts_.shards.ForKey(loss.key())) shard->TakeLoss(node.id, loss);
  }
  if (message.has_uses()) TakeUses(node, message.uses(), /*asks=*/message.id() != 0);
  for (const wire::QuotaUses::Use& use : message.quota_uses().uses())
    parts_.quotas.TakeUse(node, use, message.id());
  return true;
}

void NodeStreams::TakeUses(const NodeInfo& node, const wire::Uses& uses, bool asks) {
  std::set<NodeId> to_tell;
  if (asks) to_tell.insert(node.id);
  for (const wire::Uses::Use& use : uses.uses()) {
    if (use.for_holder() == 0) {
      if (Shard* shard = parts_.shards.ForKey(use.key())) shard->TakeUse(node.id, use, to_tell);
    } else if (const NodeInfo* holder = parts_.roster.FindIncarnation(use.for_holder());
               holder != nullptr && holder->up()) {
      parts_.roster[holder->id].pending_uses.Add(wire::VersionOf(use.version()), use.reads(), std::nullopt);
      if (!holder->congested()) to_tell.insert(holder->id);
    }
  }
  for (const NodeId id : to_tell) {
    NodeInfo& holder = parts_.roster[id];
    holder.pending_uses.SendTo(*holder.channel, holder.rests());
  }
}

void NodeStreams::AddTo(wire::ServerRoll& roll) const {
  for (const auto& [peer, stream] : streams_) {
    if (stream.address.empty()) continue;
    wire::ServerRoll::Node& node = *roll.add_nodes();
    node.set_peer(peer);
    node.set_address(stream.address);
    node.set_incarnation(stream.incarnation);
  }
}

void NodeStreams::CallRoll(uint64_t peer, const Respond& respond) {
  const auto found = streams_.find(peer);
  if (found == streams_.end() || found->second.address.empty())
    return respond(wire::ResponseMessage(wire::MISS));
  found->second.roll_call = {++last_roll_call_, respond};
  wire::Message call;
  call.set_id(last_roll_call_);
  call.mutable_roll_call();
  found->second.channel->Send(call);
}

void NodeStreams::TakeRoll(uint64_t peer, wire::Message& roll) {
  const auto found = streams_.find(peer);
  if (found == streams_.end()) return;
  if (auto& [id, asker] = found->second.roll_call; asker && id == roll.id())
    std::exchange(asker, nullptr)(std::move(roll));
}

std::set<std::string> NodeStreams::UnprovedNodes() const {
  std::set<std::string> nodes;
  for (const auto& [peer, stream] : streams_) {
    if (stream.has_unproved && parts_.membership.confirmed()) nodes.insert(stream.address);
  }
  return nodes;
}

}  // namespace rangewell::meta
