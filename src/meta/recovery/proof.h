// Which nodes' replicas are proved to have missed no change, when no log can say.
//
// A node whose shards are current has missed none while its lease is running. Nor has it if it was last
// leased under an entry at or above the floor, and the roll is *full*: every member of the latest mark's
// views has answered, so no later entry has counted, and that mark has the true floor. But other nodes may
// have taken over from those members while they were all cut off. Only a running lease, or else an operator,
// can say that none did.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "meta/recovery/survey.h"

namespace rangewell::meta {

struct Proof {
  wire::Generation generation;  // The latest that any node has been in.
  uint32_t shards = 0;
  bool two_histories = false;  // Changes may have been made on both sides, so nothing is proved.
  size_t members_missing = 0;
  bool witness_missing = false;  // The roll looks full, but a server knows that it is not.
  bool needs_operators_word = false;
  std::optional<wire::PoolMark> last_mark;  // If the roll is full.
  std::set<uint64_t> proved;                // The names of those stocks.
};

// `latest_known` is the number of the latest generation that a map shows. With `operators_word`, no other
// nodes than these have served. `counted` is the latest entry that any server has gone by, and may belie
// that.
Proof Prove(std::span<const RolledNode> nodes, uint32_t latest_known, bool operators_word,
            uint64_t counted = 0);

// Its memory, if it has joined, and then its drives.
std::vector<const wire::Stock*> StocksOf(const wire::NodeRoll& roll);

}  // namespace rangewell::meta
