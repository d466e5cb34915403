// What a node can report about each of its replicas: when it became readable, and when and why it went.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "storage/index/arrival.h"

namespace rangewell::node {

using storage::Arrival;

struct ReplicaEvent {
  enum Kind {
    kPublished,
    kShed,     // It was a spare, and went to make room.
    kEvicted,  // It was not a spare, and went to make room.
    kDamaged,
    kDropped,  // A meta server said so: the object was removed or replaced, or the node is being drained.
    kExpired,
    kRecovered,  // It was found on a disk at the start, and is now readable. Before this it can only go.
    kHeld,       // Its drive does not answer. It is kept there, and is recovered if the drive comes back.
  };

  Kind kind;
  std::string_view key;
  Version version;
  Arrival arrival;  // The one that was published, or that a shed or an eviction made room for.
};

// Called on any thread, one call at a time, and before any other process can see the change. It must not
// call the node.
using ReplicaObserver = std::function<void(const ReplicaEvent&)>;

// Called in the same way when a replica is complete, but not yet readable. The digest is its manifest's.
using SealObserver = std::function<void(std::string_view key, const Version&, const std::string& digest)>;

}  // namespace rangewell::node
