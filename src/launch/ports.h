// Free TCP ports for servers that are about to start.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "rangewell/status.h"

namespace rangewell::launch {

// Keeps each port bound, but not listening, until destroyed. Meanwhile no other launcher picks it and the
// kernel gives it to no outgoing connection, while a server that sets SO_REUSEADDR (Rangewell, etcd, Redis)
// can listen on it. Ports are those of the calling thread's network namespace.
class PortReservations {
 public:
  PortReservations() = default;
  PortReservations(const PortReservations&) = delete;
  PortReservations& operator=(const PortReservations&) = delete;
  ~PortReservations();

  // Returns "HOST:PORT", with `preferred` if that is free, and otherwise with some port below the kernel's
  // ephemeral range, which is then likely to be still free when a killed server restarts. `host` is IPv4.
  Result<std::string> Reserve(const std::string& host = "127.0.0.1", uint16_t preferred = 0);
  // For a server that must have the "HOST:PORT" that it had before.
  Status ReserveExactly(const std::string& address);

 private:
  std::vector<int> sockets_;
};

}  // namespace rangewell::launch
