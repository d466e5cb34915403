// Whether a pool's nodes can take a put with its default replicas, by its status.
#pragma once

#include <set>
#include <string_view>

#include "rangewell/types.h"

namespace rangewell::wire {

inline size_t DomainsThatTakePuts(const PoolStatus& pool) {
  std::set<std::string_view> domains;
  for (const NodeStatus& node : pool.nodes) {
    if (node.up && !node.draining) domains.insert(node.domain);
  }
  return domains.size();
}

}  // namespace rangewell::wire
