#include "client/lookup/placement_cache.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr size_t kMaxBytes = 64 * kMiB;
constexpr size_t kBytesPerSlot = 1024;  // More than it takes, so that tiny placements are limited in number.
constexpr Duration kRenewAgainAfter = 500ms;
// A relay costs a read to fill, and a share of its node's small reserve.
constexpr double kOftenReads = 3;
constexpr Duration kReadsFadeOver = 10s;
constexpr Duration kDemandCountsFor = 20s;
constexpr Duration kOftenAgainAfter = 5s;  // This host may have no node, or no room.

}  // namespace

std::vector<std::string> Placement::Holders() const {
  std::vector<std::string> holders;
  for (const Source& source : sources) {
    if (!source.relay) holders.push_back(source.address);
  }
  return holders;
}

bool Placement::HasSourceBeyond(const Placement& other) const {
  return std::ranges::any_of(sources, [&](const Source& source) {
    return std::ranges::count(other.sources, source.address, &Source::address) == 0;
  });
}

size_t PlacementCache::Slot::bytes() const {
  return kBytesPerSlot + key.size() + placement->manifest->bytes().size();
}

PlacementCache::Found PlacementCache::Use(const std::string& key, Time began) {
  std::lock_guard lock(mutex_);
  auto found = by_key_.find(key);
  if (found == by_key_.end()) return {};
  Slot& slot = *found->second;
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
  Slot fresh{key, std::move(placement), renew_at};
  if (auto old = by_key_.find(key); old != by_key_.end()) {
    fresh.reads = old->second->reads;
    fresh.called_often = old->second->called_often;
  }
  Erase(key);
  auto slot = slots_.insert(slots_.end(), std::move(fresh));
  by_key_.emplace(slot->key, slot);
  bytes_ += slot->bytes();
  while (bytes_ > kMaxBytes) Erase(slots_.front().key);
}

bool PlacementCache::ReadOften(const std::string& key, Time now, double demand) {
  std::lock_guard lock(mutex_);
  auto found = by_key_.find(key);
  if (found == by_key_.end()) return false;
  Slot& slot = *found->second;
  const double reads = slot.reads.Add(now, kReadsFadeOver) + demand * Seconds(kDemandCountsFor);
  if (reads < kOftenReads || now < slot.called_often + kOftenAgainAfter) return false;
  slot.called_often = now;
  return true;
}

void PlacementCache::Strike(const std::string& key, const Version& version, const std::string& source) {
  std::lock_guard lock(mutex_);
  auto found = by_key_.find(key);
  if (found == by_key_.end() || found->second->placement->version != version) return;
  auto rest = std::make_shared<Placement>(*found->second->placement);
  std::erase_if(rest->sources, [&](const Source& listed) { return listed.address == source; });
  if (!rest->Holders().empty()) found->second->placement = std::move(rest);
}

void PlacementCache::Forget(const std::string& key) {
  std::lock_guard lock(mutex_);
  Erase(key);
}

void PlacementCache::ForgetAll() {
  decltype(slots_) slots;  // Both are freed after the lock is released.
  decltype(by_key_) by_key;
  std::lock_guard lock(mutex_);
  slots.swap(slots_);
  by_key.swap(by_key_);
  bytes_ = 0;
}

void PlacementCache::ForgetPrefix(std::string_view prefix) {
  if (prefix.find('/') + 1 == prefix.size()) return ForgetAll();
  std::lock_guard lock(mutex_);
  for (auto next = slots_.begin(); next != slots_.end();) {
    if (const std::string& key = next++->key; key.starts_with(prefix)) Erase(key);
  }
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
