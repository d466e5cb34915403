// A client lives in a process that may fork or exit at any moment. This keeps both from doing harm.
//
// A child gets every lock as it was, but not the thread that would release it, and OpenSSL takes locks even
// to compute a hash. An exit frees OpenSSL's tables under whichever threads are still running.
#pragma once

#include "rangewell/types.h"

namespace rangewell::io {

// While any exists, fork() and exit() wait, for up to 2 s. Making one waits for a fork that is under way, and
// for ever once the process is exiting. So the library's threads hold one while they work, and never while
// they sleep. They may nest.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ~ForkGuard();
};

// From now on this thread, which holds no guard, goes on while a fork or the exit waits for the others.
void StopLastForForks();

// The library's own threads call this before they end. Otherwise OpenSSL takes a lock as they do, unguarded.
void FreeOpenSslThreadState();

// exit() calls this after its handlers, or before OpenSSL cleans up if that is sooner. From then on only the
// calling thread can make a ForkGuard.
void FreezeForExit();
bool FrozenForExit();
bool FrozenByThisThread();

// A child's copy of a socket would keep its connection open after this process has died. So in a child these
// descriptors refer to /dev/null.
void HideFromChildren(int descriptor);
void StopHidingFromChildren(int descriptor);

// For addresses that a child does not inherit (MADV_DONTFORK). They stay reserved there, so that a pointer
// which it did inherit faults, instead of showing whatever the child maps next.
void ReserveInChildren(Buffer range);
void StopReservingInChildren(Buffer range);

}  // namespace rangewell::io
