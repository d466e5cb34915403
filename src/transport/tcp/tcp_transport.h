// Takes answers from a socket, with or without TLS.
#pragma once

#include "transport/transport.h"

namespace rangewell::transport {

class TcpTransport final : public Transport {
 public:
  explicit TcpTransport(io::Stream& stream) : stream_(stream) {}

  bool maps_memory() const override { return false; }
  Progress Receive(IncomingChunk& chunk) override;

 private:
  io::Stream& stream_;
};

}  // namespace rangewell::transport
