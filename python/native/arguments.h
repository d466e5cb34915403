// Python values as the C++ API's. Each function raises ValueError, saying what it expected.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "interpreter.h"
#include "pace.h"
#include "rangewell/types.h"

namespace rangewell::python {

std::string ToKey(nb::handle key);
std::string ToAttributes(nb::handle attributes);
uint32_t ToReplicas(nb::handle replicas);
std::optional<uint64_t> ToQuota(nb::handle size);
uint64_t ToSize(nb::handle size);
Duration ToTimeout(nb::handle seconds);
std::optional<Duration> ToTtl(nb::handle seconds);
std::optional<std::chrono::system_clock::time_point> ToDate(nb::handle seconds);
Duration ToPinTime(nb::handle seconds);
std::vector<std::string> ToKeys(nb::handle keys, Pace& pace);
std::optional<Version> ToVersion(nb::handle version);
std::vector<Range> ToRanges(nb::handle ranges, Pace& pace);
std::string ToKey(nb::handle key, Pace& pace);  // For one of many.

// Declines whatever is irregular, which ToRanges then converts or explains.
std::optional<std::vector<Range>> FromTable(nb::handle ranges, Pace& pace);

std::string TypeName(nb::handle value);

}  // namespace rangewell::python
