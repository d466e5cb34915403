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

  // A write gets its pages as its bytes arrive. Only the thread that fills the bytes may call these.
  uint64_t bytes_with_pages() const {
    return std::min(size_, uint64_t{pages_.size()} << arena_->page_shift());
  }
  void AddPages(std::span<const PageNumber> pages) {
    pages_.insert(pages_.end(), pages.begin(), pages.end());
  }

  // The start of the bytes from `offset` to `end` that is contiguous in memory.
  Buffer At(uint64_t offset, uint64_t end) const {
    size_t within = offset & (arena_->page_size() - 1);
    return {arena_->Address(pages_[offset >> arena_->page_shift()]) + within,
            std::min<size_t>(end - offset, arena_->page_size() - within)};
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

  // Whether a read of `bytes` should be sent by Stream::Lend. If ever one is, the pages are renewed before
  // they are reused, so no reader has to be trusted to say when it is done with them.
  bool ChooseToLend(uint64_t bytes);

 private:
  const std::shared_ptr<Arena> arena_;
  std::vector<PageNumber> pages_;
  const uint64_t size_;
  std::atomic<uint64_t> bytes_copied_ = 0;
  std::atomic<bool> lent_ = false;
};

}  // namespace rangewell::node
