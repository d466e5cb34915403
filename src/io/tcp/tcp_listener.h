#pragma once

#include "io/epoll_loop.h"

namespace rangewell::io {

// Loop::Listen for real loops. The workers are EpollLoops too.
Result<std::unique_ptr<Listener>> ListenOnTcp(EpollLoop& loop, const std::string& address,
                                              std::vector<Loop*> workers, Loop::AcceptCallback on_accept);

}  // namespace rangewell::io
