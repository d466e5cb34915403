#pragma once

#include "io/asio_loop.h"

namespace rangewell::io {

// Loop::Listen for real loops. The workers are AsioLoops too.
Result<std::unique_ptr<Listener>> ListenOnTcp(AsioLoop& loop, const std::string& address,
                                              std::vector<Loop*> workers, Loop::AcceptCallback on_accept);

}  // namespace rangewell::io
