// What the nodes that dial this server make of its pool.
//
// A server cannot tell a wiped ledger from one that it was given by mistake. The nodes can: see
// node/allegiance.h.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "base/time.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

// When the node was last in its pool's service.
inline Time ServedAt(const wire::NodePulse& pulse, Time now) {
  constexpr uint64_t kLongestIdleMicros = uint64_t{1} << 50;  // Decades. More could overflow.
  if (pulse.idle_us() == 0) return kLongAgo;
  return now - std::chrono::microseconds(std::min(pulse.idle_us(), kLongestIdleMicros));
}

class Reception {
 public:
  struct Count {
    size_t joined = 0;
    size_t willing = 0;
    size_t newcomers = 0;  // Those of the willing that have no pool yet, and prefer no other.
    size_t refusing = 0;
    size_t rivals = 0;          // Those of the refusing that follow another copy of the same ledger.
    size_t staying = 0;         // Those of the refusing whose own ledger may come back to this one's address.
    size_t moving = 0;          // Those that have yet to follow the ledger here.
    uint64_t revision = 0;      // The furthest that any had heard the ledger go when it came.
    Time served_at = kLongAgo;  // The latest that any had been in this pool's service when it came.
    // The pools that the map does not know to be earlier, of the nodes whose ledger had this address.
    std::set<uint64_t> other_pools;
    Time other_served_at = kLongAgo;
    bool left = false;  // One of those nodes has left this pool for a later one.

    // The nodes belong to another pool, so this server's answers would be wrong for their clients. Of two
    // copies of one ledger, only that with most of the nodes may serve.
    bool disowned() const {
      const bool refused = (refusing > 0 && refusing >= willing) || (staying > 0 && willing == newcomers);
      return (joined == 0 && refused) || (rivals > 0 && rivals >= joined);
    }
    bool welcome() const { return joined + willing > 0 && !disowned(); }
  };

  // These two say whether anything has changed.
  bool Note(uint64_t peer, const wire::NodePulse& pulse, Time now) {
    const View view{pulse.pool_id(), pulse.site(), pulse.other_pool(), pulse.stance()};
    const auto [known, added] = peers_.try_emplace(peer);
    if (!added && known->second.view == view) return false;
    known->second = {view, pulse.revision(), ServedAt(pulse, now)};
    return true;
  }
  bool Forget(uint64_t peer) { return peers_.erase(peer) > 0; }

  Count Of(const wire::PoolMap& map) const {
    Count count;
    for (const auto& [id, peer] : peers_) {
      const View& view = peer.view;
      count.joined += view.Follows(map) ? 1 : 0;
      if (view.Follows(map)) {
        count.revision = std::max(count.revision, peer.revision);
        count.served_at = std::max(count.served_at, peer.served_at);
      }
      const bool refuses = view.Refuses(map);
      const bool newcomer = view.pool_id == 0 && !refuses;
      count.newcomers += newcomer ? 1 : 0;
      count.willing += newcomer || view.Takes(wire::NodePulse::WILLING, map) ? 1 : 0;
      count.refusing += refuses ? 1 : 0;
      count.staying += view.Stays(map) ? 1 : 0;
      if (view.IsElsewhere(map)) ++(refuses ? count.rivals : count.moving);
      if (view.HadTheAddressOf(map) && std::ranges::count(map.earlier_pools(), view.pool_id) == 0) {
        count.other_pools.insert(view.pool_id);
        count.left |= view.Takes(wire::NodePulse::HAS_LEFT, map);
        count.other_served_at = std::max(count.other_served_at, peer.served_at);
      }
    }
    return count;
  }

  // It refuses the pool, or has not followed its ledger's move.
  bool IsStranger(uint64_t peer, const wire::PoolMap& map) const {
    const View& view = peers_.at(peer).view;
    return view.Refuses(map) || view.IsElsewhere(map);
  }

 private:
  struct View {
    uint64_t pool_id;
    uint64_t site;
    uint64_t other_pool;
    wire::NodePulse::Stance stance;

    bool operator==(const View&) const = default;
    bool Follows(const wire::PoolMap& map) const {
      return pool_id != 0 && pool_id == map.pool_id() && site == map.site();
    }
    bool IsElsewhere(const wire::PoolMap& map) const {
      return pool_id != 0 && pool_id == map.pool_id() && site != map.site();
    }
    bool Stays(const wire::PoolMap& map) const {
      return Takes(wire::NodePulse::STAYS, map) || Takes(wire::NodePulse::HAS_LEFT, map);
    }
    bool Refuses(const wire::PoolMap& map) const {
      return Takes(wire::NodePulse::REFUSES, map) || Stays(map);
    }
    bool HadTheAddressOf(const wire::PoolMap& map) const {
      return pool_id != 0 && pool_id != map.pool_id() &&
             (Takes(wire::NodePulse::UNDECIDED, map) || Takes(wire::NodePulse::WILLING, map) || Stays(map));
    }
    bool Takes(wire::NodePulse::Stance taken, const wire::PoolMap& towards) const {
      return stance == taken && other_pool == towards.pool_id() && other_pool != 0 && !Follows(towards);
    }
  };
  struct Peer {
    View view;
    uint64_t revision;
    Time served_at;
  };

  std::map<uint64_t, Peer> peers_;
};

}  // namespace rangewell::meta
