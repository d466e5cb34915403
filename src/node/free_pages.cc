#include "node/free_pages.h"

#include <numeric>
#include <span>

namespace rangewell::node {

FreePages::FreePages(size_t first, size_t count, int block_shift)
    : first_(first), block_shift_(block_shift), loose_(count), loose_in_(count >> block_shift) {
  blocks_.resize(loose_in_.size(), true);
}

size_t FreePages::TakeBlocks(size_t most, std::vector<PageNumber>& pages) {
  size_t taken = 0;
  for (size_t block = blocks_.find_first(); block < blocks_.size() && taken + pages_per_block() <= most;
       block = blocks_.find_next(block)) {
    blocks_.reset(block);
    pages.resize(pages.size() + pages_per_block());
    const auto added = std::span(pages).last(pages_per_block());
    std::iota(added.begin(), added.end(), static_cast<PageNumber>(first_ + (block << block_shift_)));
    taken += pages_per_block();
  }
  return taken;
}

PageNumber FreePages::TakePage() {
  size_t page = loose_.find_first();
  if (page >= loose_.size()) {
    const size_t block = blocks_.find_first();
    blocks_.reset(block);
    page = block << block_shift_;
    loose_.set(page, pages_per_block(), true);
    loose_in_[block] = static_cast<uint8_t>(pages_per_block());
  }
  loose_.reset(page);
  --loose_in_[page >> block_shift_];
  return static_cast<PageNumber>(first_ + page);
}

void FreePages::Add(PageNumber page) {
  const size_t block = (page - first_) >> block_shift_;
  loose_.set(page - first_);
  if (++loose_in_[block] < pages_per_block()) return;
  loose_.reset(block << block_shift_, pages_per_block());
  loose_in_[block] = 0;
  blocks_.set(block);
}

}  // namespace rangewell::node
