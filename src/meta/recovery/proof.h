// Which nodes' replicas are proved to have missed no change, when no log can say.
//
// A node whose lease is still running has missed none. Nor has one that was last synced no earlier than the
// floor, if the roll is *full*: every member of the latest view has shown its mark, so no later entry has
// counted, and the latest mark has the true floor. But other nodes may have taken over from those members
// while they were all cut off. Only a running lease, or else an operator, can say that none did.
#pragma once

#include <span>
#include <vector>

#include "base/stamp.h"
#include "meta/recovery/survey.h"

namespace rangewell::meta {

struct Proof {
  wire::Generation generation;  // The latest that any node has been in.
  uint32_t shards = 0;
  bool two_histories = false;  // Changes may have been made on both sides, so nothing is proved.
  size_t members_missing = 0;  // The most, in any shard.
  bool needs_operators_word = false;
  std::vector<Stamp> floors;  // As in wire::Admissions, if the roll is full for every shard.
  std::set<uint64_t> proved;  // The names of those stocks.
};

// `latest_known` is the number of the latest generation that a map shows. With `operators_word`, no other
// nodes than these have served.
Proof Prove(std::span<const RolledNode> nodes, uint32_t latest_known, bool operators_word);

// Its memory, if it has joined, and then its drives.
std::vector<const wire::Stock*> StocksOf(const wire::NodeRoll& roll);

}  // namespace rangewell::meta
