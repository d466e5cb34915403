// The simulator has one thread, so it is not run under TSan. These two take the place of the real functions,
// and keep that true.
#include <cstdio>
#include <cstdlib>

#include "io/memory/background_unmap.h"

void rangewell::io::UnmapInBackground(MappedRange /*range*/) {
}  // NOLINT(performance-unnecessary-value-param)

extern "C" int pthread_create(pthread_t* /*thread*/, const pthread_attr_t* /*attributes*/,
                              void* (* /*start*/)(void*), void* /*argument*/) noexcept {
  std::fputs("The simulator has started a thread.\n", stderr);
  std::abort();
}
