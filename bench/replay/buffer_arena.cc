#include "replay/buffer_arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "common/must.h"

namespace rangewell::bench {

uint64_t BufferArena::Padded(uint64_t bytes) const { return std::max(least_, (bytes + 63) / 64 * 64); }

BufferArena::BufferArena(uint64_t capacity, uint64_t least)
    : least_(least), capacity_(Padded(capacity)), free_{{0, capacity_}} {
  void* memory =
      mmap(nullptr, capacity_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  MustCall(memory == MAP_FAILED ? -1 : 0, "map " + std::to_string(capacity_) + " bytes for buffers");
  madvise(memory, capacity_, MADV_HUGEPAGE);
  memory_ = static_cast<std::byte*>(memory);
}

BufferArena::~BufferArena() { munmap(memory_, capacity_); }

void BufferArena::Touch(uint64_t bytes) {
  bytes = std::min(bytes, capacity_);
  if (bytes <= touched_) return;
  std::memset(memory_ + touched_, 0, bytes - touched_);
  touched_ = bytes;
}

std::optional<Buffer> BufferArena::Take(uint64_t bytes, uint64_t within) {
  if (bytes == 0) return Buffer();
  const uint64_t length = Padded(bytes);
  std::unique_lock lock(mutex_);
  // The lowest gap that fits, so that few pages are ever touched.
  const auto gap = std::ranges::find_if(free_, [&](const auto& entry) { return entry.second >= length; });
  if (gap == free_.end() || (gap->first > 0 && gap->first + length > within)) return std::nullopt;
  const auto [offset, room] = *gap;
  free_.erase(gap);
  if (room > length) free_[offset + length] = room - length;
  lock.unlock();
  Touch(offset + length);
  return Buffer(memory_ + offset, bytes);
}

void BufferArena::Give(Buffer buffer) {
  if (buffer.empty()) return;
  std::memset(buffer.data(), 0, buffer.size());
  GiveUncleared(buffer);
}

void BufferArena::GiveUncleared(Buffer buffer) {
  const std::lock_guard lock(mutex_);
  const auto gap = free_.emplace(buffer.data() - memory_, Padded(buffer.size())).first;
  const auto join_next = [this](auto first) {
    const auto next = std::next(first);
    if (next == free_.end() || first->first + first->second != next->first) return;
    first->second += next->second;
    free_.erase(next);
  };
  join_next(gap);
  if (gap != free_.begin()) join_next(std::prev(gap));
}

}  // namespace rangewell::bench
