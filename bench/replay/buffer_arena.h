#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "rangewell/types.h"

namespace rangewell::bench {

// Memory for the calls of a replay. A buffer comes with its pages in place, as an engine's would, and filled
// with zeros, so that what an earlier call left in it cannot pass for an answer.
//
// One thread takes buffers; any may give them back.
class BufferArena {
 public:
  // Each buffer takes at least `least` bytes. Thousands of unequal ones would leave as many gaps to search.
  explicit BufferArena(uint64_t capacity, uint64_t least = 0);
  BufferArena(const BufferArena&) = delete;
  ~BufferArena();

  // Faults in the first `bytes` now. A fresh page can cost ten times as much as filling it.
  void Touch(uint64_t bytes);

  // From the first `within` bytes, or else from the very start. Gives nothing if there is no such room.
  std::optional<Buffer> Take(uint64_t bytes, uint64_t within = UINT64_MAX);
  void Give(Buffer buffer);
  // For a caller that spoils the old contents in a cheaper way of its own.
  void GiveUncleared(Buffer buffer);

 private:
  uint64_t Padded(uint64_t bytes) const;

  const uint64_t least_;
  const uint64_t capacity_;
  std::byte* memory_;
  uint64_t touched_ = 0;
  std::mutex mutex_;
  std::map<uint64_t, uint64_t> free_;  // The length of the gap at each offset.
};

}  // namespace rangewell::bench
