// Tells a server that has just started when those of an earlier release have stopped using the ledger.
//
// Its first write shuts them out for good: see StoredMap. So until then it writes nothing, and does them no
// harm.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/limits.h"
#include "meta/ownership/stored_map.h"

namespace rangewell::meta {

class EarlierServers {
 public:
  // For each poll. One that was killed stays a member, and is given far longer than at a takeover, since
  // there is no way back. Only time in which this server could read the ledger counts.
  bool HaveStopped(const wire::PoolMap& map, const ledger::Page& page, Time now) {
    const Duration watched = now - std::max(std::exchange(last_poll_, now), now - 2 * kRenewalInterval);
    unchanged_for_ = std::exchange(cells_, page.cells) == page.cells ? unchanged_for_ + watched : 0s;
    return map.members().empty() || unchanged_for_ >= kLeaseWait;
  }

 private:
  std::vector<ledger::Cell> cells_;
  Time last_poll_ = kLongAgo;
  Duration unchanged_for_{};
};

}  // namespace rangewell::meta
