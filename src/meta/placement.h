// Chooses the nodes for new replicas.
#pragma once

#include <functional>
#include <vector>

#include "meta/roster.h"

namespace rangewell::meta {

bool CanTake(const NodeInfo& node, uint64_t size);

// Chooses up to `count` nodes that `allowed` accepts, each in a failure domain of its own that is not one
// of those of `beside`, and counts `size` against each.
std::vector<NodeInfo*> ChooseNodes(io::Loop& loop, Roster& roster, uint64_t size, size_t count,
                                   const std::vector<NodeInfo*>& beside,
                                   const std::function<bool(const NodeInfo&)>& allowed);

}  // namespace rangewell::meta
