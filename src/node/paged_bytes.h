// A run of bytes that lies in pages of the arena, which it gives back when it is destroyed.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

#include "node/arena.h"
#include "rangewell/types.h"

namespace rangewell::node {

class PagedBytes {
 public:
  PagedBytes(std::shared_ptr<Arena> arena, std::vector<PageNumber> pages, uint64_t size)
      : arena_(std::move(arena)), pages_(std::move(pages)), size_(size) {}
  ~PagedBytes();

  uint64_t size() const { return size_; }
  size_t page_count() const { return pages_.size(); }
  std::span<const PageNumber> pages() const { return pages_; }

  // A write gets its pages as its bytes arrive. Only the thread that fills the bytes may call these.
  uint64_t bytes_with_pages() const {
    return std::min(size_, uint64_t{pages_.size()} << arena_->page_shift());
  }
  void AddPages(std::span<const PageNumber> pages) {
    pages_.insert(pages_.end(), pages.begin(), pages.end());
  }

  // The start of the bytes from `offset` to `end` that is contiguous in memory.
  Buffer At(uint64_t offset, uint64_t end) const {
    const int shift = arena_->page_shift();
    const size_t first = offset >> shift;
    size_t next = first + 1;
    while ((next << shift) < end && pages_[next] == pages_[next - 1] + 1) ++next;
    return {arena_->Address(pages_[first]) + (offset - (first << shift)),
            std::min<uint64_t>(end, next << shift) - offset};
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

  // Moves one of its pages to another slab, if one has room. Nobody else may be using any of its bytes.
  bool MovePage(size_t index);

  // Gives `heir` these pages, which are its own but for some copies. It then frees only those that were
  // copied, and pins the heir for the rest. Its readers may go on meanwhile.
  void Bequeath(const std::shared_ptr<PagedBytes>& heir, std::vector<PageNumber> pages);
  std::span<const PageNumber> owned_pages() const { return heir_ ? left_behind_ : pages_; }

 protected:
  const std::shared_ptr<Arena>& arena() const { return arena_; }
  void NoteFilled(uint64_t offset) { arena_->NoteFilled(pages_[offset >> arena_->page_shift()]); }

 private:
  const std::shared_ptr<Arena> arena_;
  std::vector<PageNumber> pages_;
  const uint64_t size_;
  std::shared_ptr<const PagedBytes> heir_;
  std::vector<PageNumber> left_behind_;
  mutable std::atomic<bool> known_lendable_ = false;
};

}  // namespace rangewell::node
