// Accepts the connections of a listening socket of any family, and deals them out to loops.
#pragma once

#include "io/epoll_loop.h"

namespace rangewell::io {

// Runs on the worker, with that worker's index.
using OnAccepted = std::function<void(size_t index, EpollLoop& worker, Descriptor accepted)>;

// `bound` is a socket that does not block and has its address. Null, with errno set, if it cannot listen.
std::unique_ptr<Listener> StartAccepting(EpollLoop& loop, Descriptor bound, std::string address,
                                         std::vector<Loop*> workers, OnAccepted on_accepted);

}  // namespace rangewell::io
