// Starting a pool in a ledger.
#pragma once

#include <compare>
#include <functional>

#include "io/loop.h"
#include "ledger/ledger.h"
#include "meta/ownership/stored_map.h"
#include "rangewell/status.h"

namespace rangewell::meta {

// What nodes remember of their pool, and enough to found it again in a ledger that has been wiped.
struct Identity {
  uint64_t id = 0;
  uint64_t generation = 0;  // As in the PoolMap.
  uint32_t shards = 0;

  auto operator<=>(const Identity&) const = default;
};

// What the founder knows of the ledger. A new pool waits for the leases of any earlier one to run out, except
// in the first case, since an empty ledger may be a wiped one.
enum class Ground { kJustCreated, kEmpty, kReplace, kWiped };

// For an operator. `generation` is the time of day, which orders pools across a wipe.
// Gives kInvalid if there is a pool that is not to be replaced. It is worth trying again after kUnavailable,
// when nothing was written, and after kTimeout, when the write may have landed.
void FoundPool(io::Loop& loop, ledger::Ledger& ledger, uint32_t shards, uint64_t generation, Ground ground,
               const std::function<void(Status)>& done);

// The transaction that does it. `old` is what the ledger holds now, and `founding` is as in the PoolMap.
ledger::Transaction Founding(const StoredMap& old, const Identity& pool, Ground ground, uint64_t founding);

}  // namespace rangewell::meta
