// The floor: what moving the same bytes costs with no lookup, no checksum and no deadline.
#pragma once

#include <memory>

#include "closed/system.h"

namespace rangewell::bench {

// Load sends an object to `copies` servers, one after the other. An object whose number is past the shape's
// takes the place of an earlier one.
std::unique_ptr<System> StartFloor(const Deployment& deployment, int copies = 1);

}  // namespace rangewell::bench
