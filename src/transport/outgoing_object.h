// The bytes of one replica on their way out, which a Transport takes step by step. Every use of the caller's
// memory by an upload is in here, and the bytes are checksummed while they are in the processor's cache.
#pragma once

#include "base/manifest.h"
#include "io/buffer_list.h"
#include "transport/caller_memory.h"
#include "transport/send_ring.h"
#include "wire/framing.h"

namespace rangewell::transport {

class OutgoingObject {
 public:
  // How a step has ended. It may have sent some bytes, or none.
  enum class Step {
    kWait,            // Take the next when the connection is writable,
    kWaitForAck,      // or when the node has acknowledged more,
    kWaitForSibling,  // or when `wake` has been called, or after LeaveRing.
    kBroken,          // The connection has closed.
    kRevoked,         // The caller has taken its memory back.
  };

  // `data` and `manifest`, which may be null, outlive it.
  OutgoingObject(CallerMemory memory, std::span<const ConstBuffer> data, ManifestBuilder* manifest)
      : memory_(memory), data_(data), manifest_(manifest) {}

  uint64_t sent() const { return taken_ - batch_.bytes(); }

  // Before the first step. `wake` is as for SendRing::Reader::Next.
  void UseRing(std::shared_ptr<SendRing::Reader> ring, io::Callback wake);
  bool in_ring() const { return wake_ != nullptr; }
  void LeaveRing();
  void Acknowledged(uint64_t end);

  // The three ways in which a step can send up to `most` bytes, which is not 0, after the frames in `writer`.
  // The stream copies them:
  Step Write(io::Stream& stream, wire::FrameWriter& writer, size_t most);
  // or, while it is in the ring, is lent them:
  Step Lend(io::Stream& stream, wire::FrameWriter& writer, size_t most);
  // or they are copied to `room`, and count as sent. That says how many, which is 0 if the memory is revoked.
  size_t CopyTo(Buffer room);

  // Null if the caller has taken its memory back.
  const Manifest* FinishManifest();

 private:
  void TakeBatch(size_t most);
  void Skip(size_t bytes);
  size_t CopyBatch(Buffer room, io::KernelCopier* copier);
  size_t Peek(Buffer room);

  const CallerMemory memory_;
  std::span<const ConstBuffer> data_;  // What no batch has taken, but for `first_taken_` bytes of the first.
  size_t first_taken_ = 0;
  uint64_t taken_ = 0;
  ManifestBuilder* const manifest_;
  io::BufferList batch_;         // The next bytes.
  std::vector<std::byte> copy_;  // Unless it is empty, the batch is in here and not in the caller's memory.
  bool checksummed_ = false;     // The batch has been.
  std::shared_ptr<SendRing::Reader> ring_;
  io::Callback wake_;
};

}  // namespace rangewell::transport
