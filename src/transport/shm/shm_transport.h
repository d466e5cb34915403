// Takes answers straight from the memory of a node on this host.
#pragma once

#include "transport/shm/mapping_stream.h"
#include "transport/transport.h"

namespace rangewell::transport {

class ShmTransport final : public Transport {
 public:
  ShmTransport(MappingStream& stream, wire::FrameWriter& writer) : stream_(stream), writer_(writer) {}

  bool maps_memory() const override { return true; }
  Progress Receive(IncomingChunk& chunk) override;
  OutgoingObject::Step Send(OutgoingObject& object, size_t most) override;

 private:
  void AbsorbInPlace(IncomingChunk& chunk);

  MappingStream& stream_;
  wire::FrameWriter& writer_;
};

}  // namespace rangewell::transport
