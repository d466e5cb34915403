// Which namespace gives way when the allowance for keys, attributes and tables is full.
//
// The allowance is in proportion to the arena, so each page that a namespace holds entitles it to a little.
// The one that is furthest over that comes first. Large objects are never over, so they do not pay for
// others' attributes or tiny objects, however many namespaces those are spread over.
#pragma once

#include <map>
#include <ranges>

#include "storage/eviction/eviction_order.h"

namespace rangewell::storage {

class AllowanceShares {
 public:
  explicit AllowanceShares(size_t allowance_per_page) : allowance_per_page_(allowance_per_page) {}

  // For each published replica, by the mark of its namespace. The group lasts while that has any.
  EvictionOrder::Group& Add(uint64_t mark, size_t pages, size_t overhead);
  void Remove(uint64_t mark, size_t pages, size_t overhead);

  auto FurthestOverFirst() const { return by_excess_ | std::views::reverse | std::views::values; }

 private:
  struct Share {
    size_t replicas = 0;
    int64_t excess = 0;
    EvictionOrder::Group group;
  };

  int64_t Excess(size_t pages, size_t overhead) const;

  const size_t allowance_per_page_;
  std::map<uint64_t, Share> shares_;
  std::map<std::pair<int64_t, uint64_t>, EvictionOrder::Group*> by_excess_;  // And then by mark.
};

}  // namespace rangewell::storage
