// `storm`'s reads, offered at three times the rate that the pool can serve.
#pragma once

#include "closed/comparison.h"

namespace rangewell::bench {

Report Overload(const Options& options, const ClosedOptions& closed);

}  // namespace rangewell::bench
