// Adds up the nodes' figures for each namespace and each tier.
#pragma once

#include "access/grant.h"
#include "meta/roster.h"

namespace rangewell::meta {

// It leaves out the namespaces that `grant` does not name.
void AddFigures(const std::deque<NodeInfo>& nodes, const wire::PoolMap& map, const access::Grant& grant,
                wire::Description& description);

}  // namespace rangewell::meta
