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
struct Hold {
  Version version;
  size_t pages = 0;
};

// The indices of the holds to end, so that the namespace of `wanted` can have its pages. A namespace loses a
// hold only while it holds more than that one then would, so nobody is pushed below an equal share.
std::vector<size_t> ChooseToPreempt(const std::vector<Hold>& holds, const Hold& wanted);

}  // namespace rangewell::storage
