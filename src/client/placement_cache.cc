#include "client/placement_cache.h"

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr size_t kMaxBytes = 64 * kMiB;
constexpr size_t kBytesPerSlot = 1024;  // More than it takes, so that tiny placements are limited in number.
constexpr Duration kRenewAgainAfter = 500ms;

}  // namespace

std::vector<std::string> Placement::Holders() const {
  std::vector<std::string> holders;
  for (const Source& source : sources) {
    if (!source.relay) holders.push_back(source.address);
  }
  return holders;
}

size_t PlacementCache::Slot::bytes() const {
  return kBytesPerSlot + key.size() + placement->manifest->bytes().size();
}

PlacementCache::Found PlacementCache::Use(const std::string& key, Time began, bool accept_expired) {
  std::lock_guard lock(mutex_);
  auto found = by_key_.find(key);
  if (found == by_key_.end()) return {};
  Slot& slot = *found->second;
  if (began >= slot.placement->expires && !accept_expired) return {};
  slots_.splice(slots_.end(), slots_, found->second);
  bool renew = began >= slot.renew_at;
  if (renew) slot.renew_at = began + kRenewAgainAfter;
  return {slot.placement, renew};
}

PlacementPtr PlacementCache::Peek(const std::string& key) {
  std::lock_guard lock(mutex_);
  auto found = by_key_.find(key);
  return found != by_key_.end() ? found->second->placement : nullptr;
}

void PlacementCache::Store(const std::string& key, PlacementPtr placement, Time renew_at) {
  std::lock_guard lock(mutex_);
  Erase(key);
  auto slot = slots_.insert(slots_.end(), {key, std::move(placement), renew_at});
  by_key_.emplace(slot->key, slot);
  bytes_ += slot->bytes();
  while (bytes_ > kMaxBytes) Erase(slots_.front().key);
}

void PlacementCache::Forget(const std::string& key) {
  std::lock_guard lock(mutex_);
  Erase(key);
}

void PlacementCache::Erase(std::string_view key) {
  auto found = by_key_.find(key);
  if (found == by_key_.end()) return;
  auto slot = found->second;
  by_key_.erase(found);
  bytes_ -= slot->bytes();
  slots_.erase(slot);
}

}  // namespace rangewell::client
