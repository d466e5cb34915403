// Chooses the node for a repair's or a drain's copy, which never evicts anything.
#pragma once

#include "meta/index/catalog.h"

namespace rangewell::meta {

// Whether some node, in another failure domain than those `beside`, has room for a copy.
bool HasRoomFor(const Catalog& catalog, const Entry& entry, const std::vector<NodeInfo*>& beside);
// The same by the nodes' last reports, for those too that have been silent for no longer than a restart may
// take.
bool MayRegainRoomFor(const Catalog& catalog, const Entry& entry, const std::vector<NodeInfo*>& beside);

// Null if there is no room, or if the nodes that suit best have enough to do for now. After
// kRepairPatience, any node with room will do.
NodeInfo* ChooseRepairTarget(const Catalog& catalog, const Entry& entry, const std::vector<NodeInfo*>& beside,
                             Time waiting_since);

bool OnlyDoubtedNodesSuit(const Catalog& catalog, const Entry& entry, const std::vector<NodeInfo*>& beside);

}  // namespace rangewell::meta
