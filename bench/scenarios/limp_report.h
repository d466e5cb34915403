// What each sick node of `limp` cost the other hosts and its own, worked out from the record of the run.
#pragma once

#include "check/findings.h"

namespace rangewell::bench {

inline constexpr char kLongLabel[] = "long";  // Of the 3 MB reads, and the puts of their objects.

// The record's faults are pairs of a sickness and its heal, and its stats say which nodes hold what.
void AddLimpFields(const Findings& findings, Report& report);

}  // namespace rangewell::bench
