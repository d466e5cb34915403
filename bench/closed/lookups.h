// Batched lookups that no cache can answer, from one meta server and from four.
#pragma once

#include "closed/comparison.h"

namespace rangewell::bench {

Report Lookups(const Options& options, const ClosedOptions& closed);

}  // namespace rangewell::bench
