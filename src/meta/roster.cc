#include "meta/roster.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/ids.h"
#include "meta/views/view_log.h"
#include "wire/rest.h"

namespace rangewell::meta {
namespace {

constexpr uint64_t kLongestUptimeMicros = uint64_t{1} << 50;  // Decades. More could overflow.
// One may fail for its object's or its source's sake.
constexpr int kMaxRepairsFailed = 3;

}  // namespace

bool Roster::young() const { return loop_.Now() < started_ + kReconnectTime; }

Time Roster::connected_since() const {
  return loop_.Now() < last_heartbeat_ + 2 * kHeartbeatInterval ? connected_since_ : kNever;
}

Time Roster::FoundAt() const {
  const Time since = connected_since();
  return found_ >= since ? found_ : std::min(since, loop_.Now()) + kReconnectTime;
}

// Since when the other members' renewals have been read without a gap, or now if there is one.
Time Roster::informed_since() const {
  return loop_.Now() < renewals_read_ + kSilenceLimit ? informed_since_ : loop_.Now();
}

void Roster::RenewalsWereRead() {
  informed_since_ = informed_since();
  renewals_read_ = loop_.Now();
  std::erase_if(heard_elsewhere_, [&](const auto& heard) { return renewals_read_ >= heard.second + kLease; });
}

Time Roster::SilentForALeaseAt(const NodeInfo& node) const {
  const bool gaps_count = node.succeeded() && connected_since() != kNever;
  const Time listening_since = std::min(connected_since(), gaps_count ? informed_since() : loop_.Now());
  return std::max(UnheardForALeaseAt(node), listening_since + kLease);
}

Time Roster::UnheardForALeaseAt(const NodeInfo& node) const {
  const Time now = loop_.Now();
  const auto elsewhere = heard_elsewhere_.find(node.name_hash);
  const Time silent_since = std::max({node.up() ? now : node.down_since,
                                      elsewhere != heard_elsewhere_.end() ? elsewhere->second : kLongAgo});
  return std::max(silent_since + kLease, informed_since() + kSilenceLimit);
}

// It ends a second before the node counts as down, so that the other servers' word is in by then.
bool Roster::Hears(const NodeInfo& node, Time now) {
  const Time since = now - 2 * kHeartbeatInterval;
  return node.up() && (node.heartbeat_at > since || node.LastHeard(now) > since);
}

bool Roster::IsOverdue(const NodeInfo& node) const {
  const Time now = loop_.Now();
  return node.up() && now > node.LastHeard(now) + kHeartbeatInterval + wire::kHeartbeatSlack;
}

std::vector<uint64_t> Roster::Heard() const {
  const Time now = loop_.Now();
  std::vector<uint64_t> heard;
  for (const NodeInfo& node : up_) {
    if (Hears(node, now)) heard.push_back(node.name_hash);
  }
  std::ranges::sort(heard);
  return heard;
}

const NodeInfo* Roster::FindRun(uint64_t name_hash) const {
  const auto found = by_name_hash_.find(name_hash);
  return found != by_name_hash_.end() ? &nodes_[found->second] : nullptr;
}

void Roster::HeardElsewhere(const std::vector<uint64_t>& nodes) {
  const Time now = loop_.Now();
  for (uint64_t name : nodes) {
    const auto known = by_name_hash_.find(name);
    if (known != by_name_hash_.end()) NoteAlive(nodes_[known->second]);
    if ((known == by_name_hash_.end() || !Hears(nodes_[known->second], now)) &&
        heard_elsewhere_.size() < kMaxNodes)
      heard_elsewhere_[name] = now;
  }
}

void Roster::NoteSucceeded(NodeInfo& node) {
  if (succeeded_.insert(node.id).second) node.succeeded_at = loop_.Now();
}

// Word of a run can arrive for a moment after it has ended.
void Roster::NoteAlive(NodeInfo& node) {
  if (loop_.Now() - kSilenceLimit < node.succeeded_at) return;
  node.succeeded_at = kNever;
  succeeded_.erase(node.id);
}

bool Roster::StrangerHeardElsewhere() const {
  return std::ranges::any_of(heard_elsewhere_, [&](const auto& heard) {
    return loop_.Now() < heard.second + kLease && !by_name_hash_.contains(heard.first);
  });
}

bool Roster::HeardOfLate(const NodeInfo& node) const {
  const auto elsewhere = heard_elsewhere_.find(node.name_hash);
  return node.up() || loop_.Now() < node.heartbeat_at + kSilenceLimit ||
         (elsewhere != heard_elsewhere_.end() && loop_.Now() < elsewhere->second + 2 * kRenewalInterval);
}

const NodeInfo* Roster::SuccessorOf(const NodeInfo& node) {
  const NodeInfo* successor = node.displaced && !node.up() ? Find(node.address()) : nullptr;
  return successor != nullptr && successor->up() ? successor : nullptr;
}

bool Roster::AnyRunAt(const std::string& address, const std::function<bool(const NodeInfo&)>& chosen) const {
  const auto runs = by_address_.find(address);
  return runs != by_address_.end() &&
         std::ranges::any_of(runs->second, [&](NodeId id) { return chosen(nodes_[id]); });
}

const NodeInfo* Roster::FindIncarnation(Incarnation incarnation) const {
  const auto found = by_incarnation_.find(incarnation);
  return found != by_incarnation_.end() && !nodes_[found->second].succeeded() ? &nodes_[found->second]
                                                                              : nullptr;
}

NodeInfo* Roster::Find(const std::string& address) {
  const auto found = holders_.find(address);
  return found != holders_.end() ? &nodes_[found->second] : nullptr;
}

wire::NodeName NodeInfo::Name() const {
  wire::NodeName name;
  name.set_address(address());
  name.set_incarnation(incarnation());
  return name;
}

NodeInfo* Roster::Enrol(const std::string& address, Incarnation run, bool logged) {
  if (const auto known = by_address_.find(address); known != by_address_.end()) {
    for (NodeId id : known->second) {
      if (nodes_[id].incarnation() == run) return &nodes_[id];
    }
  }
  // A node picks its own incarnation, and so could pass for another run, or for the nameless.
  const uint64_t name_hash = HashOf(address, run);
  if (name_hash == kNameless || by_name_hash_.contains(name_hash)) return nullptr;
  if (!logged && (enrolled_.size() >= kMaxNodes || address.empty() || address.size() > kMaxAddressBytes))
    return nullptr;

  if (free_.empty()) {
    free_.insert(static_cast<NodeId>(nodes_.size()));
    nodes_.emplace_back();
  }
  const NodeId id = by_address_[address].emplace_back(free_.extract(free_.begin()).value());
  NodeInfo& node = nodes_[id] = {.id = id};
  enrolled_.Add(node);
  ++enrolments_;
  node.heartbeat.set_address(address);
  node.heartbeat.set_incarnation(run);
  node.name_hash = name_hash;
  by_incarnation_[run] = by_name_hash_[node.name_hash] = node.id;
  AwardAddress(address);
  if (const NodeInfo* successor = SuccessorOf(node); successor != nullptr && successor->answering())
    NoteSucceeded(node);
  return &node;
}

// An old index may still suggest its address, which does no harm.
void Roster::Release(NodeInfo& node) {
  RW_CHECK(!node.up());
  const std::string address = node.address();
  by_incarnation_.erase(node.incarnation());
  by_name_hash_.erase(node.name_hash);
  succeeded_.erase(node.id);
  enrolled_.Remove(node);
  free_.insert(node.id);
  std::vector<NodeId>& runs = by_address_.at(address);
  std::erase(runs, node.id);
  holders_.erase(address);
  runs.empty() ? void(by_address_.erase(address)) : AwardAddress(address);
  node = {.id = node.id, .displaced = true};
  node.heartbeat.set_address(address);
}

// To the one that last answered at it, even while that is down, since it may only have stalled. Until one
// has, to the one that has been running longest, or else that was up last.
void Roster::AwardAddress(const std::string& address) {
  const std::vector<NodeId>& claimants = by_address_.at(address);
  const NodeId winner = std::ranges::max(claimants, {}, [&](NodeId id) {
    const NodeInfo& node = nodes_[id];
    return std::tuple(node.reach == NodeInfo::kReached, node.up(), node.reach == NodeInfo::kUntried,
                      node.up() ? loop_.Now() - node.started : node.down_since.time_since_epoch());
  });
  for (NodeId id : claimants) nodes_[id].displaced = id != winner;
  holders_[address] = winner;
}

void Roster::Checked(NodeInfo& node, bool answered) {
  for (NodeId id : by_address_.at(node.address())) {
    if (answered && id != node.id) NoteSucceeded(nodes_[id]);
  }
  // The fault may be this server's own, so a further miss counts only if another node has answered meanwhile.
  answers_ += answered ? 1 : 0;
  if (std::exchange(node.answers_at_check, answers_) == answers_ && node.reach != NodeInfo::kUntried &&
      node.checks_missed > 0)
    return;
  // One that waited in vain counts for those that would have been refused meanwhile.
  const auto missed = static_cast<int>(
      std::clamp(loop_.Now() - node.checked, kHeartbeatInterval, kSilenceLimit) / kHeartbeatInterval);
  node.checks_missed = answered ? 0 : std::min(node.checks_missed + missed, NodeInfo::kMaxChecksMissed);
  if (node.reach == NodeInfo::kReached && !node.out_of_reach()) return;
  const NodeInfo::Reach reach = answered ? NodeInfo::kReached : NodeInfo::kUnreachable;
  if (std::exchange(node.reach, reach) == reach) return;
  if (!answered) {
    spdlog::error("the node on {} does not answer at {}, and is given nothing to store until it does",
                  node.host, node.address());
  }
  for (NodeId id : by_address_.at(node.address())) {
    NodeInfo& other = nodes_[id];
    if (id == node.id) continue;
    if (answered && other.reach == NodeInfo::kReached) other.reach = NodeInfo::kUntried;
    if (!other.up() || (!answered && other.reach != NodeInfo::kReached)) continue;
    spdlog::error(
        "two nodes advertise {}, and the one on {} answers there. Stop the one on {}, or correct its "
        "--advertise",
        node.address(), (answered ? node : other).host, (answered ? other : node).host);
  }
  AwardAddress(node.address());
}

const std::vector<NodeInfo*>& Roster::OnHost(const std::string& host) const {
  static const std::vector<NodeInfo*> none;
  auto found = by_host_.find(host);
  return found != by_host_.end() ? found->second : none;
}

void Roster::Connected(NodeInfo& node, wire::Channel& channel, const std::string& host, uint64_t uptime_us) {
  node.was_long_unheard =
      !AnyRunAt(node.address(), [&](const NodeInfo& run) { return loop_.Now() < UnheardForALeaseAt(run); });
  node.channel = &channel;
  node.connected_at = loop_.Now();
  node.forgotten = false;
  node.farewell = NodeInfo::kNone;
  node.succeeded_at = kNever;
  succeeded_.erase(node.id);
  EndRestartAt(node.address());
  ++node.stream;
  up_.Add(node);
  ++changes_;
  node.started = loop_.Now() - std::chrono::microseconds(std::min(uptime_us, kLongestUptimeMicros));
  node.host = host;
  by_host_[host].push_back(&node);
  AwardAddress(node.address());
  if (!node.loses_large_packets()) return;
  wire::Order order;
  order.set_kind(wire::Order::SEND_PADDING);
  Send(node, std::move(order), [&node](const wire::Response* response) {
    if (response != nullptr) node.inventories_broken = 0;
  });
}

void Roster::TakeHeartbeat(NodeInfo& node, wire::NodeHeartbeat heartbeat) {
  connected_since_ = std::min(connected_since(), loop_.Now());
  last_heartbeat_ = node.heartbeat_at = loop_.Now();
  NoteAlive(node);
  heartbeat.set_address(node.address());
  heartbeat.set_incarnation(node.incarnation());
  node.name_spaces = std::exchange(*heartbeat.mutable_name_spaces(), {});
  node.hot = std::exchange(*heartbeat.mutable_hot(), {});
  node.heartbeat = std::move(heartbeat);
  node.assigned = 0;
  max_memory_ = std::max(max_memory_, node.heartbeat.memory());
}

void Roster::Disconnected(NodeInfo& node) {
  std::erase(by_host_[node.host], &node);
  if (by_host_[node.host].empty()) by_host_.erase(node.host);
  node.channel = nullptr;
  node.heartbeat_at =
      std::max(node.heartbeat_at, std::min(loop_.Now(), std::exchange(node.presumed_until, kLongAgo)));
  node.may_rest = false;
  up_.Remove(node);
  ++changes_;
  node.down_since = loop_.Now();
  node.pending_uses = {};
  AwardAddress(node.address());
  for (auto& [id, on_response] : std::exchange(node.orders, {})) on_response(nullptr);
}

// Its word may have been held up until after its successor has dialed.
void Roster::SaidRestarting(NodeInfo& node) {
  const auto succeeds = [&](NodeId id) {
    return id != node.id && nodes_[id].up() && nodes_[id].reach != NodeInfo::kUnreachable;
  };
  if (std::ranges::any_of(by_address_.at(node.address()), succeeds)) return;
  node.restart_began = loop_.Now();
  node.back_by = loop_.Now() + NodeInfo::kRestartAllowance;
}

void Roster::EndRestartAt(const std::string& address) {
  const auto found = by_address_.find(address);
  if (found == by_address_.end()) return;
  for (NodeId id : found->second) nodes_[id].back_by = kLongAgo;
}

void Roster::SaidFarewell(NodeInfo& node, NodeInfo::Farewell farewell) {
  node.farewell = farewell;
  ++goodbyes_;
}

std::shared_ptr<void> Roster::CountRepair(NodeInfo& node, uint64_t size) {
  ++node.repairs;
  node.repair_bytes += size;
  return {&node, [size](NodeInfo* target) {
            --target->repairs;
            target->repair_bytes -= size;
          }};
}

void Roster::Send(NodeInfo& node, wire::Order order, NodeInfo::OnResponse on_response) {
  wire::Message message;
  *message.mutable_order() = std::move(order);
  Send(node, message, std::move(on_response));
}

void Roster::Send(NodeInfo& node, wire::Message& order, NodeInfo::OnResponse on_response) {
  RW_CHECK(node.up());
  order.set_id(on_response ? ++last_order_ : 0);
  node.channel->Send(order);
  ++node.orders_sent;
  if (!on_response) return;
  if (const auto kind = order.order().kind(); kind == wire::Order::REPAIR || kind == wire::Order::VACATE) {
    ++node.queued_orders;
    on_response = [&node, answered = std::move(on_response)](wire::Response* response) {
      --node.queued_orders;
      answered(response);
    };
  }
  node.orders.emplace_hint(node.orders.end(), order.id(), std::move(on_response));
}

void Roster::Repaired(NodeInfo& node, wire::Answer answer) {
  const Time now = loop_.Now();
  if (answer == wire::OK) {
    // One copy shows that it can reach the others again, but not that it has ceased to be slow.
    if (std::exchange(node.repairs_failed, 0) == kMaxRepairsFailed) node.doubted_at = kLongAgo;
    return;
  }
  if (answer == wire::RETRY) return;
  if (answer != wire::BUSY) {  // Which means that it handed the repair back untried.
    node.repairs_failed = std::min(node.repairs_failed + 1, kMaxRepairsFailed);
    if (node.repairs_failed < kMaxRepairsFailed) return;
    if (answer == wire::UNAVAILABLE && !node.doubted(now)) {
      spdlog::warn(
          "the node {} keeps failing to copy replicas, so others are preferred. Can it reach the other "
          "nodes?",
          node.address());
    }
  }
  node.doubted_at = now;
}

void Roster::Answered(NodeInfo& node, uint64_t order, wire::Response& response) {
  if (response.node_used() > node.heartbeat.used()) {
    node.assigned -= std::min(node.assigned, response.node_used() - node.heartbeat.used());
  }
  node.heartbeat.set_used(response.node_used());
  *node.heartbeat.mutable_room() = response.node_room();
  node.spare_bytes = response.node_spare();
  if (auto waiting = node.orders.extract(order)) waiting.mapped()(&response);
  for (const uint64_t further : response.also_answers()) {
    if (auto waiting = node.orders.extract(further)) waiting.mapped()(&response);
  }
}

}  // namespace rangewell::meta
