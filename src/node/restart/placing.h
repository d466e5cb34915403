// Gives the objects that a node's predecessor left their pages in its own arena.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <vector>

#include "storage/memory/stored_object.h"

namespace rangewell::node {

// Most have nothing on the heap. The store's records would be strewn among that, and keep it resident.
struct KeptObject {
  std::string_view name_space;
  uint64_t size = 0;
  absl::InlinedVector<Extent, 1> extents = {};  // In the predecessor's arena. Each lies in one slab.
  storage::PageRuns pages = {};                 // Once it has been placed,
  bool fits = true;                             // unless it has been found not to fit.
  size_t overhead = 0;                          // About what it will take of the allowance.
};

struct KeptSlabs {
  uint64_t slab_bytes = 0;
  std::map<size_t, storage::Arena::SlabMemory> by_index;

  bool Hold(const Extent& extent) const;
};

// The objects come in the order in which they should be given up, if not all fit. If the arena is laid out
// like the predecessor's, they stay where they are. Otherwise they are copied, a slab at a time.
// In a `smaller` arena their records must fit too. If some do not fit, `take_overflow` may have the use of
// the empty arena first.
void PlaceObjects(std::span<KeptObject* const> objects, KeptSlabs slabs,
                  const std::shared_ptr<storage::Arena>& arena, bool smaller,
                  absl::FunctionRef<void(const KeptSlabs&)> take_overflow);

// Gives one object pages, and copies it there. False if there is no room.
bool PlaceOne(KeptObject& kept, const KeptSlabs& slabs, const std::shared_ptr<storage::Arena>& arena);

}  // namespace rangewell::node
