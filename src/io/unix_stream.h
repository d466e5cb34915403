// Connections within a host, over Unix sockets, which can carry file descriptors beside their bytes.
//
// A server's socket is named after the address that it advertises, in Linux's abstract namespace. So it needs
// no file and no setting, and is reached by just those processes that share the server's network namespace.
#pragma once

#include "io/epoll_loop.h"

namespace rangewell::io {

// These are EpollLoop's ConnectLocally and ListenLocally.
std::unique_ptr<Stream> ConnectToUnixSocket(EpollLoop& loop, const std::string& address);
Result<std::unique_ptr<Listener>> ListenOnUnixSocket(EpollLoop& loop, const std::string& address,
                                                     std::vector<Loop*> workers,
                                                     Loop::AcceptCallback on_accept);

}  // namespace rangewell::io
