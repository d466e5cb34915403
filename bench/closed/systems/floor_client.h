// The client's side of the floor's two requests, on a blocking socket. Both return false if it broke.
#pragma once

#include <functional>

#include "closed/systems/socket.h"
#include "rangewell/types.h"

namespace rangewell::bench {

// `runs` and `offset` are places in the server's memory.
bool FloorRead(const Socket& socket, Range runs, Buffer into, bool zero_copy);
bool FloorWrite(const Socket& socket, uint64_t offset, ConstBuffer contents, bool zero_copy);

// Whether the floor should send without copying. `speed` tries one way, and returns more for a faster one.
bool ZeroCopyIsFaster(const std::function<double(bool zero_copy)>& speed);

}  // namespace rangewell::bench
