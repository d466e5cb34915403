// How a Store passes memory from one namespace to another: it moves pages until a slab of the arena is empty.
// Evicting until one happened to be empty would cost far more objects than the room that it made.
#include "base/limits.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"

namespace rangewell::node {
namespace {

constexpr size_t kBytesMovedPerLock = 256 * kKiB;  // Readers wait for the store's lock meanwhile.
constexpr int kAttemptsToCompact = 3;              // A read may open an object in mid-move.

}  // namespace

bool Store::RoomMaker::AllocateOrCompact(const Arrival& arrival, std::string_view name_space,
                                         size_t page_count, PageRuns& pages, Awaited& awaited,
                                         InTheWay* in_the_way) {
  for (int attempts = 0;;) {
    // First, since their answers may come at any moment.
    const bool await_keepers = awaited.may_await_keepers && RoomIsComing();
    awaited.keepers = await_keepers && arena_->free_pages() < page_count;
    if (awaited.keepers) return false;
    const bool thawing = arena_->frozen_slabs() > 0;
    if (arena_->Allocate(name_space, page_count, pages)) return true;
    if (awaited.saves) return false;
    if (thawing && arena_->free_pages() >= page_count) {  // The room is there, and will soon be writable.
      awaited.keepers = awaited.may_await_keepers;
      return false;
    }
    if (Compact(name_space)) continue;
    if (std::optional<InTheWay> reads = FindReadsInTheWay(name_space)) {
      if (++attempts < kAttemptsToCompact || relays_.Shed()) continue;
      if (in_the_way != nullptr && arrival.cause != Arrival::kRepair) *in_the_way = std::move(*reads);
      return false;
    }
    if (relays_.Shed()) continue;
    if (await_keepers) break;
    if (!GiveUpOne(arrival, Lacking::kPages, awaited, awaited.may_await_keepers)) return false;
  }
  awaited.keepers = true;
  // It can take a slab's worth of free pages to empty one. Spare by spare, that would be as many trips.
  const size_t wanted = page_count + arena_->pages_blocked_by_one();
  store_.spares().OfferOldSparesUntil(
      arrival, [&] { return arena_->free_pages() + store_.spares().leaving_pages() >= wanted; });
  return false;
}

bool Store::RoomMaker::RoomIsComing() const {
  std::lock_guard lock(mutex_);
  return store_.spares().leaving_overhead() > 0;
}

// Tries to empty a slab for that namespace's use, and says whether it did.
bool Store::RoomMaker::Compact(std::optional<std::string_view> name_space) {
  const std::vector<Arena::Occupancy> candidates = arena_->SlabsToVacate(name_space);
  if (candidates.empty()) return false;
  std::unique_lock lock(mutex_);
  const std::optional<size_t> slab = memory_.FirstMovable(candidates);
  if (!slab) return false;
  while (const size_t pages = memory_.MoveSomeOutOf(*slab, kBytesMovedPerLock / arena_->page_size())) {
    moved_bytes_ += pages * arena_->page_size();
    lock.unlock();
    lock.lock();
  }
  return arena_->IsEmpty(*slab);
}

// Nothing if evicting is the way to room. Otherwise the node has room enough once some transfers have ended,
// and evicting could cost any number of objects. The reads among those transfers are returned. A view may
// last for ever, so its slab is given up, unless that would be most of the node.
std::optional<Store::RoomMaker::InTheWay> Store::RoomMaker::FindReadsInTheWay(std::string_view name_space) {
  const std::vector<Arena::Occupancy> candidates = arena_->SlabsToVacate(name_space);
  if (candidates.empty()) return std::nullopt;
  std::lock_guard lock(mutex_);
  if (auto found = memory_.FindReadsInTheWay(candidates)) return found;
  return candidates.size() > arena_->slab_count() / 2 ? std::optional(InTheWay()) : std::nullopt;
}

// Reads that are cut off are made again at once, so by then their objects must lie elsewhere.
void Store::RoomMaker::ClearTheWay(const InTheWay& in_the_way, Awaited& awaited) {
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
void Store::RoomMaker::MoveFromUnderReaders(const Version& version, const ObjectRef& object, size_t slab) {
  if (store_.Peek(version) != object) return;
  const auto moved = object->CopyOutOf(slab);
  if (!moved) return;
  ObjectRef heir = StoredObject::HeirOf(object);
  std::lock_guard lock(mutex_);
  Replica* replica = store_.FindPublished(version);
  if (replica == nullptr || memory_.ObjectOf(*replica) != object.get()) return arena_->Free(moved->copies);
  memory_.Relocate(*replica, std::move(heir), *moved);
  moved_bytes_ += PagesIn(moved->copies) * arena_->page_size();
}

}  // namespace rangewell::node
