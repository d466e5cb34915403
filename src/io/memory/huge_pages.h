// The first write to a huge page has the kernel zero 2 MiB, and it may stop the thread in the middle of that.
#pragma once

#include <sys/uio.h>

#include <span>

namespace rangewell::io {

// Whether a write to these buffers may be such a one. It does not touch them, and they need not be mapped.
// False if the kernel cannot be asked.
//
// Asking takes the lock of the process's memory map, for which a thread may wait a whole round. `on_heap`
// says that the buffers are too small to have been unmapped with their huge pages, so that a recent answer
// will do.
bool MayBeUntouchedHugePages(std::span<const iovec> buffers, bool on_heap);

}  // namespace rangewell::io
