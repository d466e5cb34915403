// Chooses the nodes for new replicas.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "meta/roster.h"

namespace rangewell::meta {

bool CanTake(const NodeInfo& node, uint64_t size);

struct Vacancies {
  uint64_t size = 0;
  size_t count = 0;
  std::vector<NodeInfo*> beside;  // The nodes that have the object already.
  std::string writer_host;        // Empty for a repair.
  std::function<bool(const NodeInfo&)> allowed;
};

// Chooses up to `count` nodes, each in a failure domain of its own, and counts `size` against each.
// `meta_servers` share the pool's keys, and each balances its own.
std::vector<NodeInfo*> ChooseNodes(io::Loop& loop, Roster& roster, int meta_servers, Vacancies vacancies);

}  // namespace rangewell::meta
