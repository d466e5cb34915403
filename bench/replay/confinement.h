// Overloads the processors under a whole pool: for a time, its servers and its clients' threads may run only
// on a share of the cores that they were using.
#pragma once

#include <sys/types.h>

#include <vector>

#include "workload/workload.h"

namespace rangewell::bench {

struct PoolThreads {
  std::vector<pid_t> processes;  // Servers, and the processes that hold clients.
  // Threads of those processes that are the benchmark's own. They keep to the other cores meanwhile, so that
  // the load goes on at its rate.
  std::vector<pid_t> spared;
  pid_t sleeper = 0;  // A thread of this process, which is confined with them.
};

// Measures how many cores are in use, confines, and returns after the release. `zero` is when the workload's
// clock started, by Now(). The result is `plan` with the times at which it was carried out, and the cores.
Confinement Confine(Confinement plan, double zero, const PoolThreads& pool);

}  // namespace rangewell::bench
