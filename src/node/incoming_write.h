// Receives the bytes of one new replica into the arena, and checksums them as they come.
#pragma once

#include "io/buffer_list.h"
#include "node/stored_object.h"
#include "wire/framing.h"

namespace rangewell::node {

class IncomingWrite {
 public:
  explicit IncomingWrite(Pin object) : object_(std::move(object)) {}

  // Receives a turn's worth. kWait means: call again when the stream is readable.
  wire::Progress Receive(wire::FrameReader& reader, io::Stream& stream);

  uint64_t received() const { return received_; }
  bool complete() const { return received_ == object_->size(); }
  bool Matches(const Manifest& manifest) const;
  const StoredObject& object() const { return *object_; }

 private:
  Pin object_;
  io::BufferList buffers_;
  uint64_t received_ = 0;
  std::vector<uint32_t> checksums_;
};

}  // namespace rangewell::node
