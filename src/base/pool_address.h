// How a pool is named: `HOST:PORT,...`, or `ID@HOST:PORT,...` for that pool and no other.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "rangewell/status.h"

namespace rangewell {

// An id is 16 hexadecimal digits. No pool has the id 0, which stands for none.
std::string FormatPoolId(uint64_t id);
Result<uint64_t> ParsePoolId(std::string_view text);

struct PoolAddress {
  uint64_t pool_id = 0;
  std::vector<std::string> servers;

  std::string ToString() const;
};

Result<PoolAddress> ParsePoolAddress(std::string_view text);

}  // namespace rangewell
