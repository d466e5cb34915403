#pragma once

#include <cstddef>
#include <cstdint>

namespace rangewell::transport {

// A run of an object's bytes together with its place in the reader's memory.
struct Piece {
  uint64_t offset = 0;
  uint64_t length = 0;
  std::byte* into = nullptr;

  uint64_t end() const { return offset + length; }
};

}  // namespace rangewell::transport
