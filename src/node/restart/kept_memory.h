// How a node's replicas pass from one process to the next. journal/restarts.md has the reasons.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/descriptor.h"
#include "node/restart/kept.pb.h"
#include "node/restart/overflow.h"
#include "node/store.h"
#include "rangewell/status.h"

namespace rangewell::node {

// The index, and then the slabs that it lists. None of them is ever written again.
using KeptMemory = std::vector<io::Descriptor>;

// It empties the store, which nothing may use meanwhile, or afterwards. `advertise` is the node's address.
Result<KeptMemory> SaveMemory(Store& store, storage::Arena& arena, const std::string& advertise,
                              kept::Control control);

// The id of the pool whose replicas it has, or 0 if that is none or cannot be read.
uint64_t PoolOf(const KeptMemory& memory);

struct Restored {
  kept::Control control;
  uint64_t replicas_left = 0;  // By the predecessor.
  uint64_t damaged = 0;        // Of those,
  uint64_t evicted = 0;        // as are these, which fitted neither its memory nor its drives.
  uint64_t bytes = 0;          // Of the rest.
};

// Fills an empty store, whose arena has given out no pages. If it fails, the store is still empty.
// `observer` hears of the replicas that are damaged. `drives` are called only if some replicas do not fit.
Result<Restored> RestoreMemory(KeptMemory memory, Store& store, const std::shared_ptr<storage::Arena>& arena,
                               const std::string& advertise, const ReplicaObserver& observer,
                               const Overflow::Hooks& drives = {});

}  // namespace rangewell::node
