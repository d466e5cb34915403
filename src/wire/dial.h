// The end of a connection that opens it. handshake.h describes the exchange.
#pragma once

#include <memory>
#include <string>

#include "access/credentials.h"
#include "io/loop.h"

namespace rangewell::wire {

// With a token, nothing that is written leaves before the server has proved that it has the pool's secret and
// that `address` is its own. If `address` only leads to a meta server, as a load balancer's does, the stream
// connects to that server directly.
std::unique_ptr<io::Stream> Dial(io::Loop& loop, const access::CredentialsPtr& credentials,
                                 const std::string& address);

// The same over a connection within this host. Null if no server here takes those for `address`.
std::unique_ptr<io::Stream> DialLocally(io::Loop& loop, const access::CredentialsPtr& credentials,
                                        const std::string& address);

}  // namespace rangewell::wire
