#include "storage/memory/memory_tier.h"

namespace rangewell::storage {
namespace {

// For an ObjectRef that is copied only under a lock which the caller holds. Taking and dropping a copy orders
// what follows after whatever the last user of another copy did, which use_count alone does not.
bool IsOnlyRef(const ObjectRef& ref) {
  const ObjectRef copy = ref;  // NOLINT(performance-unnecessary-copy-initialization)
  return copy.use_count() == 2;
}

}  // namespace

MemoryTier::MemoryTier(std::shared_ptr<Arena> arena)
    : arena_(std::move(arena)), slabs_(arena_->slab_limit()) {}

MemoryTier::Unpacked* MemoryTier::UnpackedOf(const Replica& replica) {
  return replica.memory != nullptr && !replica.memory->packed ? static_cast<Unpacked*>(replica.memory)
                                                              : nullptr;
}

void MemoryTier::CountFilling(const Replica& replica, size_t change) {
  if (change == 0) return;
  const size_t pages = filling_[replica.mark()] += change;
  if (pages == 0) filling_.erase(replica.mark());
}

void MemoryTier::Admit(Replica& replica, ObjectRef object) {
  replica.pages = static_cast<uint32_t>(object->page_count());
  CountFilling(replica, replica.pages);
  Occupy(replica, object->runs());
  auto* copy = new Unpacked(replica, std::move(object));
  replica.memory = copy;
  Watch(*copy);
}

void MemoryTier::AddPages(Replica& replica, std::span<const PageRun> runs) {
  StoredObject& object = *ObjectOf(replica);
  object.AddPages(runs);
  CountFilling(replica, object.page_count() - replica.pages);
  replica.pages = static_cast<uint32_t>(object.page_count());
  Occupy(replica, runs);
}

size_t MemoryTier::TablesOf(const StoredObject& object) {
  return PackedObject::SizeFor(object).value_or(object.Overhead() + object.manifest()->bytes().size());
}

size_t MemoryTier::Settle(Replica& replica) {
  CountFilling(replica, -size_t{replica.pages});
  Unpacked& copy = *UnpackedOf(replica);
  const size_t heap = TablesOf(*copy.object);
  Unwatch(copy);
  return heap;
}

MemoryTier::Unpacked& MemoryTier::Unpack(Replica& replica) {
  if (replica.memory->packed) {
    const PackedObject::Ptr packed(static_cast<PackedObject*>(replica.memory));
    replica.memory = new Unpacked(replica, packed->Unpack(arena_, NamespaceOf(replica.key()), replica.size));
  }
  return *UnpackedOf(replica);
}

ObjectRef MemoryTier::Open(Replica& replica) {
  Unpacked& copy = Unpack(replica);
  ObjectRef ref = copy.object;
  if (!copy.is_linked()) Watch(copy);
  return ref;
}

// Each that joins the list has two others looked at, so it holds few that are no longer referenced.
void MemoryTier::Watch(Unpacked& copy) {
  for (int i = 0; i < 2 && !watched_.empty(); ++i) {
    if (!Unwatch(watched_.front())) watched_.splice(watched_.end(), watched_, watched_.begin());
  }
  watched_.push_back(copy);
}

// False if it must still be watched.
bool MemoryTier::Unwatch(Unpacked& copy) {
  if (!copy.replica.published() || !IsOnlyRef(copy.object)) return false;
  copy.unlink();
  if (PackedObject::SizeFor(*copy.object)) {
    copy.replica.memory = PackedObject::Pack(*copy.object).release();
    delete &copy;
  }
  return true;
}

ObjectRef MemoryTier::Erase(Replica& replica) {
  if (!replica.published()) CountFilling(replica, -size_t{replica.pages});
  ObjectRef object;
  if (Unpacked* copy = UnpackedOf(replica)) {
    object = std::move(copy->object);
    delete copy;
    Vacate(replica, object->runs());
    if (object.use_count() > 1 && replica.overhead > 0) Linger(replica.version, object, replica.overhead);
  } else {
    const PackedObject::Ptr packed(static_cast<PackedObject*>(replica.memory));
    Vacate(replica, packed->runs());
    arena_->Free(packed->runs());
  }
  replica.memory = nullptr;
  replica.pages = 0;
  return object;
}

bool MemoryTier::IsReferenced(const Replica& replica) const {
  const Unpacked* copy = UnpackedOf(replica);
  return copy != nullptr && !IsOnlyRef(copy->object);
}

StoredObject* MemoryTier::ObjectOf(const Replica& replica) const {
  const Unpacked* copy = UnpackedOf(replica);
  return copy != nullptr ? copy->object.get() : nullptr;
}

std::vector<Replica*> MemoryTier::InUse() const {
  std::vector<Replica*> in_use;
  for (const Unpacked& copy : watched_) {
    if (!copy.replica.published() || !IsOnlyRef(copy.object)) in_use.push_back(&copy.replica);
  }
  return in_use;
}

void MemoryTier::Linger(const Version& version, const ObjectRef& object, size_t overhead) {
  lingering_.push_back({version, PagesIn(object->owned_runs()), overhead, object});
  lingering_overhead_ += overhead;
  if (lingering_.size() > sweep_lingering_at_) SweepLingering();
}

void MemoryTier::SweepLingering() {
  std::erase_if(lingering_, [](const Lingering& entry) { return entry.object.expired(); });
  lingering_overhead_ = 0;
  for (const Lingering& entry : lingering_) lingering_overhead_ += entry.overhead;
  sweep_lingering_at_ = 2 * lingering_.size();
}

void MemoryTier::Occupy(Replica& replica, std::span<const PageRun> runs) {
  for (const PageRun& run : runs) {
    Occupants& occupants = slabs_[arena_->SlabOf(run.first)];
    occupants.pages += run.count;
    if (replica.client_pinned) occupants.pinned_pages += run.count;
    occupants.replicas.Insert(replica);
  }
}

// `runs` are all that it has.
void MemoryTier::Vacate(Replica& replica, std::span<const PageRun> runs) {
  for (const PageRun& run : runs) {
    Occupants& occupants = slabs_[arena_->SlabOf(run.first)];
    occupants.pages -= run.count;
    if (replica.client_pinned) occupants.pinned_pages -= run.count;
    occupants.replicas.Erase(replica);
  }
}

}  // namespace rangewell::storage
