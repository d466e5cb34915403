// Notes in the pool's map that the ledger has gone back, or is a copy. A log that was last judged before
// that is trusted only if all its members are heard. A wipe needs no note, since it leaves no logs.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "wire/messages.pb.h"

namespace rangewell::meta {

class RestoreWatch {
 public:
  // The ledger no longer has this map. With `served`, this server had opened shards under it.
  void Lost(const wire::PoolMap& map, bool served) {
    if (map.pool_id() != 0) lost_ = LostMap{map.pool_id(), map.founding(), map.restores(), served};
    least_ = 0;
  }

  void Found(const wire::PoolMap& map, uint64_t ledger_id) {
    ledger_id_ = ledger_id;
    const bool seen_before = !foundings_.insert(map.founding()).second;
    const std::optional<LostMap> lost = std::exchange(lost_, std::nullopt);
    if (!lost || lost->pool != map.pool_id()) return;
    if (lost->founding == map.founding()) {
      least_ = lost->restores + 1;  // So servers that have seen the same restore count it once.
    } else if (lost->served && seen_before) {
      least_ = map.restores() + 1;
    }
  }

  void Amend(wire::PoolMap& next) const {
    const bool copied = ledger_id_ != 0 && next.ledger_id() != 0 && next.ledger_id() != ledger_id_;
    next.set_restores(std::max(least_, next.restores() + (copied ? 1 : 0)));
    if (ledger_id_ != 0) next.set_ledger_id(ledger_id_);
  }

 private:
  struct LostMap {
    uint64_t pool = 0;
    uint64_t founding = 0;
    uint64_t restores = 0;
    bool served = false;
  };

  std::optional<LostMap> lost_;
  std::set<uint64_t> foundings_ = {0};  // An operator's is a pool's first.
  uint64_t least_ = 0;
  uint64_t ledger_id_ = 0;
};

}  // namespace rangewell::meta
