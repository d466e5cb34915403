// The nodes that are meant to hold an object's replicas.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

namespace rangewell {

// Names one run of a node. A process draws it at random, unless it takes over its predecessor's memory.
using Incarnation = uint64_t;

// Its size is the number of replicas that the object should have. meta/placement/replica_sets.h says how it
// changes.
using ReplicaSet = absl::InlinedVector<Incarnation, 2>;

}  // namespace rangewell
