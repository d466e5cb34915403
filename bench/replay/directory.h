#pragma once

#include <string>
#include <unordered_map>

#include "pool/pool.h"
#include "workload/record.h"

namespace rangewell::bench {

// Says which of a pool's servers an object depends on, so that a record can be set beside the faults.
class Directory {
 public:
  Directory(const Pool& pool, const PoolShape& shape);

  void Note(const ObjectInfo& info, Outcome& stat) const;

 private:
  std::unordered_map<std::string, uint16_t> numbers_;  // Of nodes and of meta servers, by address.
};

}  // namespace rangewell::bench
