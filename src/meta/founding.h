// Starting a new pool in a ledger.
#pragma once

#include <functional>

#include "io/loop.h"
#include "ledger/ledger.h"
#include "meta/stored_map.h"
#include "rangewell/status.h"

namespace rangewell::meta {

// What the founder knows of the ledger. Except in the first case, the pool waits for the leases of any
// earlier one to run out, since an empty ledger may be a wiped one.
enum class Ground { kJustCreated, kEmpty, kReplace };

// Gives kInvalid if there is a pool that is not to be replaced, and kUnavailable if it is worth trying again.
void FoundPool(io::Loop& loop, ledger::Ledger& ledger, uint32_t shards, Ground ground,
               const std::function<void(Status)>& done);

void AddEarlierPool(wire::PoolMap& map, uint64_t pool_id);

// The transaction that does it. `old` is what the ledger holds now.
ledger::Transaction Founding(io::Loop& loop, const StoredMap& old, uint32_t shards, Ground ground,
                             bool inherits = false);

}  // namespace rangewell::meta
