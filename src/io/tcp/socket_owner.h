// Asks the kernel which user is at the other end of a TCP connection within this host.
#pragma once

#include <sys/types.h>

#include "io/endpoint.h"

namespace rangewell::io {

// Who made the socket that is connected `from` one address `to` the other. Nobody, if no process here has it
// open. The second is slow, and is for kernels without sock_diag, such as gVisor's.
std::optional<uid_t> OwnerBySockDiag(const Endpoint& from, const Endpoint& to);
std::optional<uid_t> OwnerByProc(const Endpoint& from, const Endpoint& to);
// By whichever of those works here.
std::optional<uid_t> UserAtOtherEnd(int socket);

// Whose listener a connection to this address of this host would reach. None if the kernel will not say.
std::optional<uid_t> UserListeningAt(const Endpoint& address);

}  // namespace rangewell::io
