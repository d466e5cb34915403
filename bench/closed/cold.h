// The `cold` scenario. It has the objects and reads of `full`, but each object is put into a full pool, read
// once and never again, as most of an engine's are. Every system stores two copies.
#pragma once

#include "closed/comparison.h"

namespace rangewell::bench {

Report Cold(const Options& options, const ClosedOptions& closed);

}  // namespace rangewell::bench
