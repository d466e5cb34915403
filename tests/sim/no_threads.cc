// Preloaded by scripts/threaded-stories.sh, to learn which stories start a thread. It refuses each, so that
// the work is done in place, and no story can hand work to a thread that an earlier one started.
#include <cerrno>
#include <cstdio>

extern "C" int pthread_create(void* /*thread*/, const void* /*attributes*/, void* (* /*start*/)(void*),
                              void* /*argument*/) {
  std::puts("[  THREAD  ]");
  return EAGAIN;
}
