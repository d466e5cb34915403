#include "transfer/schedule/chunk_queue.h"

#include <algorithm>

namespace rangewell::transfer {
namespace {

// A chunk of tiny pieces ends with the part in which it reaches this many. That keeps its request within the
// wire's limit, and the work of making the request short.
constexpr size_t kMaxPieces = 8192;

}  // namespace

ChunkQueue::ChunkQueue(std::span<const Piece> pieces, uint64_t bytes, uint64_t alignment)
    : pieces_(pieces), alignment_(alignment), bytes_(bytes) {
  if (bytes > 0) waiting_.push_back({pieces.front().offset, pieces.back().end(), bytes});
}

// Walks from `begin` until it has enough, and then on to the next aligned offset. It stops at `end` in any
// case.
Chunk ChunkQueue::Measure(uint64_t begin, uint64_t end, uint64_t wanted, size_t max_pieces) const {
  Chunk chunk{begin, end};
  bool enough = false;
  for (const Piece& piece : PiecesAfter(pieces_, begin)) {
    const uint64_t from = std::max(piece.offset, begin);
    if (from >= chunk.end) break;
    if (!enough && (piece.end() - from >= wanted - chunk.bytes || --max_pieces == 0)) {
      enough = true;
      const uint64_t reach = from + std::min(piece.end() - from, wanted - chunk.bytes);
      chunk.end = std::min(end, (reach + alignment_ - 1) / alignment_ * alignment_);
    }
    chunk.bytes += std::min(piece.end(), chunk.end) - from;
  }
  return chunk;
}

Chunk ChunkQueue::Take(uint64_t wanted) {
  Chunk& rest = waiting_.front();
  const uint64_t count = std::max<uint64_t>(1, (rest.bytes + wanted / 2) / wanted);
  Chunk chunk = rest;
  if (count > 1 || pieces_.size() > kMaxPieces)
    chunk = Measure(rest.begin, rest.end, rest.bytes / count, kMaxPieces);
  bytes_ -= chunk.bytes;
  if (chunk.bytes < rest.bytes) {
    rest = {chunk.end, rest.end, rest.bytes - chunk.bytes};
    return chunk;
  }
  chunk.end = rest.end;
  waiting_.erase(waiting_.begin());
  return chunk;
}

void ChunkQueue::PutBack(const Chunk& chunk, uint64_t from) {
  const Chunk rest = from <= chunk.begin ? chunk : Measure(from, chunk.end, UINT64_MAX, SIZE_MAX);
  if (rest.bytes == 0) return;
  bytes_ += rest.bytes;
  auto placed = waiting_.insert(std::ranges::upper_bound(waiting_, rest.begin, {}, &Chunk::begin), rest);
  // Neighbours are joined, so that the next source can be asked for them in one request.
  if (placed != waiting_.begin() && std::prev(placed)->end == placed->begin) --placed;
  while (std::next(placed) != waiting_.end() && placed->end == std::next(placed)->begin) {
    *placed = {placed->begin, std::next(placed)->end, placed->bytes + std::next(placed)->bytes};
    waiting_.erase(std::next(placed));
  }
}

}  // namespace rangewell::transfer
