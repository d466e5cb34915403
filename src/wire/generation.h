// What servers and nodes both need to know of a pool's generations. See meta/recovery/recovery.h.
#pragma once

#include "base/stamp.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

// Of the messages between nodes and meta servers, each of which refuses another, and of the ledger: see
// meta/ownership/stored_map.h. Clients have no part in it.
inline constexpr uint32_t kControlVersion = 4;

// Above every stamp of an earlier generation, and below every one of its own.
inline Stamp StartOf(const Generation& generation) {
  return StampAt(uint64_t{generation.number()} << 32, kLongAgo);
}

// Whether a ledger of `own` cannot be the pool's latest, given that some node has been in `seen`.
inline bool Contradicts(const Generation& seen, const Generation& own) {
  return seen.id() != own.id() && seen.number() >= own.number();
}

// Whether nodes may yet bring it replicas of an earlier generation.
inline bool Inherits(const Generation& generation) { return generation.number() > generation.first_kept(); }

}  // namespace rangewell::wire
