#include "check/caller_memory.h"

#include <algorithm>
#include <cstring>

namespace rangewell::sim {
namespace {

constexpr std::byte kCanary{0xa5};
constexpr size_t kGap = 8;
constexpr size_t kMaxBuffers = 12;

}  // namespace

CallerMemory::CallerMemory(size_t bytes, Dice& dice) {
  const size_t count = dice.Magnitude(1, kMaxBuffers);
  storage_.assign(bytes + (count + 1) * kGap, kCanary);
  std::byte* next = storage_.data() + kGap;
  for (size_t i = 1; i <= count; ++i) {
    const size_t length = i == count ? bytes : dice.Between(0, bytes) / 2;
    buffers_.emplace_back(next, length);
    next += length + kGap;
    bytes -= length;
  }
  dice.Shuffle(buffers_);
}

void CallerMemory::Fill(std::string_view bytes) {
  for (Buffer buffer : buffers_)
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(buffer.data()), buffer.size()));
}

std::string CallerMemory::Contents(size_t limit) const {
  std::string bytes;
  for (Buffer buffer : buffers_) {
    bytes.append(reinterpret_cast<const char*>(buffer.data()), std::min(buffer.size(), limit - bytes.size()));
  }
  return bytes;
}

bool CallerMemory::Contains(const void* address) const {
  return std::less_equal()(storage_.data(), address) &&
         std::less()(address, storage_.data() + storage_.size());
}

void CallerMemory::TakeBack() {
  for (Buffer buffer : buffers_) std::ranges::fill(buffer, kCanary);
}

bool CallerMemory::Untouched() const {
  return storage_[0] == kCanary &&
         std::memcmp(storage_.data(), storage_.data() + 1, storage_.size() - 1) == 0;
}

}  // namespace rangewell::sim
