// Gives back large mappings without holding up any other thread.
#pragma once

#include "io/memory/shared_memory.h"

namespace rangewell::io {

// Returns at once. Unmapping small pages takes a while, and the last process to do so also has to free them.
// That is done on a thread which exists only while there is such work.
void UnmapInBackground(MappedRange range);

}  // namespace rangewell::io
