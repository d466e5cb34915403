// Finds the replicas in a store that a hold covers.
#pragma once

#include "node/store.h"

namespace rangewell::node {

Holds::Standing StandingOf(Store& store, const Replica& replica);
Holds::Standing StandingOf(Store& store, const Version& version);

// Moves `from` on to the shard's first replica that was put before that epoch, as far as `budget` allows.
// False if there is none.
bool MayHaveOlder(const Store& store, uint32_t shard, uint64_t epoch, Version& from, size_t budget);

}  // namespace rangewell::node
