// How a Store passes memory from one namespace to another: it moves pages until a slab of the arena is empty.
// Evicting until one happened to be empty would cost far more objects than the room that it made.
#include "base/limits.h"
#include "node/store.h"

namespace rangewell::node {
namespace {

constexpr size_t kBytesMovedPerLock = 256 * kKiB;  // Readers wait for the store's lock meanwhile.
constexpr int kAttemptsToCompact = 3;              // A read may pin an object in mid-move.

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

// If some slab's pages would fit in others, there is room enough, and only a pin can be in the way. Evicting
// would then cost any number of objects, so the write is refused instead.
bool Store::AllocateOrCompact(const Arrival& arrival, std::string_view name_space, size_t page_count,
                              std::vector<PageNumber>& pages) {
  for (int attempts = 0; !arena_->Allocate(name_space, page_count, pages);) {
    if (arena_->SlabsToVacate(name_space).empty()) {
      if (!relays_.Shed() && !EvictOne(arrival)) return false;
    } else if (!Compact(name_space) && ++attempts >= kAttemptsToCompact) {
      if (!relays_.Shed()) return false;
      while (relays_.Shed()) {
      }
    }
  }
  return true;
}

bool Store::Compact(std::string_view name_space) {
  const std::vector<Arena::Occupancy> candidates = arena_->SlabsToVacate(name_space);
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
