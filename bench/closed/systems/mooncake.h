// Mooncake Store from PyPI, over TCP, read by get_into_ranges. journal/peers.md has the settings tried.
#pragma once

#include <memory>

#include "closed/shared_memory.h"
#include "closed/systems/system.h"

namespace rangewell::bench {

std::unique_ptr<System> StartMooncake(const Deployment& deployment, const SharedMemory& memory);

}  // namespace rangewell::bench
