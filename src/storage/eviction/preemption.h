// Decides which transfers lose their memory when a write can get none.
//
// Memory that is being filled, awaits its commit or is being sent cannot be evicted. A tenant who stalls its
// transfers on purpose could therefore hold a whole node until their deadlines.
#pragma once

#include <cstdint>
#include <vector>

#include "rangewell/types.h"

namespace rangewell::storage {

// Pages that eviction cannot free. Its version tells its namespace.
struct PagesInUse {
  Version version;
  size_t pages = 0;
};

// The indices of the transfers to end, so that the namespace of `wanted` can have its pages. A namespace
// loses one only while it has more than that one then would, so nobody is pushed below an equal share.
std::vector<size_t> ChooseToPreempt(const std::vector<PagesInUse>& transfers, const PagesInUse& wanted);

}  // namespace rangewell::storage
