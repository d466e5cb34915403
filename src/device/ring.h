// Host memory that transfers pass through, in slots of one size that are used again and again. It is
// allocated and pinned once, because pinning is far slower than copying. For one thread.
#pragma once

#include <memory>
#include <vector>

#include "device/device.h"

namespace rangewell::device {

// Anonymous memory, on huge pages where the kernel has them.
class HostMemory {
 public:
  static Result<std::unique_ptr<HostMemory>> Allocate(size_t size);
  HostMemory(const HostMemory&) = delete;
  ~HostMemory();

  Buffer bytes() const { return bytes_; }

 private:
  explicit HostMemory(Buffer bytes) : bytes_(bytes) {}
  const Buffer bytes_;
};

class Ring {
 public:
  // `device` outlives the ring.
  static Result<std::unique_ptr<Ring>> Make(Device& device, size_t slot_bytes, size_t slots);
  ~Ring() { device_.Unregister(memory_->bytes()); }

  size_t slots() const { return slots_; }
  size_t free_slots() const { return free_.size(); }

  // The slot that was given back last, which is the likeliest to be in the processor's cache.
  std::byte* Take();
  void GiveBack(std::byte* slot) { free_.push_back(slot); }

 private:
  Ring(Device& device, std::unique_ptr<HostMemory> memory, size_t slots)
      : device_(device), memory_(std::move(memory)), slots_(slots) {}

  Device& device_;
  const std::unique_ptr<HostMemory> memory_;
  const size_t slots_;
  std::vector<std::byte*> free_;
};

}  // namespace rangewell::device
