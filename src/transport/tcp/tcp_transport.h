// Takes answers from a socket, with or without TLS.
//
// A node may lend the kernel its pages in place of copying them. It reuses them as soon as it has hung up,
// and bytes that are still in a socket then change, which the reader cannot see. So the reader acknowledges
// such an answer when it has taken all of it, and believes it only when the node has responded.
#pragma once

#include "transport/transport.h"
#include "wire/framing.h"

namespace rangewell::transport {

class TcpTransport final : public Transport {
 public:
  TcpTransport(io::Stream& stream, wire::FrameReader& reader, wire::FrameWriter& writer)
      : stream_(stream), reader_(reader), writer_(writer) {}

  bool maps_memory() const override { return false; }
  Progress Receive(IncomingChunk& chunk) override;
  OutgoingObject::Step Send(OutgoingObject& object, size_t most) override {
    return object.in_ring() ? object.Lend(stream_, writer_, most) : object.Write(stream_, writer_, most);
  }

 private:
  Progress AwaitConfirmation(IncomingChunk& chunk);

  io::Stream& stream_;
  wire::FrameReader& reader_;
  wire::FrameWriter& writer_;
};

}  // namespace rangewell::transport
