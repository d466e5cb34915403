#include "storage/eviction/allowance_shares.h"

namespace rangewell::storage {

int64_t AllowanceShares::Excess(size_t pages, size_t overhead) const {
  return static_cast<int64_t>(overhead) - static_cast<int64_t>(pages * allowance_per_page_);
}

EvictionOrder::Group& AllowanceShares::Add(uint64_t mark, size_t pages, size_t overhead) {
  Share& share = shares_[mark];
  by_excess_.erase({share.excess, mark});
  ++share.replicas;
  share.excess += Excess(pages, overhead);
  by_excess_[{share.excess, mark}] = &share.group;
  return share.group;
}

void AllowanceShares::Remove(uint64_t mark, size_t pages, size_t overhead) {
  Share& share = shares_.at(mark);
  by_excess_.erase({share.excess, mark});
  if (--share.replicas == 0) {
    shares_.erase(mark);
    return;
  }
  share.excess -= Excess(pages, overhead);
  by_excess_[{share.excess, mark}] = &share.group;
}

}  // namespace rangewell::storage
