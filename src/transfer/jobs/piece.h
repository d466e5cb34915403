// A run of an object's bytes together with its place in the reader's memory. Transfers work on sorted lists
// of these.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace rangewell::transfer {

struct Piece {
  uint64_t offset = 0;
  uint64_t length = 0;
  std::byte* into = nullptr;

  uint64_t end() const { return offset + length; }
};

// The tail of sorted `pieces` that starts with the first piece to reach beyond `offset`.
std::span<const Piece> PiecesAfter(std::span<const Piece> pieces, uint64_t offset);

// What sorted `pieces` have between two offsets of the object. The first and last may be cut short.
std::vector<Piece> PiecesBetween(std::span<const Piece> pieces, uint64_t begin, uint64_t end);

}  // namespace rangewell::transfer
