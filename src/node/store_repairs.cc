// How a Store makes room for a repair: from free memory and spares, and never by evicting.
#include "node/store.h"

namespace rangewell::node {

Room Store::room() {
  const bool allowance_left = HasAllowance();
  std::lock_guard lock(mutex_);
  // The next put would evict to get the relays' reserve back.
  const size_t reserve = order_.size() > 0 ? relays_.reserve() : 0;
  const size_t unused = allowance_left ? arena_->free_pages() + relays_.pages() : reserve;
  const size_t spares = hooks_.now() < last_lease_ends_ ? order_.PagesOfOldSpares() : 0;
  const auto bytes_in = [&](size_t pages) {
    return (pages - std::min(pages, reserve)) * arena_->page_size();
  };
  return {bytes_in(unused), bytes_in(unused + spares)};
}

std::optional<Spare> Store::NextSpare() {
  std::lock_guard lock(mutex_);
  const std::optional<Version> chosen = ChooseSpare(hooks_.now());
  if (!chosen) return std::nullopt;
  const Replica& replica = replicas_.at(*chosen);
  return Spare{*chosen, replica.holding.digest, *replica.keeper};
}

void Store::ShedForRepair(const Spare& spare, const Version& repaired) {
  Pin victim;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  const auto found = replicas_.find(spare.version);
  if (found == replicas_.end() || !MayShed(found->second, hooks_.now())) return;
  ++stats_.sheds;
  victim = Lose(found, ReplicaEvent::kShed, {repaired, Arrival::kRepair});
}

void Store::PassOver(const Spare& spare) {
  std::lock_guard lock(mutex_);
  if (Replica* replica = FindPublished(spare.version)) order_.PassOverSpare(replica->place);
}

}  // namespace rangewell::node
