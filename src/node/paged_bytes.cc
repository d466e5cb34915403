#include "node/paged_bytes.h"

#include "base/crc.h"

namespace rangewell::node {

PagedBytes::~PagedBytes() {
  if (lent_) arena_->Renew(pages_);
  arena_->Free(pages_);
}

uint32_t PagedBytes::Extend(uint32_t state, uint64_t begin, uint64_t end) const {
  ForEachBuffer(begin, end, [&](Buffer bytes) { state = crc::Extend(state, bytes); });
  return state;
}

// Renewing pages costs about as much as copying them once, and most objects are hardly read.
bool PagedBytes::ChooseToLend(uint64_t bytes) {
  if (!lent_ && arena_->can_renew() && bytes_copied_.fetch_add(bytes) >= size_) lent_ = true;
  return lent_;
}

}  // namespace rangewell::node
