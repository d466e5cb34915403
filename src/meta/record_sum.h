// A sum of each shard's records, which is written with every change to them.
//
// A record that damage has moved or destroyed looks just like one that was deleted, and its replicas like
// those that missed a remove. The sum tells the two apart. What it has beyond the records that can be read is
// the term of the one that is missing.
#pragma once

#include <string_view>

#include "base/ids.h"
#include "meta/cell_checksum.h"
#include "meta/ledger_keys.h"

namespace rangewell::meta {

// Terms are added, and taken away again, by exclusive or. A blank entry has no record, and so no term.
inline uint64_t TermOf(std::string_view key, const Version& version) {
  return version == Version() ? 0 : Scramble(Scramble(StableHash(key) ^ version.high) ^ version.low);
}

inline ledger::Cell SumCell(uint64_t pool_id, uint32_t shard, uint64_t value) {
  wire::RecordSum sum;
  sum.set_pool_id(pool_id);
  sum.set_value(value);
  return CheckedCell(keys::Sum(shard), sum);
}

}  // namespace rangewell::meta
