// How a Store passes memory from one namespace to another: it moves pages until a slab of the arena is empty.
// Evicting until one happened to be empty would cost far more objects than the room that it made.
#include "base/limits.h"
#include "node/store/room_maker.h"

namespace rangewell::node {
namespace {

constexpr size_t kBytesMovedPerLock = 256 * kKiB;  // Readers wait for the store's lock meanwhile.

}  // namespace

// Tries to empty one of these slabs, and says whether it did.
bool Store::RoomMaker::Compact(std::span<const Arena::Occupancy> candidates) {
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
std::optional<Store::RoomMaker::InTheWay> Store::RoomMaker::FindReadsInTheWay(
    std::span<const Arena::Occupancy> candidates) {
  if (candidates.empty()) return std::nullopt;
  std::lock_guard lock(mutex_);
  if (auto found = memory_.FindReadsInTheWay(candidates)) return found;
  return candidates.size() > arena_->slab_count() / 2 ? std::optional(InTheWay()) : std::nullopt;
}

// Reads that are cut off are made again at once, so by then their objects must lie elsewhere.
void Store::RoomMaker::ClearTheWay(const InTheWay& in_the_way, Awaited& awaited) {
  if (in_the_way.objects.empty()) return;
  std::lock_guard making_room(room_mutex_);
  MoveFromUnderReaders(in_the_way);
  for (const auto& [version, object] : in_the_way.objects) {
    object->Preempt();
    awaited.objects.push_back(object);
  }
  hooks_.on_preempted();
}

void Store::RoomMaker::MoveFromUnderReaders(const InTheWay& in_the_way) {
  for (const auto& [version, object] : in_the_way.objects) {
    // While the last move's readers remain, another would only take more memory.
    if (!object->has_predecessor()) MoveFromUnderReaders(version, object, in_the_way.slab);
  }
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
