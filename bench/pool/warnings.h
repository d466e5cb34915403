// Tells when the machine spoiled a run, so that its figures are not blamed on the system under test.
#pragma once

#include <optional>

#include "common/clock.h"
#include "common/report.h"

namespace rangewell::bench {

// Starts a process that notes stalls of this machine and steps of its wall clock, until the calling thread
// ends. Call it once, while this process has no other thread. `unix_time_of` reads the wall clock.
void WatchMachine(double (*unix_time_of)(double) = UnixTimeOf);

// Sentences on what it has noted since a time by Now(), or else since it started. `what` began at that time.
Report MachineWarnings(std::optional<double> since = {}, std::string_view what = "the run");

// Completes a report's "warnings" with the benchmark's own lag. A report that has none yet first gets those
// of the machine, for the whole run.
void AddWarnings(Report& report);

}  // namespace rangewell::bench
