// Which pool a command means. A flag, an address and a secret may each say so.
#pragma once

#include <cstdint>

#include "access/credentials.h"
#include "rangewell/status.h"

namespace rangewell::cli {

// Each is 0 if it names none, and so is the result if none does. They must agree.
Result<uint64_t> ChoosePoolId(uint64_t by_flag, uint64_t by_address, const access::Keys& keys);
// The same for a server, which must be told.
Result<uint64_t> RequirePoolId(uint64_t by_flag, uint64_t by_address, const access::Keys& keys);

}  // namespace rangewell::cli
