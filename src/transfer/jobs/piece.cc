#include "transfer/jobs/piece.h"

#include <algorithm>

namespace rangewell::transfer {

std::span<const Piece> PiecesAfter(std::span<const Piece> pieces, uint64_t offset) {
  const auto is_before = [offset](const Piece& piece) { return piece.end() <= offset; };
  return {std::ranges::partition_point(pieces, is_before), pieces.end()};
}

std::vector<Piece> PiecesBetween(std::span<const Piece> pieces, uint64_t begin, uint64_t end) {
  if (begin >= end) return {};
  pieces = PiecesAfter(pieces, begin);
  const auto starts_in_time = [end](const Piece& piece) { return piece.offset < end; };
  std::vector<Piece> between(pieces.begin(), std::ranges::partition_point(pieces, starts_in_time));
  if (between.empty()) return between;
  if (Piece& first = between.front(); first.offset < begin)
    first = {begin, first.end() - begin, first.into + (begin - first.offset)};
  between.back().length = std::min(between.back().end(), end) - between.back().offset;
  return between;
}

}  // namespace rangewell::transfer
