#pragma once

#include <cstdint>

#include "rangewell/types.h"

namespace rangewell::storage {

// A replica on its way into a node. Relays are not among them, since they take only free memory.
struct Arrival {
  enum Cause : uint8_t { kPut, kRepair };  // The copy that a drain makes is a repair too.

  Version version;
  Cause cause = kPut;
};

}  // namespace rangewell::storage
