#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "rangewell/types.h"

namespace rangewell::bench {

// Memory for the calls of a replay. A buffer comes with its pages in place, as an engine's would, and filled
// with zeros, so that what an earlier call left in it cannot pass for an answer. Thread-safe.
class BufferPool {
 public:
  explicit BufferPool(uint64_t max_idle_bytes) : max_idle_bytes_(max_idle_bytes) {}
  ~BufferPool();

  Buffer Take(uint64_t bytes);
  void Give(Buffer buffer);

 private:
  const uint64_t max_idle_bytes_;
  std::mutex mutex_;
  std::map<uint64_t, std::vector<std::byte*>> idle_;  // By capacity.
  uint64_t idle_bytes_ = 0;
};

}  // namespace rangewell::bench
