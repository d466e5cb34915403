// How every client command reaches its pool.
#pragma once

#include <memory>

#include "cli/commands.h"
#include "rangewell/client.h"

namespace rangewell::cli {

Result<std::unique_ptr<Client>> Connect(const PoolOptions& pool);

}  // namespace rangewell::cli
