#include "replay/buffer_pool.h"

#include <sys/mman.h>

#include <bit>
#include <cstdlib>
#include <cstring>
#include <stdexcept>
#include <string>

namespace rangewell::bench {
namespace {

constexpr uint64_t kHugePage = 2 << 20;

// Four capacities between one power of two and the next.
uint64_t Capacity(uint64_t bytes) {
  const uint64_t step = std::max<uint64_t>(std::bit_floor(bytes) / 4, 256);
  return (bytes + step - 1) / step * step;
}

}  // namespace

BufferPool::~BufferPool() {
  for (const auto& [capacity, buffers] : idle_) {
    for (std::byte* buffer : buffers) std::free(buffer);
  }
}

Buffer BufferPool::Take(uint64_t bytes) {
  if (bytes == 0) return {};
  const uint64_t capacity = Capacity(bytes);
  {
    const std::lock_guard lock(mutex_);
    if (std::vector<std::byte*>& buffers = idle_[capacity]; !buffers.empty()) {
      const Buffer buffer(buffers.back(), bytes);
      buffers.pop_back();
      idle_bytes_ -= capacity;
      return buffer;
    }
  }
  void* memory = nullptr;
  if (posix_memalign(&memory, capacity >= kHugePage ? kHugePage : 64, capacity) != 0) {
    throw std::runtime_error("there is no memory for a buffer of " + std::to_string(bytes) + " bytes");
  }
  if (capacity >= kHugePage) madvise(memory, capacity, MADV_HUGEPAGE);
  std::memset(memory, 0, capacity);
  return {static_cast<std::byte*>(memory), bytes};
}

void BufferPool::Give(Buffer buffer) {
  if (buffer.empty()) return;
  std::memset(buffer.data(), 0, buffer.size());
  const uint64_t capacity = Capacity(buffer.size());
  {
    const std::lock_guard lock(mutex_);
    if (idle_bytes_ + capacity <= max_idle_bytes_) {
      idle_[capacity].push_back(buffer.data());
      idle_bytes_ += capacity;
      return;
    }
  }
  std::free(buffer.data());
}

}  // namespace rangewell::bench
