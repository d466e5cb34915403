// Two-replica puts into a full pool, against sending the same bytes twice over bare TCP.
#pragma once

#include "closed/comparison.h"

namespace rangewell::bench {

Report Write(const Options& options, const ClosedOptions& closed);

}  // namespace rangewell::bench
