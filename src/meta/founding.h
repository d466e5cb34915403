// Starting a new pool in a ledger.
#pragma once

#include <functional>

#include "io/loop.h"
#include "ledger/ledger.h"
#include "meta/stored_map.h"
#include "rangewell/status.h"

namespace rangewell::meta {

// Declares that an empty ledger has never held a pool, so that the pool can serve at once. Without this the
// first meta server has to assume that the ledger was wiped, and waits for the old pool's leases to run out.
// With `replace`, begins a new pool in place of any that is there, and that wait does apply.
// Gives kInvalid if there is a pool and `replace` is false, and kUnavailable if it is worth trying again.
void FoundPool(io::Loop& loop, ledger::Ledger& ledger, uint32_t shards, bool replace,
               const std::function<void(Status)>& done);

// The transaction that does it. `old` is what the ledger holds now.
ledger::Transaction Founding(io::Loop& loop, const StoredMap& old, uint32_t shards, bool settled);

}  // namespace rangewell::meta
