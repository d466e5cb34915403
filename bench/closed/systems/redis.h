// Redis, read by pipelined GETRANGE. journal/peers.md has the settings that were tried.
#pragma once

#include <memory>

#include "closed/systems/system.h"

namespace rangewell::bench {

std::unique_ptr<System> StartRedis(const Deployment& deployment);

}  // namespace rangewell::bench
