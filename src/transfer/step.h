// A step through a caller's memory cannot be cut short, and its call cannot end before it does. These keep
// steps short.
#pragma once

#include <cstdint>
#include <utility>

#include "base/limits.h"
#include "base/revocable.h"
#include "io/loop.h"

namespace rangewell::transfer {

// A thread that loses its processor in mid-step waits for a whole round of the host's other work. So as the
// deadline nears it gives the processor up between steps, before the kernel would take it.
inline Revocable::Use BeginStep(io::Loop& loop, Revocable* access, Time deadline) {
  constexpr Duration kLongRound = 200ms;
  if (access != nullptr && deadline - loop.Now() < kLongRound) loop.YieldFirst();
  return Revocable::Use(access);
}

// Bounds the page faults of a step that writes few bytes, but to many places. A huge page that has never been
// touched must first be zeroed, which takes up to 4 ms in a virtual machine.
class FaultLimit {
 public:
  void Touch(const void* address) {
    const uintptr_t page = reinterpret_cast<uintptr_t>(address) / kHugePageBytes;
    if (std::exchange(last_page_, page) != page) ++pages_;
  }
  bool reached() const { return pages_ >= kMostPages; }

 private:
  static constexpr uintptr_t kHugePageBytes = 2 * kMiB;
  static constexpr int kMostPages = 4;

  uintptr_t last_page_ = 0;
  int pages_ = 0;
};

}  // namespace rangewell::transfer
