// Some bytes of an object, packed together, with what it takes to check any of them.
#pragma once

#include <atomic>

#include "base/manifest.h"
#include "io/buffer_list.h"
#include "node/storage_names.h"
#include "transfer/jobs/fetch.h"

namespace rangewell::node {

// Where it has only some of a part, it keeps the residue that its source sent for the rest. A residue worked
// out from the part's checksum and the bytes held here would make every check pass, whatever those bytes
// were.
//
// One thread fills it in order. What has arrived never changes, and any thread may read it.
class PartialCopy : public PagedBytes {
 public:
  // `extents` are sorted. None crosses from one part to the next, or touches another within a part.
  PartialCopy(std::shared_ptr<Arena> arena, std::span<const PageRun> pages, Manifest::Ptr manifest,
              std::span<const Extent> extents);

  // Where its bytes go.
  std::vector<transfer::Piece> Pieces() const;
  void SetResidue(size_t part, uint32_t residue);
  // All its bytes before `offset` have been verified, and no part has bytes here on both sides of it.
  void Arrived(uint64_t offset) { arrived_to_.store(offset, std::memory_order_release); }

  // Whether those bytes, of one part, have a place here.
  bool Covers(const Extent& extent) const;
  // These two are for a part that has a place here. Intact is also for one that has arrived.
  bool ready(size_t part) const { return arrived_to_.load(std::memory_order_acquire) > parts().Begin(part); }
  bool Intact(size_t part) const;

  // Gives out spans of one part that has arrived, in order, and then the residue for the rest of that part.
  class PartReader {
   public:
    PartReader(const PartialCopy& partial_copy, size_t part);

    void Add(const Span& span, io::BufferList& buffers);
    uint32_t Residue();

   private:
    void PassUnsent(uint64_t until);
    void Skip(uint64_t until);

    const PartialCopy& partial_copy_;
    const uint64_t part_end_;
    uint64_t position_;
    size_t run_;  // The first that ends after `position_`.
    uint32_t state_ = 0;
    const uint32_t residue_;
  };

 private:
  struct Run {
    uint64_t offset;
    uint64_t packed_at;
    uint32_t length;
    uint32_t residue = 0;  // Of its part, if it is the first there.

    uint64_t end() const { return offset + length; }
  };

  const Parts& parts() const { return manifest_->parts(); }
  size_t FirstRunPast(uint64_t offset) const;

  const Manifest::Ptr manifest_;
  std::vector<Run> runs_;
  std::atomic<uint64_t> arrived_to_ = 0;
};

}  // namespace rangewell::node
