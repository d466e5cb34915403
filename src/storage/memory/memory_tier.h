// The bytes of the replicas that are in memory, and who is using them.
//
// A replica's bytes are reached only through an ObjectRef from Admit or Open, and its pages are not reused
// while one exists. The tier keeps a list of the few replicas that may be referenced, so nothing here passes
// over the rest.
#pragma once

#include <absl/container/btree_map.h>

#include <boost/intrusive/list.hpp>
#include <deque>
#include <vector>

#include "storage/index/replica_tree.h"
#include "storage/memory/packed_object.h"

namespace rangewell::storage {

// Its user has a lock around it, and erases every replica before destroying it.
class MemoryTier {
 public:
  explicit MemoryTier(std::shared_ptr<Arena> arena);

  // `object` may get more pages through AddPages until the replica is sealed.
  void Admit(Replica& replica, ObjectRef object);
  void AddPages(Replica& replica, std::span<const PageRun> runs);
  // The replica is now published. Gives the bytes that its tables take on the heap.
  size_t Settle(Replica& replica);
  static size_t TablesOf(const StoredObject& object);
  ObjectRef Open(Replica& replica);
  // The pages are free when the result and all other references have gone. Until then the object *lingers*.
  ObjectRef Erase(Replica& replica);

  // Frees its lists of each slab's replicas, for a user that will only open and erase them from now on.
  void ForgetOccupants() {
    for (Occupants& slab : slabs_) slab.replicas = {};
  }

  bool IsReferenced(const Replica& replica) const;
  // Null if nobody can be using it. That is no reference, so it is only good while the lock is held.
  StoredObject* ObjectOf(const Replica& replica) const;

  // The replicas whose pages eviction would not free: those that are referenced or unpublished.
  std::vector<Replica*> InUse() const;
  // The pages that unpublished replicas have so far, by the marks of their namespaces.
  const absl::btree_map<uint64_t, size_t>& filling() const { return filling_; }

  struct Lingering {
    Version version;
    size_t pages = 0;
    size_t overhead = 0;
    std::weak_ptr<StoredObject> object;
    Time preempted_at = kNever;
  };
  // Both count those that have gone since the last sweep.
  std::deque<Lingering>& lingering() { return lingering_; }
  size_t lingering_overhead() const { return lingering_overhead_; }
  void SweepLingering();

  // The rest is for passing a slab from one namespace to another, and is in memory_tier_moves.cc.

  static std::span<const PageRun> RunsOf(const Replica& replica);
  // For a replica that has just been pinned, or is about to be pinned no more.
  void CountPin(const Replica& replica, bool pinned);
  // By slab, what no eviction frees.
  enum Beside { kPins = 1, kViews = 2, kPinsAndViews = kPins | kViews };
  std::vector<Arena::Staying> Staying(Beside beside) const;

  // The first of these slabs that holds only replicas that nobody is using.
  std::optional<size_t> FirstMovable(std::span<const Arena::Occupancy> slabs) const;
  // Moves up to `max_pages` to other slabs, and says how many. None if its next replica is referenced.
  size_t MoveSomeOutOf(size_t slab, size_t max_pages);

  // The objects whose readers keep a slab from being emptied.
  struct InTheWay {
    size_t slab = 0;
    std::vector<std::pair<Version, ObjectRef>> objects;
  };
  // For the first of these slabs that could be emptied once the transfers under way had ended.
  std::optional<InTheWay> FindReadsInTheWay(std::span<const Arena::Occupancy> slabs);
  // Lists an heir in the place of a referenced replica's object, which keeps only the pages that were copied.
  void Relocate(Replica& replica, ObjectRef heir, const PagedBytes::Relocation& relocation);

 private:
  struct Unpacked
      : MemoryCopy,
        boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Unpacked(Replica& of, ObjectRef ref) : MemoryCopy{.packed = false}, replica(of), object(std::move(ref)) {}

    Replica& replica;
    ObjectRef object;
  };
  // The listed replicas that have pages in a slab.
  struct Occupants {
    size_t pages = 0;
    size_t pinned_pages = 0;
    ReplicaTree replicas;
  };

  static Unpacked* UnpackedOf(const Replica& replica);
  Unpacked& Unpack(Replica& replica);
  void CountFilling(const Replica& replica, size_t change);
  void Watch(Unpacked& copy);
  bool Unwatch(Unpacked& copy);
  void Linger(const Version& version, const ObjectRef& object, size_t overhead);
  void Occupy(Replica& replica, std::span<const PageRun> runs);
  void Vacate(Replica& replica, std::span<const PageRun> runs);

  const std::shared_ptr<Arena> arena_;
  // Every replica that is referenced or unpublished is among these.
  boost::intrusive::list<Unpacked, boost::intrusive::constant_time_size<false>> watched_;
  absl::btree_map<uint64_t, size_t> filling_;
  std::vector<Occupants> slabs_;
  std::deque<Lingering> lingering_;
  size_t lingering_overhead_ = 0;
  size_t sweep_lingering_at_ = 0;
};

}  // namespace rangewell::storage
