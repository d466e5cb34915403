// Tells a server that has just started when those of an earlier release have stopped using the ledger.
//
// Its first write shuts them out for good: see StoredMap. So until then it writes nothing, and does them no
// harm. A meta server that is halted, or has lost the ledger, writes nothing either, and yet keeps its nodes
// serving. So the nodes must have changed sides too.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/limits.h"
#include "meta/ownership/stored_map.h"

namespace rangewell::meta {

class EarlierServers {
 public:
  void NoteNode(const std::string& address, bool of_this_release, Time now) {
    if (nodes_.size() < kMaxNodes || nodes_.contains(address)) nodes_[address] = {of_this_release, now};
  }

  // For each poll. One that was killed stays a member, and is given far longer than at a takeover, since
  // there is no way back. Only time in which this server could read the ledger counts.
  bool HaveStopped(const wire::PoolMap& map, const ledger::Page& page, Time now) {
    const Duration watched = now - std::max(std::exchange(last_poll_, now), now - 2 * kRenewalInterval);
    unchanged_for_ = std::exchange(cells_, page.cells) == page.cells ? unchanged_for_ + watched : 0s;
    std::erase_if(nodes_, [&](const auto& node) { return node.second.heard < now - kLeaseWait; });
    const size_t own = std::ranges::count_if(nodes_, [](const auto& node) { return node.second.own; });
    // Not all, since a host may have missed the upgrade.
    return own > 0 && 2 * own >= nodes_.size() && (map.members().empty() || unchanged_for_ >= kLeaseWait);
  }

 private:
  static constexpr size_t kMaxNodes = 16384;

  struct Node {
    bool own = false;
    Time heard;
  };

  std::map<std::string, Node> nodes_;  // By address.
  std::vector<ledger::Cell> cells_;
  Time last_poll_ = kLongAgo;
  Duration unchanged_for_{};
};

}  // namespace rangewell::meta
