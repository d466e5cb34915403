// What the sources use of Linux that glibc 2.28 does not declare. The wheel's build includes it everywhere.
#pragma once

#include <unistd.h>

#define F_SEAL_FUTURE_WRITE 0x10
#define SYS_pidfd_open 434
#define SYS_close_range 436  // From Linux 5.9.
#define CLOSE_RANGE_UNSHARE (1U << 1)
#define SYS_pidfd_getfd 438
#define TCP_INQ 36
#define TCP_CM_INQ TCP_INQ

inline void closefrom(int first) {
  if (syscall(SYS_close_range, first, ~0U, 0) == 0) return;
  for (long last = sysconf(_SC_OPEN_MAX) - 1; last >= first; --last) close(static_cast<int>(last));
}
