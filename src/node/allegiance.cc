#include "node/allegiance.h"

#include <algorithm>

#include "base/limits.h"

namespace rangewell::node {
namespace {

// A wipe leaves the old pool's servers confirmed for a moment, and never for this long.
constexpr Duration kLongestOverlap = kConfirmedFor + kPulseInterval;
// A new pool waits longer than this anyway.
constexpr Duration kOverAfter = kLease;
// If servers start on both copies, the nodes should all have heard the old one's by then.
constexpr Duration kFollowMoveAfter = 2 * kPulseInterval;
constexpr size_t kMaxRemembered = 256;

}  // namespace

void Allegiance::Heard(const wire::MetaPulse& pulse, Time now) {
  if (pulse.pool_id() == 0) return;
  if (pulse.pool_id() != pool_id_) {
    if (others_.size() >= kMaxRemembered) others_.erase(others_.begin());
    others_.try_emplace(pulse.pool_id(), Other{now});
  } else if (pulse.site() != site_) {
    if (copies_.size() >= kMaxRemembered) copies_.erase(copies_.begin());
    copies_.try_emplace(pulse.site(), now);
  } else if (pulse.confirmed()) {
    NoteLedger(pulse);
    if (!pulse.disowned()) served_to_ = std::max(served_to_, pulse.revision());
    alive_at_ = std::max(alive_at_, Time(Duration(pulse.node_clock_ns())));
    for (auto& [id, other] : others_) other.stranger |= alive_at_ > other.first_heard + kLongestOverlap;
  }
}

Allegiance::Stance Allegiance::StanceTo(const wire::MetaPulse& pulse, Time now) const {
  if (pool_id_ == 0 || Follows(pulse)) return wire::NodePulse::WILLING;
  if (pulse.pool_id() == pool_id_) {
    const auto lacks_nothing = [&](const wire::Move& move) {
      return move.from() == site_ && move.revision() >= served_to_;
    };
    if (std::ranges::none_of(pulse.moves(), lacks_nothing)) return wire::NodePulse::REFUSES;
    const auto copy = copies_.find(pulse.site());
    const bool waited = copy != copies_.end() && now >= copy->second + kFollowMoveAfter;
    return waited ? wire::NodePulse::WILLING : wire::NodePulse::UNDECIDED;
  }
  const auto other = others_.find(pulse.pool_id());
  if (other == others_.end()) return wire::NodePulse::UNDECIDED;
  const bool same_ledger = std::ranges::any_of(ledger_, [&](const auto& of_server) {
    return std::ranges::find_first_of(pulse.ledger(), of_server.second) != pulse.ledger().end();
  });
  if (!same_ledger || other->second.stranger) return wire::NodePulse::REFUSES;
  if (left_.contains(pulse.pool_id())) return wire::NodePulse::HAS_LEFT;
  if (!pulse.replaces()) return wire::NodePulse::STAYS;
  return now < alive_at_ + kOverAfter ? wire::NodePulse::UNDECIDED : wire::NodePulse::WILLING;
}

void Allegiance::Follow(const wire::MetaPulse& pulse, Time now) {
  if (!Follows(pulse)) {
    ledger_.clear();
    if (left_.size() >= kMaxRemembered) left_.erase(left_.begin());
    if (pulse.pool_id() != pool_id_) left_.insert(pool_id_);
    pool_id_ = pulse.pool_id();
    site_ = pulse.site();
    served_to_ = pulse.revision();
    others_.erase(pool_id_);
    copies_.clear();
    alive_at_ = now;
  }
  NoteLedger(pulse);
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
