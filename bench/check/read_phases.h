// Where reads spent their waits, and what set the slowest apart.
#pragma once

#include "check/findings.h"

namespace rangewell::bench {

// Adds `read_phases` and `read_groups`. The record must have the times of its reads.
void AddReadPhases(const Findings& findings, Report& report);

}  // namespace rangewell::bench
