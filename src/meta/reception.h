// What the nodes that dial this server make of its pool.
//
// A server cannot tell a wiped ledger from one that it was given by mistake. The nodes can: see
// node/allegiance.h.
#pragma once

#include <map>

#include "wire/messages.pb.h"

namespace rangewell::meta {

class Reception {
 public:
  struct Count {
    size_t joined = 0;
    size_t willing = 0;  // Those that have no pool yet are among these, unless they prefer another.
    size_t refusing = 0;

    // The nodes belong to another pool, so this server's answers would be wrong for their clients.
    bool disowned() const { return joined == 0 && refusing > 0 && refusing >= willing; }
    bool welcome() const { return joined + willing > 0 && !disowned(); }
  };

  // These two say whether anything has changed.
  bool Note(uint64_t peer, const wire::NodePulse& pulse) {
    const View view{pulse.pool_id(), pulse.other_pool(), pulse.stance()};
    const auto [known, added] = views_.try_emplace(peer, view);
    return added || std::exchange(known->second, view) != view;
  }
  bool Forget(uint64_t peer) { return views_.erase(peer) > 0; }

  Count Of(uint64_t pool_id) const {
    Count count;
    for (const auto& [peer, view] : views_) {
      count.joined += view.pool_id != 0 && view.pool_id == pool_id ? 1 : 0;
      const bool refuses = view.Takes(wire::NodePulse::REFUSES, pool_id);
      count.willing +=
          (view.pool_id == 0 && !refuses) || view.Takes(wire::NodePulse::WILLING, pool_id) ? 1 : 0;
      count.refusing += refuses ? 1 : 0;
    }
    return count;
  }

  bool Refuses(uint64_t peer, uint64_t pool_id) const {
    return views_.at(peer).Takes(wire::NodePulse::REFUSES, pool_id);
  }

 private:
  struct View {
    uint64_t pool_id;
    uint64_t other_pool;
    wire::NodePulse::Stance stance;

    bool operator==(const View&) const = default;
    bool Takes(wire::NodePulse::Stance taken, uint64_t towards) const {
      return stance == taken && other_pool == towards && pool_id != towards;
    }
  };

  std::map<uint64_t, View> views_;  // By peer.
};

}  // namespace rangewell::meta
