// Some of a node's replicas, by namespace and then by when they had last been used as they were added.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <tuple>
#include <vector>

#include "storage/index/replica.h"

namespace rangewell::storage {

// Its user has a lock around it.
class AgeOrder {
 public:
  static constexpr int kMaxPassedOver = 1024;

  // Each does nothing if that is so already.
  void Add(Replica& replica) {
    if (used_.emplace(replica.version, replica.last_used).second)
      order_.emplace(Place{replica.mark(), replica.last_used, replica.version}, &replica);
  }
  void Remove(const Replica& replica) {
    if (const auto used = used_.extract(replica.version))
      order_.erase(Place{replica.mark(), used.mapped(), replica.version});
  }

  // Null if the namespace has none, or its first few must all be passed over.
  Replica* Oldest(uint64_t mark, absl::FunctionRef<bool(const Replica&)> pass_over) const {
    auto next = order_.lower_bound(Place{mark, Time::min(), Version()});
    for (int left = kMaxPassedOver; left > 0 && next != order_.end() && next->second->mark() == mark;
         --left, ++next) {
      if (!pass_over(*next->second)) return next->second;
    }
    return nullptr;
  }
  Replica* Oldest(uint64_t mark) const {
    return Oldest(mark, [](const Replica&) { return false; });
  }

  // Those of a namespace's first few that have been used since they were added move back to where they now
  // belong. Says whether any did. Only places from before `added_before` change, or reads could keep it true.
  bool Refresh(uint64_t mark, Time added_before) {
    std::vector<Replica*> used;
    auto next = order_.lower_bound(Place{mark, Time::min(), Version()});
    for (int left = kMaxPassedOver; left > 0 && next != order_.end() && next->second->mark() == mark;
         --left, ++next) {
      const Time added = std::get<Time>(next->first);
      if (added < added_before && added < next->second->last_used) used.push_back(next->second);
    }
    for (Replica* replica : used) Remove(*replica), Add(*replica);
    return !used.empty();
  }

 private:
  using Place = std::tuple<uint64_t, Time, Version>;

  absl::btree_map<Version, Time> used_;
  absl::btree_map<Place, Replica*> order_;
};

}  // namespace rangewell::storage
