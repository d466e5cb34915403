#include "storage/eviction/client_pins.h"

#include <algorithm>

namespace rangewell::storage {

void ClientPins::Add(Replica& replica, Time until, uint64_t cost) {
  const auto [found, added] = leases_.try_emplace(replica.version, Lease{until, cost});
  Lease& lease = found->second;
  by_end_.erase({lease.until, replica.version});
  lease.until = std::max(lease.until, until);
  by_end_.emplace(lease.until, replica.version);
  if (!added) return;
  replica.client_pinned = true;
  Share& share = shares_[replica.mark()];
  share.cost += cost;
  share.bytes += replica.size;
  cost_ += cost;
}

void ClientPins::Remove(Replica& replica) {
  if (!replica.client_pinned) return;
  replica.client_pinned = false;
  const Lease lease = leases_.extract(replica.version).mapped();
  by_end_.erase({lease.until, replica.version});
  cost_ -= lease.cost;
  Share& share = shares_.at(replica.mark());
  share.bytes -= replica.size;
  share.cost -= lease.cost;
  if (share.cost == 0) shares_.erase(replica.mark());
}

Time ClientPins::Until(const Replica& replica) const {
  return replica.client_pinned ? leases_.at(replica.version).until : kLongAgo;
}

uint64_t ClientPins::CostTo(uint64_t mark) const {
  const auto found = shares_.find(mark);
  return found != shares_.end() ? found->second.cost : 0;
}

uint64_t ClientPins::BytesOf(uint64_t mark) const {
  const auto found = shares_.find(mark);
  return found != shares_.end() ? found->second.bytes : 0;
}

std::optional<Version> ClientPins::NextEnded(Time now) const {
  if (now < next_end()) return std::nullopt;
  return by_end_.begin()->second;
}

std::optional<Version> ClientPins::OfLargest() const {
  if (shares_.empty()) return std::nullopt;
  const auto largest =
      std::ranges::max_element(shares_, {}, [](const auto& each) { return each.second.cost; });
  return leases_.lower_bound(Version{largest->first << 8, 0})->first;  // A version begins with its mark.
}

}  // namespace rangewell::storage
