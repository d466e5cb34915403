// Founding a pool, for `init` and `up`.
#pragma once

#include <functional>

#include "cli/commands.h"

namespace rangewell::cli {

// Tries again for as long as the ledger is away, the timeout has not passed, and `keep_trying` says ok.
Status FoundPool(const InitOptions& options, const std::function<Status()>& keep_trying);

}  // namespace rangewell::cli
