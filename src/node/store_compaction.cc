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
    for (const PageRun& run : replica.object->runs()) {
      const size_t slab = arena_->SlabOf(run.first);
      found.pages[slab] += run.count;
      if (found.versions[slab].empty() || found.versions[slab].back() != version)
        found.versions[slab].push_back(version);
    }
  }
  return found;
}

// Nothing if evicting is the way to room. Otherwise the node has room enough once some transfers have ended,
// and evicting could cost any number of objects. The reads among those transfers are returned. A view may
// last for ever, so its slab is given up, unless that would be most of the node.
std::optional<Store::InTheWay> Store::FindReadsInTheWay(std::string_view name_space) const {
  const std::vector<Arena::Occupancy> candidates = arena_->SlabsToVacate(name_space);
  if (candidates.empty()) return std::nullopt;
  std::vector<Pin> objects;  // Freed after the lock is released.
  std::vector<size_t> pages(arena_->slab_count());
  std::vector<std::vector<std::pair<Version, Pin>>> read(arena_->slab_count());
  std::lock_guard lock(mutex_);
  const auto count = [&](const Version& version, const Pin& object, bool being_read) {
    if (!object || object->viewed()) return;
    for (const PageRun& run : object->owned_runs()) {
      const size_t slab = arena_->SlabOf(run.first);
      pages[slab] += run.count;
      if (being_read && (read[slab].empty() || read[slab].back().second != object))
        read[slab].emplace_back(version, object);
    }
  };
  for (const auto& [version, replica] : replicas_) {
    count(version, replica.object,
          replica.holding.stage == Stage::kPublished && replica.object.use_count() > 1);
  }
  for (const Lingering& lingering : lingering_)
    count(lingering.hold.version, objects.emplace_back(lingering.object.lock()), true);
  for (const Arena::Occupancy& candidate : candidates) {
    if (pages[candidate.slab] == candidate.used_pages)
      return InTheWay{candidate.slab, std::move(read[candidate.slab])};
  }
  return candidates.size() > arena_->slab_count() / 2 ? std::optional(InTheWay()) : std::nullopt;
}

bool Store::AllocateOrCompact(const Arrival& arrival, std::string_view name_space, size_t page_count,
                              PageRuns& pages, Awaited& awaited, InTheWay* in_the_way) {
  for (int attempts = 0;;) {
    // First, since their answers may come at any moment.
    const bool await_keepers = awaited.may_await_keepers && SparesAreLeaving();
    awaited.keepers = await_keepers && arena_->free_pages() < page_count;
    if (awaited.keepers) return false;
    if (arena_->Allocate(name_space, page_count, pages)) return true;
    if (Compact(name_space)) continue;
    std::optional<InTheWay> reads = FindReadsInTheWay(name_space);
    if (!reads) {
      if (relays_.Shed()) continue;
      if (!await_keepers && GiveUpOne(arrival, Lacking::kPages, awaited.may_await_keepers)) continue;
      if (await_keepers) OfferASlab(arrival, page_count);
      awaited.keepers = await_keepers;
      return false;
    } else if (++attempts >= kAttemptsToCompact && !relays_.Shed()) {
      if (in_the_way != nullptr && arrival.cause != Arrival::kRepair) *in_the_way = std::move(*reads);
      return false;
    }
  }
}

// It can take a slab's worth of free pages to empty one. Spare by spare, that would be as many round trips.
void Store::OfferASlab(const Arrival& arrival, size_t page_count) {
  std::lock_guard lock(mutex_);
  while (arena_->free_pages() + leaving_pages_ < page_count + arena_->pages_blocked_by_one()) {
    if (!OfferOldSpare(arrival)) return;
  }
}

// Reads that are cut off are made again at once, so by then their objects must lie elsewhere.
void Store::ClearTheWay(const InTheWay& in_the_way, Awaited& awaited) {
  if (in_the_way.objects.empty()) return;
  std::lock_guard making_room(room_mutex_);
  for (const auto& [version, object] : in_the_way.objects) {
    // While the last move's readers remain, another would only take more memory.
    if (!object->has_predecessor()) MoveFromUnderReaders(version, object, in_the_way.slab);
    object->Preempt();
    awaited.objects.push_back(object);
  }
  hooks_.on_preempted();
}

// Lists an heir in the object's place, with copies of the pages that lie in the slab.
void Store::MoveFromUnderReaders(const Version& version, const Pin& object, size_t slab) {
  if (Peek(version) != object) return;
  const auto moved = object->CopyOutOf(slab);
  if (!moved) return;
  Pin heir = StoredObject::HeirOf(object);
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  if (replica == nullptr || replica->object != object) return arena_->Free(moved->copies);
  object->Bequeath(heir, *moved);
  replica->object = std::move(heir);
  lingering_.push_back({{version, PagesIn(moved->copies)}, object, object->Overhead()});
  lingering_overhead_ += object->Overhead();
  if (lingering_.size() > sweep_lingering_at_) SweepLingering();
  stats_.moved_bytes += PagesIn(moved->copies) * arena_->page_size();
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
  while (true) {
    std::lock_guard lock(mutex_);
    const auto found = replicas_.find(version);
    if (found == replicas_.end() || !IsOnlyPin(found->second.object)) return;
    StoredObject& object = *found->second.object;
    const auto moved = object.CopyOutOf(slab, kBytesMovedPerLock / arena_->page_size());
    if (!moved || moved->copies.empty()) return;
    object.MoveTo(*moved);
    stats_.moved_bytes += PagesIn(moved->copies) * arena_->page_size();
  }
}

}  // namespace rangewell::node
