// The bytes of one transfer that nobody has been asked for yet. The scheduler cuts chunks off its front, and
// puts back whatever a chunk failed to deliver.
#pragma once

#include <absl/container/inlined_vector.h>

#include "transfer/jobs/piece.h"

namespace rangewell::transfer {

// All that a transfer wants between two offsets of its object. That comes to `bytes`, which is less than the
// distance between them if the transfer skips some.
struct Chunk {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t bytes = 0;
};

class ChunkQueue {
 public:
  // `pieces` are sorted and disjoint, add up to `bytes`, and outlive the queue. Chunks end at multiples of
  // `alignment`. For a read that is the size of a part, so that each part is checked by a single request.
  ChunkQueue(std::span<const Piece> pieces, uint64_t bytes, uint64_t alignment);

  bool empty() const { return waiting_.empty(); }
  uint64_t bytes() const { return bytes_; }

  // Cuts off the first chunk. Its size is near `wanted`, and chosen so that no crumb is left at the end.
  Chunk Take(uint64_t wanted);

  // Queues what `chunk` has from the offset `from` on.
  void PutBack(const Chunk& chunk, uint64_t from);

 private:
  Chunk Measure(uint64_t begin, uint64_t end, uint64_t wanted, size_t max_pieces) const;

  const std::span<const Piece> pieces_;
  const uint64_t alignment_;
  uint64_t bytes_;
  absl::InlinedVector<Chunk, 2> waiting_;  // In order of their offsets.
};

}  // namespace rangewell::transfer
