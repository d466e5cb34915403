// When a put's data began to be made, if it says. See client/dated_puts.h.
#pragma once

#include <chrono>
#include <optional>

namespace rangewell::client {

using AsOf = std::optional<std::chrono::system_clock::time_point>;

}  // namespace rangewell::client
