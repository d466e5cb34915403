// The floor: what moving the same bytes costs with no lookup, no checksum and no deadline.
#pragma once

#include <memory>

#include "closed/systems/system.h"

namespace rangewell::bench {

// Load sends an object to the servers of its copies, one after the other. Tune chooses between sending with a
// copy and without.
std::unique_ptr<System> StartFloor(const Deployment& deployment);

}  // namespace rangewell::bench
