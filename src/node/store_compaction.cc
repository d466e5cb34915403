// How a Store passes memory from one namespace to another: it moves pages until a slab of the arena is empty.
// Evicting until one happened to be empty would cost far more objects than the room that it made.
#include "base/limits.h"
#include "node/store.h"

namespace rangewell::node {
namespace {

constexpr size_t kBytesMovedPerLock = 256 * kKiB;  // Readers wait for the store's lock meanwhile.

// For a Pin that is copied only under a lock which the caller holds. Taking and dropping a copy orders what
// follows after whatever the last user of another copy did, which use_count alone does not.
bool IsOnlyPin(const Pin& pin) {
  const Pin copy = pin;
  return copy.use_count() == 2;
}

}  // namespace

// The replicas that nobody is using, for each slab.
struct Store::Unpinned {
  std::vector<size_t> pages;
  std::vector<std::vector<Version>> versions;
};

Store::Unpinned Store::FindUnpinned() const {
  Unpinned found;
  found.pages.resize(arena_->slab_count());
  found.versions.resize(arena_->slab_count());
  std::lock_guard lock(mutex_);
  for (const auto& [version, replica] : replicas_) {
    if (!IsOnlyPin(replica.object)) continue;
    for (const PageNumber page : replica.object->pages()) {
      const size_t slab = arena_->SlabOf(page);
      ++found.pages[slab];
      if (found.versions[slab].empty() || found.versions[slab].back() != version)
        found.versions[slab].push_back(version);
    }
  }
  return found;
}

// Looking for a slab to empty walks every replica. So after a look that finds none, the next waits until
// another slab's worth of pages is free.
bool Store::AllocateOrCompact(const Arrival& arrival, size_t page_count, std::vector<PageNumber>& pages) {
  const Version& version = arrival.version;
  size_t next_look_at = 0;
  while (!arena_->Allocate(version, page_count, pages)) {
    if (arena_->free_pages() >= next_look_at && !arena_->SlabsToVacate(version).empty()) {
      if (Compact(version)) continue;
      // One pinned page keeps a whole slab from another namespace, and then evicting the rest gains nothing.
      if (arena_->RoomAfterFreeing(version, FindUnpinned().pages) < page_count) {
        if (!relays_.Shed()) return false;
        while (relays_.Shed()) {
        }
        continue;
      }
      next_look_at = arena_->free_pages() + arena_->pages_blocked_by_one();
    }
    if (!relays_.Shed() && !EvictOne(arrival)) return false;
  }
  return true;
}

bool Store::Compact(const Version& version) {
  const std::vector<Arena::Occupancy> candidates = arena_->SlabsToVacate(version);
  if (candidates.empty()) return false;
  const Unpinned unpinned = FindUnpinned();
  const auto chosen = std::ranges::find_if(candidates, [&](const Arena::Occupancy& candidate) {
    return unpinned.pages[candidate.slab] == candidate.used_pages;
  });
  if (chosen == candidates.end()) return false;
  for (const Version& occupant : unpinned.versions[chosen->slab]) MoveOut(occupant, chosen->slab);
  return arena_->IsEmpty(chosen->slab);
}

// It gives up if the replica comes into use meanwhile.
void Store::MoveOut(const Version& version, size_t slab) {
  for (size_t next = 0;;) {
    std::lock_guard lock(mutex_);
    const auto found = replicas_.find(version);
    if (found == replicas_.end() || !IsOnlyPin(found->second.object)) return;
    StoredObject& object = *found->second.object;
    for (size_t moved = 0; moved < kBytesMovedPerLock; ++next) {
      if (next >= object.pages().size()) return;
      if (arena_->SlabOf(object.pages()[next]) != slab) continue;
      if (!object.MovePage(next)) return;
      moved += arena_->page_size();
      stats_.moved_bytes += arena_->page_size();
    }
  }
}

}  // namespace rangewell::node
