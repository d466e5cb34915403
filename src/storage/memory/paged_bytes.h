// Bytes that lie in pages of the arena, which it gives back when it is destroyed.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>

#include "rangewell/types.h"
#include "storage/memory/arena.h"

namespace rangewell::storage {

class PagedBytes {
 public:
  PagedBytes(std::shared_ptr<Arena> arena, std::span<const PageRun> runs, uint64_t size)
      : arena_(std::move(arena)), size_(size) {
    AddPages(runs);
  }
  ~PagedBytes();

  uint64_t size() const { return size_; }
  size_t page_count() const { return ends_.empty() ? 0 : ends_.back(); }
  std::span<const PageRun> runs() const { return runs_; }

  // A write gets its pages as its bytes arrive. Only the thread that fills the bytes may call these.
  uint64_t bytes_with_pages() const {
    return std::min(size_, uint64_t{page_count()} << arena_->page_shift());
  }
  void AddPages(std::span<const PageRun> runs);

  // The start of the bytes from `offset` to `end` that is contiguous in memory.
  Buffer At(uint64_t offset, uint64_t end) const {
    const int shift = arena_->page_shift();
    const size_t run = std::ranges::upper_bound(ends_, offset >> shift) - ends_.begin();
    const uint64_t run_end = uint64_t{ends_[run]} << shift;
    return {arena_->Address(runs_[run].end()) - (run_end - offset), std::min(end, run_end) - offset};
  }

  template <typename F>
  void ForEachBuffer(uint64_t offset, uint64_t end, F visit) const {
    while (offset < end) {
      Buffer buffer = At(offset, end);
      visit(buffer);
      offset += buffer.size();
    }
  }

  // Carries a CRC state over the bytes from `begin` to `end`.
  uint32_t Extend(uint32_t state, uint64_t begin, uint64_t end) const;

  // Whether its bytes may be sent by Stream::Lend, after which the reader may see whatever the pages hold
  // next.
  bool MayLend() const;

  // The same bytes, some of which have been copied to other slabs. Whoever has one must either pass it to
  // MoveTo or Bequeath, or free its copies.
  struct Relocation {
    PageRuns runs;         // Of all the bytes.
    PageRuns copies;       // The pages among them that are new,
    PageRuns left_behind;  // and those that they replace.
  };
  // Copies up to `max_pages` of those that lie in the slab. Nothing if the other slabs have no room.
  std::optional<Relocation> CopyOutOf(size_t slab, size_t max_pages = SIZE_MAX) const;
  // Frees the pages that were copied. Nobody else may be using any of its bytes.
  void MoveTo(const Relocation& relocation);
  // Gives `heir` the new place. It then frees only the pages that were copied, and keeps the heir for the
  // rest. Its readers may go on meanwhile.
  void Bequeath(const std::shared_ptr<PagedBytes>& heir, const Relocation& relocation);
  std::span<const PageRun> owned_runs() const { return heir_ ? left_behind_ : runs_; }

 protected:
  const std::shared_ptr<Arena>& arena() const { return arena_; }
  void NoteFilled(uint64_t offset) { arena_->NoteFilled(At(offset, offset + 1).data()); }
  // The caller becomes the pages' owner.
  PageRuns ReleasePages();

 private:
  const std::shared_ptr<Arena> arena_;
  PageRuns runs_;
  absl::InlinedVector<uint32_t, 4> ends_;  // For each run, the pages up to its end.
  const uint64_t size_;
  std::shared_ptr<const PagedBytes> heir_;
  PageRuns left_behind_;
  mutable std::atomic<bool> known_lendable_ = false;
};

}  // namespace rangewell::storage
