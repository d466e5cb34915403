#include "node/paged_bytes.h"

#include "base/crc.h"

namespace rangewell::node {

PagedBytes::~PagedBytes() { arena_->Free(pages_); }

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
  const std::optional<PageNumber> copy = arena_->Move(pages_[index]);
  if (copy) pages_[index] = *copy;
  return copy.has_value();
}

}  // namespace rangewell::node
