// Beginning a generation of a pool in a ledger. Only an operator's commands do that, and never a server.
#pragma once

#include <functional>

#include "io/loop.h"
#include "ledger/ledger.h"
#include "rangewell/status.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

inline constexpr uint32_t kDefaultShards = 256;

struct Founding {
  uint64_t pool_id = 0;  // 0 picks a new one, or with `replace` takes the pool's.
  uint32_t shards = 0;   // 0 for the default, or with `replace` for the pool's.
  bool replace = false;  // The ledger's pool keeps its id and its settings, and gives up every object.
  // No pool has had that id. Otherwise puts and misses wait 15 s, as after `rangewell recover`.
  bool id_is_new = false;
};

// Gives the pool's id, or kInvalid if the ledger does not suit. A pool that it has already, with the id that
// is given, is left as it is. It is worth trying again after kUnavailable, when nothing was written, and
// after kTimeout, when the write may have landed.
void FoundPool(io::Loop& loop, ledger::Ledger& ledger, const Founding& founding,
               const std::function<void(Result<uint64_t>)>& done);

// Halts the pool in a ledger that it has left, if that answers, and has it in an earlier generation. A server
// that is given that ledger then needs no node to tell it so.
void RetireLedger(io::Loop& loop, ledger::Ledger& ledger, uint64_t pool_id, uint32_t generation,
                  const io::Callback& done);

// A map with no members and no logs, which has the settings of `earlier` and a version no lower.
wire::PoolMap FirstMapOf(uint64_t pool_id, const wire::Generation& generation, uint32_t shards,
                         const wire::PoolMap& earlier);

// Puts that in place of the map in `page`, and takes away the right of every member to write.
ledger::Transaction BeginGeneration(const ledger::Page& page, const wire::PoolMap& first, uint64_t random);

}  // namespace rangewell::meta
