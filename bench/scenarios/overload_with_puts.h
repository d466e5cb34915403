// `overload --puts`: the reads and puts of `fleet` on a few cores, at multiples of what those can serve.
#pragma once

#include <optional>

#include "common/options.h"
#include "common/report.h"

namespace rangewell::bench {

// `capacity` is in reads a second. Without it, a first pool is loaded more and more to find it.
Report OverloadWithPuts(const Options& options, std::optional<double> capacity);

}  // namespace rangewell::bench
