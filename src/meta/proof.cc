#include "meta/proof.h"

#include "base/ids.h"

namespace rangewell::meta {
namespace {

// A pool serves no sooner than a lease after the one before it. The rest is for the clocks' rates.
constexpr Duration kLeastGapBetweenPools = kLease / 2;
// By then a node has refused a pool that lives beside its own: see node/allegiance.h.
constexpr Duration kRefutedAfter = kConfirmedFor + 2 * kPulseInterval + kBeatInterval;

}  // namespace

void Proof::Begin(const wire::PoolMap& map, Time now) {
  began_ = now;
  had_nodes_ = map.most_domains() > 0;
  served_at_ = kLongAgo;
  overtaken_since_ = kNever;
  registered_.reset();
  proven_from_.reset();
}

// They add up, since a registry may be deleted during the wait.
void Proof::Registered(const std::set<uint64_t>& addresses) {
  if (proven_from_) return;
  if (!registered_) registered_.emplace();
  registered_->insert(addresses.begin(), addresses.end());
}

bool Proof::Weigh(const wire::PoolMap& map, const Reception::Count& count, Time now) {
  Served(map.settled() ? count.served_at : now);
  const bool overtaken = count.other_served_at > served_at_ + kLeastGapBetweenPools;
  overtaken_since_ = overtaken ? std::min(overtaken_since_, now) : kNever;
  if (proven_from_ || overtaken || !count.welcome()) return false;
  if (had_nodes_ && now >= served_at_ + kLease && !AllHaveHadTime(count, now)) return false;
  proven_from_ = count.revision;
  return true;
}

bool Proof::Refuted(const Reception::Count& count, Time now) const {
  return count.left && overtaken() && now >= overtaken_since_ + kRefutedAfter;
}

bool Proof::AllHaveHadTime(const Reception::Count& count, Time now) const {
  // A takeover lasts as long, so a pool that has only been down for a while loses no time.
  if (count.joined + count.willing > count.newcomers) return now >= began_ + kTakeoverWait;
  // Nodes that have just started know nothing. The others are gone if these have their addresses, and are
  // otherwise given up like any holder: after a lease in which this server has not been cut off.
  if (now < began_ + kLongestRedialPause + kPulseInterval) return false;
  if (now >= std::min(roster_.connected_since(), now) + kLease) return true;
  if (!registered_) return false;
  std::set<uint64_t> absent = *registered_;
  for (const NodeInfo& node : roster_.nodes()) absent.erase(StableHash(node.address()));
  return absent.empty();
}

}  // namespace rangewell::meta
