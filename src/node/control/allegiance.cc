#include "node/control/allegiance.h"

#include <algorithm>
#include <tuple>

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

// A wipe leaves the old pool's servers confirmed for a moment, and never for this long.
constexpr Duration kLongestOverlap = kConfirmedFor + kHeartbeatInterval;
// A new pool waits longer than this anyway.
constexpr Duration kOverAfter = kLease;
constexpr Duration kAwaitLeaderFor = 30s;  // If it is dead, nothing is served meanwhile.
constexpr size_t kMaxRemembered = 256;

}  // namespace

Allegiance::Allegiance(const kept::Allegiance& saved)
    : pool_id_(saved.pool_id()),
      generation_(saved.generation()),
      founding_(saved.founding()),
      alive_at_(Duration(saved.alive_at_ns())),
      left_(saved.left().begin(), saved.left().end()) {
  for (const auto& ledger : saved.ledgers())
    ledger_[ledger.server()] = {ledger.addresses().begin(), ledger.addresses().end()};
  for (uint64_t pool : saved.strangers()) others_[pool] = {alive_at_, /*stranger=*/true};
}

kept::Allegiance Allegiance::Save() const {
  kept::Allegiance saved;
  saved.set_pool_id(pool_id_);
  saved.set_generation(generation_);
  saved.set_founding(founding_);
  saved.set_alive_at_ns(alive_at_.time_since_epoch().count());
  saved.mutable_left()->Assign(left_.begin(), left_.end());
  for (const auto& [server, addresses] : ledger_) {
    kept::Allegiance::Ledger& ledger = *saved.add_ledgers();
    ledger.set_server(server);
    ledger.mutable_addresses()->Assign(addresses.begin(), addresses.end());
  }
  for (const auto& [pool, other] : others_) {
    if (other.stranger) saved.add_strangers(pool);
  }
  return saved;
}

bool Allegiance::IsOrphanTo(const wire::MetaHeartbeat& heartbeat, Time now) const {
  const auto other = others_.find(heartbeat.pool_id());
  return pool_id_ != 0 && now > std::max(alive_at_, answered_at_) + kSilenceLimit && other != others_.end() &&
         !other->second.stranger;
}

bool Allegiance::IsStrangerTo(const wire::MetaHeartbeat& heartbeat) const {
  const auto other = others_.find(heartbeat.pool_id());
  return other != others_.end() && other->second.stranger;
}

void Allegiance::Heard(const wire::MetaHeartbeat& heartbeat, Time now) {
  if (heartbeat.metas().empty()) return;
  const std::string& address = heartbeat.metas(0);
  std::erase_if(servers_, [&](const auto& server) {
    return now >= server.second.confirmed_until || server.second.address == address ||
           std::ranges::count(heartbeat.stopped(), server.first) > 0;
  });
  if (heartbeat.pool_id() == 0) return;
  const Time asked{Duration(heartbeat.node_clock_ns())};
  servers_[heartbeat.member()] = {
      address,           heartbeat.pool_id(),      {heartbeat.members().begin(), heartbeat.members().end()},
      heartbeat.nodes(), heartbeat.nodes_served(), asked + wire::FromMicros(heartbeat.confirmed_for_us())};
  NoteLeadsOf(heartbeat.member(), now);

  if (heartbeat.pool_id() == pool_id_) answered_at_ = now;
  if (heartbeat.pool_id() != pool_id_) {
    if (others_.size() >= kMaxRemembered) others_.erase(others_.begin());
    OtherPool& other = others_.try_emplace(heartbeat.pool_id(), OtherPool{now}).first->second;
    other.servers.insert(address);
    other.generation = heartbeat.generation();
    other.has_served |= heartbeat.nodes_served() > 0;
    other.began_later |= heartbeat.saw_pool_begin() && heartbeat.confirmed_for_us() > 0;
  } else if (heartbeat.confirmed_for_us() > 0) {
    const uint64_t founding = founding_;
    if (!IsOutranked(heartbeat.member(), now)) NoteLedger(heartbeat);
    // A pool whose servers have all gone over to this one is not alive beside it. Nor need one be in whose
    // place this one has just been founded again.
    for (auto& [id, other] : others_) other.servers.erase(address);
    std::erase_if(others_, [&](const auto& other) {
      return (other.second.servers.empty() || founding != founding_) && !other.second.stranger;
    });
    WasAlive(asked);
  }
}

void Allegiance::Stopped(const std::string& server) {
  std::erase_if(leads_, [&](const auto& lead) { return lead.first.first == server; });
}

void Allegiance::WasAlive(Time at) {
  alive_at_ = std::max(alive_at_, at);
  for (auto& [id, other] : others_) other.stranger |= alive_at_ > other.first_heard + kLongestOverlap;
}

Allegiance::Stance Allegiance::StanceTo(const wire::MetaHeartbeat& heartbeat, bool empty, Time now) const {
  if (pool_id_ == 0 || heartbeat.pool_id() == pool_id_)
    return IsOutranked(heartbeat.member(), now) ? wire::NodeHeartbeat::REFUSES : wire::NodeHeartbeat::WILLING;

  const auto other = others_.find(heartbeat.pool_id());
  if (other == others_.end()) return wire::NodeHeartbeat::UNDECIDED;
  if (!HasSameLedger(heartbeat) || other->second.stranger) return wire::NodeHeartbeat::REFUSES;
  // A server may have founded it again on a stale node's word, and a pool that no operator made has no date.
  const bool later = generation_ > 0 ? heartbeat.generation() > generation_ : IsOrdered(heartbeat);
  const bool unranked =
      (generation_ == 0 || heartbeat.generation() == 0) && !left_.contains(heartbeat.pool_id());
  if (later || (unranked && empty && heartbeat.nodes_served() > 0 && IsOrphanTo(heartbeat, now)))
    return now < alive_at_ + kOverAfter ? wire::NodeHeartbeat::UNDECIDED : wire::NodeHeartbeat::WILLING;
  if (heartbeat.generation() >= generation_ || !IsOrphanTo(heartbeat, now))
    return wire::NodeHeartbeat::REFUSES;
  if (left_.contains(heartbeat.pool_id())) return wire::NodeHeartbeat::HAS_LEFT;
  return other->second.began_later ? wire::NodeHeartbeat::REFUSES : wire::NodeHeartbeat::SUPERSEDES;
}

// One that has just joined, or been expelled, is missing from only one of the two maps.
bool Allegiance::AreColleagues(uint64_t one, uint64_t other) const {
  return one == other || servers_.at(one).colleagues.contains(other) ||
         servers_.at(other).colleagues.contains(one);
}

Allegiance::Following Allegiance::FollowingOf(uint64_t member, Time now) const {
  Following following;
  for (const auto& [id, server] : servers_) {
    if (id != member && (now >= server.confirmed_until || !AreColleagues(member, id))) continue;
    following = {std::max(following.nodes, server.nodes),
                 std::max(following.nodes_served, server.nodes_served),
                 std::max(following.members, server.colleagues.size()), std::max(following.highest_id, id)};
  }
  return following;
}

// All nodes come to the same choice, and stay with servers that serve them unless others have far more nodes.
bool Allegiance::Following::Outranks(const Following& other) const {
  return std::tuple(nodes > 2 * other.nodes, nodes_served, members, highest_id) >
         std::tuple(other.nodes > 2 * nodes, other.nodes_served, other.members, other.highest_id);
}

// A server that any node refuses serves none, and so loses its leads. So nodes cannot hold out against each
// other.
void Allegiance::NoteLeadsOf(uint64_t member, Time now) {
  const Server& server = servers_.at(member);
  std::erase_if(leads_, [&](const auto& lead) {
    const uint64_t leader = lead.second.leader, other = lead.first.second;
    if (servers_.contains(leader) && servers_.contains(other) && AreColleagues(leader, other)) return true;
    return now >= lead.second.last_seen + kAwaitLeaderFor ||
           (lead.first.first == server.address && (leader != member || server.nodes_served == 0));
  });
  if (server.pool_id != pool_id_ || server.nodes_served == 0 || now >= server.confirmed_until) return;
  for (const auto& [id, other] : servers_) {
    if (other.pool_id != pool_id_ || now >= other.confirmed_until || AreColleagues(member, id)) continue;
    const Following following = FollowingOf(member, now);
    if (!following.Outranks(FollowingOf(id, now))) continue;
    Lead& lead = leads_.try_emplace({server.address, id}, Lead{member, now}).first->second;
    lead.last_seen = now;
    lead.following = following;
  }
}

// The leader counts as it last was, since it has few nodes for a moment when it is back.
bool Allegiance::IsPassedOver(uint64_t member, Time now) const {
  return std::ranges::any_of(leads_, [&](const auto& each) {
    const Lead& lead = each.second;
    return each.first.second == member && lead.last_seen > lead.first_seen + kLongestOverlap &&
           now < lead.last_seen + kAwaitLeaderFor && lead.following.Outranks(FollowingOf(member, now));
  });
}

bool Allegiance::IsOutranked(uint64_t member, Time now) const {
  const auto self = servers_.find(member);
  if (self == servers_.end()) return false;
  if (IsPassedOver(member, now)) return true;
  if (now >= self->second.confirmed_until) return false;
  return std::ranges::any_of(servers_, [&](const auto& other) {
    if (now >= other.second.confirmed_until || AreColleagues(member, other.first) ||
        (pool_id_ != 0 && other.second.pool_id != pool_id_))
      return false;
    return !IsPassedOver(other.first, now) &&
           FollowingOf(other.first, now).Outranks(FollowingOf(member, now));
  });
}

void Allegiance::Join(const wire::MetaHeartbeat& heartbeat, Time now) {
  ledger_.clear();
  if (pool_id_ != 0 && heartbeat.generation() > generation_) left_.insert(pool_id_);
  pool_id_ = heartbeat.pool_id();
  generation_ = heartbeat.generation();
  others_.erase(pool_id_);
  // This pool may have been founded in their place, so it is not yet known to be alive beside them.
  std::erase_if(others_, [&](const auto& other) {
    return !other.second.has_served && other.second.generation <= generation_ && !other.second.stranger;
  });
  alive_at_ = now;
  NoteLedger(heartbeat);
}

bool Allegiance::HasSameLedger(const wire::MetaHeartbeat& heartbeat) const {
  return std::ranges::any_of(ledger_, [&](const auto& of_server) {
    return std::ranges::find_first_of(heartbeat.ledger(), of_server.second) != heartbeat.ledger().end();
  });
}

// A server lists itself first, and then the pool's other members.
void Allegiance::NoteLedger(const wire::MetaHeartbeat& heartbeat) {
  founding_ = heartbeat.founding();
  if (heartbeat.metas().empty()) return;
  std::erase_if(ledger_, [&](const auto& of_server) {
    return std::ranges::count(heartbeat.metas(), of_server.first) == 0;
  });
  ledger_[heartbeat.metas(0)] = {heartbeat.ledger().begin(), heartbeat.ledger().end()};
}

}  // namespace rangewell::node
