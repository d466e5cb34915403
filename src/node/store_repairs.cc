// How a Store makes room for a repair: from free memory and spares, and never by evicting.
#include "node/store.h"

namespace rangewell::node {

Room Store::room() {
  Repay();
  const bool allowance_left = HasAllowance();
  std::lock_guard lock(mutex_);
  // The next put would evict to get the relays' reserve back.
  const size_t reserve = order_.size() > 0 ? relays_.reserve() : 0;
  const size_t unused = allowance_left ? arena_->free_pages() + relays_.pages() : reserve;
  const size_t spares = order_.PagesOfOldSpares() + leaving_pages_;
  const auto bytes_in = [&](size_t pages) {
    return (pages - std::min(pages, reserve)) * arena_->page_size();
  };
  return {bytes_in(unused), bytes_in(unused + spares)};
}

bool Store::OfferForRepair(const Version& repaired, uint64_t bytes) {
  const Room before = room();
  if (before.free >= bytes || before.with_spares < bytes) return false;
  std::lock_guard lock(mutex_);
  while (before.free + leaving_pages_ * arena_->page_size() < bytes) {
    if (!OfferOldSpare({repaired, Arrival::kRepair})) return false;
  }
  return true;
}

}  // namespace rangewell::node
