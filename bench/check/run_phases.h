// When each machine finished each phase of a run: the start, the fill, and the recovery from each fault.
#pragma once

#include "check/findings.h"

namespace rangewell::bench {

// Adds `run_phases` and `by_client`.
void AddRunPhases(const Findings& findings, Report& report);

}  // namespace rangewell::bench
