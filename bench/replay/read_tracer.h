// Divides each read's wait among its phases, by the library's marks (base/read_trace.h).
#pragma once

#include "workload/read_times.h"

namespace rangewell::bench {

// Marks of the read that this thread makes next go to `times`, which must last as long as the process.
// Call it just before that read.
void TraceNextRead(ReadTimes& times, double due);

// Later marks of that read count for nothing. Any thread may call it.
void EndTrace(ReadTimes& times);

}  // namespace rangewell::bench
