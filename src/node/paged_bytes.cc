#include "node/paged_bytes.h"

#include <utility>

#include "base/crc.h"

namespace rangewell::node {

PagedBytes::~PagedBytes() { arena_->Free(owned_pages()); }

uint32_t PagedBytes::Extend(uint32_t state, uint64_t begin, uint64_t end) const {
  ForEachBuffer(begin, end, [&](Buffer bytes) { state = crc::Extend(state, bytes); });
  return state;
}

bool PagedBytes::MayLend() const {
  if (!known_lendable_ &&
      std::ranges::all_of(pages_, [&](PageNumber page) { return arena_->MayExpose(page); }))
    known_lendable_ = true;
  return known_lendable_;
}

bool PagedBytes::MovePage(size_t index) {
  const std::optional<PageNumber> copy = arena_->Copy(pages_[index]);
  if (!copy) return false;
  const PageNumber old = std::exchange(pages_[index], *copy);
  arena_->Free({&old, 1});
  return true;
}

void PagedBytes::Bequeath(const std::shared_ptr<PagedBytes>& heir, std::vector<PageNumber> pages) {
  for (size_t i = 0; i < pages.size(); ++i) {
    if (pages[i] != pages_[i]) left_behind_.push_back(pages_[i]);
  }
  heir->pages_ = std::move(pages);
  heir_ = heir;
}

}  // namespace rangewell::node
