#pragma once

#include <cstdint>

#include "base/time.h"

namespace rangewell {

// What decides how soon an object is evicted. A copy brings it along to its new node.
struct Age {
  Duration unused_for{};
  uint32_t followers = 0;  // How many objects come after it in a chain.
  bool being_read = false;
  Duration pinned_for{};  // By a client.
};

}  // namespace rangewell
