#pragma once

#include <string>
#include <unordered_map>

#include "pool/pool.h"
#include "wire/messages.pb.h"
#include "workload/record.h"

namespace rangewell::bench {

// Says which of a pool's servers an object depends on, so that a record can be set beside the faults.
class Directory {
 public:
  Directory(const Pool& pool, const PoolShape& shape, std::string name_space);

  void Note(const std::string& key, const ObjectInfo& info, Outcome& stat) const;

 private:
  const std::string name_space_;
  std::unordered_map<std::string, uint16_t> nodes_;  // By address.
  wire::PoolMap metas_;
};

}  // namespace rangewell::bench
