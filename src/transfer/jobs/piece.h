// Transfers work on sorted lists of pieces.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "transport/piece.h"

namespace rangewell::transfer {

using transport::Piece;

// The tail of sorted `pieces` that starts with the first piece to reach beyond `offset`.
std::span<const Piece> PiecesAfter(std::span<const Piece> pieces, uint64_t offset);

// What sorted `pieces` have between two offsets of the object. The first and last may be cut short.
std::vector<Piece> PiecesBetween(std::span<const Piece> pieces, uint64_t begin, uint64_t end);

}  // namespace rangewell::transfer
