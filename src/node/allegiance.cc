#include "node/allegiance.h"

#include <algorithm>
#include <tuple>

#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

// A wipe leaves the old pool's servers confirmed for a moment, and never for this long.
constexpr Duration kLongestOverlap = kConfirmedFor + kPulseInterval;
// A new pool waits longer than this anyway.
constexpr Duration kOverAfter = kLease;
constexpr size_t kMaxRemembered = 256;

}  // namespace

bool Allegiance::orphaned(Time now) const { return pool_id_ != 0 && now > alive_at_ + kSilenceLimit; }

void Allegiance::Heard(const wire::MetaPulse& pulse, Time now) {
  if (pulse.metas().empty()) return;
  const std::string& address = pulse.metas(0);
  std::erase_if(servers_, [&](const auto& server) {
    return now >= server.second.confirmed_until || server.second.address == address;
  });
  if (pulse.pool_id() == 0) return;
  const Time asked{Duration(pulse.node_clock_ns())};
  servers_[pulse.member()] = {
      address,       pulse.pool_id(),      {pulse.members().begin(), pulse.members().end()},
      pulse.nodes(), pulse.nodes_served(), asked + wire::FromMicros(pulse.confirmed_for_us())};

  if (pulse.pool_id() != pool_id_) {
    if (others_.size() >= kMaxRemembered) others_.erase(others_.begin());
    others_.try_emplace(pulse.pool_id(), OtherPool{now}).first->second.servers.insert(address);
  } else if (pulse.confirmed_for_us() > 0) {
    if (!IsOutranked(pulse.member(), now)) NoteLedger(pulse);
    alive_at_ = std::max(alive_at_, asked);
    // A pool whose servers have all gone over to this one is not alive beside it.
    for (auto& [id, other] : others_) other.servers.erase(address);
    std::erase_if(others_,
                  [](const auto& other) { return other.second.servers.empty() && !other.second.stranger; });
    for (auto& [id, other] : others_) other.stranger |= alive_at_ > other.first_heard + kLongestOverlap;
  }
}

Allegiance::Stance Allegiance::StanceTo(const wire::MetaPulse& pulse, Time now) const {
  if (pool_id_ == 0 || pulse.pool_id() == pool_id_)
    return IsOutranked(pulse.member(), now) ? wire::NodePulse::REFUSES : wire::NodePulse::WILLING;

  const auto other = others_.find(pulse.pool_id());
  if (other == others_.end()) return wire::NodePulse::UNDECIDED;
  if (!HasSameLedger(pulse) || other->second.stranger) return wire::NodePulse::REFUSES;
  if (pulse.generation() > generation_)
    return now < alive_at_ + kOverAfter ? wire::NodePulse::UNDECIDED : wire::NodePulse::WILLING;
  if (pulse.generation() == generation_ || !orphaned(now)) return wire::NodePulse::REFUSES;
  return left_.contains(pulse.pool_id()) ? wire::NodePulse::HAS_LEFT : wire::NodePulse::SUPERSEDES;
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
bool Allegiance::IsOutranked(uint64_t member, Time now) const {
  const auto self = servers_.find(member);
  if (self == servers_.end() || now >= self->second.confirmed_until) return false;
  return std::ranges::any_of(servers_, [&](const auto& other) {
    if (now >= other.second.confirmed_until || AreColleagues(member, other.first) ||
        (pool_id_ != 0 && other.second.pool_id != pool_id_))
      return false;
    const Following ours = FollowingOf(member, now);
    const Following theirs = FollowingOf(other.first, now);
    return std::tuple(theirs.nodes > 2 * ours.nodes, theirs.nodes_served, theirs.members, theirs.highest_id) >
           std::tuple(ours.nodes > 2 * theirs.nodes, ours.nodes_served, ours.members, ours.highest_id);
  });
}

void Allegiance::Join(const wire::MetaPulse& pulse, Time now) {
  ledger_.clear();
  if (pool_id_ != 0) left_.insert(pool_id_);
  pool_id_ = pulse.pool_id();
  generation_ = pulse.generation();
  others_.erase(pool_id_);
  alive_at_ = now;
  NoteLedger(pulse);
}

bool Allegiance::HasSameLedger(const wire::MetaPulse& pulse) const {
  return std::ranges::any_of(ledger_, [&](const auto& of_server) {
    return std::ranges::find_first_of(pulse.ledger(), of_server.second) != pulse.ledger().end();
  });
}

// A server lists itself first, and then the pool's other members.
void Allegiance::NoteLedger(const wire::MetaPulse& pulse) {
  if (pulse.metas().empty()) return;
  std::erase_if(ledger_, [&](const auto& of_server) {
    return std::ranges::count(pulse.metas(), of_server.first) == 0;
  });
  ledger_[pulse.metas(0)] = {pulse.ledger().begin(), pulse.ledger().end()};
}

}  // namespace rangewell::node
