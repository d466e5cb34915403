// How a MemoryTier empties a slab. node/store/room_maker_compaction.cc says when.
#include "storage/memory/memory_tier.h"

namespace rangewell::storage {

std::span<const PageRun> MemoryTier::RunsOf(const Replica& replica) {
  if (replica.memory == nullptr) return {};
  const Unpacked* copy = UnpackedOf(replica);
  return copy != nullptr ? copy->object->runs() : static_cast<const PackedObject*>(replica.memory)->runs();
}

void MemoryTier::CountPin(const Replica& replica, bool pinned) {
  for (const PageRun& run : RunsOf(replica))
    slabs_[arena_->SlabOf(run.first)].pinned_pages += pinned ? run.count : -size_t{run.count};
}

std::vector<Arena::Staying> MemoryTier::Staying(Beside beside) const {
  const bool pins = (beside & kPins) != 0;
  std::vector<Arena::Staying> staying(slabs_.size());
  for (size_t slab = 0; pins && slab < slabs_.size(); ++slab) staying[slab].pages = slabs_[slab].pinned_pages;
  if ((beside & kViews) == 0) return staying;
  const auto count = [&](const StoredObject& object, bool counted) {
    if (!object.viewed()) return;
    for (const PageRun& run : object.owned_runs()) {
      Arena::Staying& slab = staying[arena_->SlabOf(run.first)];
      slab.pages += counted ? 0 : run.count;
      slab.fixed = true;
    }
  };
  for (const Unpacked& copy : watched_) count(*copy.object, pins && copy.replica.client_pinned);
  for (const Lingering& entry : lingering_) {
    if (const ObjectRef object = entry.object.lock()) count(*object, false);
  }
  return staying;
}

// Relays and lingering objects are in the arena's count of a slab, and not in the tier's.
std::optional<size_t> MemoryTier::FirstMovable(std::span<const Arena::Occupancy> slabs) const {
  std::vector<bool> referenced(slabs_.size());
  for (const Replica* replica : InUse()) {
    if (!IsReferenced(*replica)) continue;
    for (const PageRun& run : ObjectOf(*replica)->runs()) referenced[arena_->SlabOf(run.first)] = true;
  }
  for (const auto& [slab, used_pages] : slabs) {
    if (!referenced[slab] && slabs_[slab].pages == used_pages) return slab;
  }
  return std::nullopt;
}

size_t MemoryTier::MoveSomeOutOf(size_t slab, size_t max_pages) {
  if (slabs_[slab].replicas.empty()) return 0;
  Replica& replica = slabs_[slab].replicas.front();
  if (IsReferenced(replica)) return 0;
  const ObjectRef object = Open(replica);
  const auto relocation = object->CopyOutOf(slab, max_pages);
  if (!relocation) return 0;
  Vacate(replica, object->runs());
  object->MoveTo(*relocation);
  Occupy(replica, object->runs());
  return PagesIn(relocation->copies);
}

// A view may last for ever, so a slab that has one never qualifies.
std::optional<MemoryTier::InTheWay> MemoryTier::FindReadsInTheWay(std::span<const Arena::Occupancy> slabs) {
  std::vector<size_t> pages;  // Those that would move or be freed.
  for (const Occupants& occupants : slabs_) pages.push_back(occupants.pages);
  std::vector<std::vector<std::pair<Version, ObjectRef>>> read(slabs_.size());
  const auto count = [&](const Version& version, const ObjectRef& object, bool listed, bool being_read) {
    const bool viewed = object->viewed();
    for (const PageRun& run : object->owned_runs()) {
      const size_t slab = arena_->SlabOf(run.first);
      if (listed && viewed) pages[slab] -= run.count;
      if (!listed && !viewed) pages[slab] += run.count;
      if (being_read && !viewed && (read[slab].empty() || read[slab].back().second != object))
        read[slab].emplace_back(version, object);
    }
  };
  for (const Replica* replica : InUse())
    count(replica->version, UnpackedOf(*replica)->object, /*listed=*/true, replica->published());
  for (const Lingering& entry : lingering_) {
    if (const ObjectRef object = entry.object.lock()) count(entry.version, object, /*listed=*/false, true);
  }
  for (const auto& [slab, used_pages] : slabs) {
    if (pages[slab] == used_pages) return InTheWay{slab, std::move(read[slab])};
  }
  return std::nullopt;
}

void MemoryTier::Relocate(Replica& replica, ObjectRef heir, const PagedBytes::Relocation& relocation) {
  const ObjectRef object = std::exchange(UnpackedOf(replica)->object, std::move(heir));
  Vacate(replica, object->runs());
  object->Bequeath(UnpackedOf(replica)->object, relocation);
  Occupy(replica, relocation.runs);
  Linger(replica.version, object, object->Overhead());
}

}  // namespace rangewell::storage
