// A device whose memory the client cannot read or write itself, such as a GPU. This is all that the pipeline
// knows of it. One implementation is CUDA's; the other is the host's own memory, so that the pipeline can be
// tested on any machine.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "rangewell/status.h"
#include "rangewell/types.h"

namespace rangewell::device {

enum class Direction { kToDevice, kToHost };

// One run of bytes to copy. The direction says which side is written.
struct Piece {
  std::byte* host;
  std::byte* device;
  size_t size;
  // Neighbouring pieces may be copied as one only if this is equal. Host memory that is adjacent may have
  // been registered in two parts, and no copy can span those.
  size_t host_buffer = 0;
};

// A point in a stream of the application's. It is done once all the work queued before it has run.
class Event {
 public:
  virtual ~Event() = default;
  virtual Result<bool> Done() const = 0;  // Never waits.
};

// Copies in one direction, apart from the application's streams. One thread uses it.
class Stream {
 public:
  virtual ~Stream() = default;

  // Returns when no copy is under way any more, whether or not it failed.
  virtual Status Copy(std::span<const Piece> pieces) = 0;
};

// May be used from any thread.
class Device {
 public:
  virtual ~Device() = default;

  // No call of Copy on the stream may move more than `max_bytes`.
  virtual Result<std::unique_ptr<Stream>> NewStream(Direction direction, size_t max_bytes) = 0;

  // `stream` is the application's handle: for CUDA a CUstream, of which 0 is the default one.
  virtual Result<std::shared_ptr<Event>> RecordEvent(uintptr_t stream) = 0;

  // Pins host memory, so that the device can reach it at the speed of the bus. This is slow. The same memory
  // may
  // be registered several times, and is then unregistered as often.
  virtual Status Register(ConstBuffer memory, bool read_only) = 0;
  virtual void Unregister(ConstBuffer memory) = 0;
};

std::unique_ptr<Device> OpenHostDevice();

// Loads the driver's library when it is first called, so nothing else in Rangewell needs CUDA.
Result<std::unique_ptr<Device>> OpenCudaDevice(int ordinal);

}  // namespace rangewell::device
