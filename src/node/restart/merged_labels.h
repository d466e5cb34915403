// One shard's state in a node whose replicas rest on several labels, and perhaps on its memory too.
#pragma once

#include "node/restart/kept.pb.h"
#include "wire/fields.h"

namespace rangewell::node {

inline Stamp LastLeaseOf(const kept::Shard& shard) { return wire::StampOf(shard.last_lease()); }

// The shard knows all that its latest label does, and may have missed any change since its earliest.
void Merge(kept::Shard& shard, const kept::Shard& label);
// The same for the pool's mark.
void MergeMark(kept::Control& control, const kept::Control& label);

}  // namespace rangewell::node
