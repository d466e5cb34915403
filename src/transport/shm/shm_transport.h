// Takes answers straight from the memory of a node on this host.
#pragma once

#include "transport/shm/mapping_stream.h"
#include "transport/transport.h"

namespace rangewell::transport {

class ShmTransport final : public Transport {
 public:
  explicit ShmTransport(MappingStream& stream) : stream_(stream) {}

  bool maps_memory() const override { return true; }
  Progress Receive(IncomingChunk& chunk) override;

 private:
  void AbsorbInPlace(IncomingChunk& chunk);

  MappingStream& stream_;
};

}  // namespace rangewell::transport
