// A step through a caller's memory cannot be cut short, and its call cannot end before it does. These keep
// steps short.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/limits.h"
#include "base/revocable.h"
#include "io/loop.h"
#include "io/memory/huge_pages.h"
#include "io/memory/kernel_copier.h"

namespace rangewell::transfer {

// If a round of the host's other work is no longer than this, waiting for one makes no call late.
inline Duration HarmlessRound(Duration time_left) {
  constexpr Duration kGrace = 50ms;
  constexpr int kRoomForLongerRounds = 3;
  return (time_left + kGrace) / kRoomForLongerRounds;
}

// A thread that loses its processor in mid-step waits for a whole round of the host's other work. So as the
// deadline nears it gives the processor up between steps, before the kernel would take it. If a round
// could still make the call late, this returns a copier, which is to make the step's only use of the caller's
// memory. That costs two more copies.
inline io::KernelCopier* PrepareStep(io::Loop& loop, const Revocable* access, Time deadline) {
  constexpr Duration kLongRound = 200ms;
  if (access == nullptr) return nullptr;
  const Duration left = deadline - loop.Now();
  if (left < kLongRound) loop.YieldFirst();
  return loop.longest_round() > HarmlessRound(left) ? loop.copier() : nullptr;
}

// For a step that was given a copier. Not even the kernel's copy can be ended while it waits for a huge page,
// so such a step is put off, if need be until the call times out. A shortage that has passed must not do
// that.
inline bool MustPutOff(io::Loop& loop, std::span<const iovec> into, Time deadline) {
  if (!io::MayBeUntouchedHugePages(into)) return false;
  const Duration round = loop.MeasureRound(HarmlessRound(deadline - loop.Now()));
  return round > HarmlessRound(deadline - loop.Now());
}

// Bounds the page faults of a step that writes few bytes, but to many places. A huge page that has never been
// touched must first be zeroed, which takes up to 4 ms in a virtual machine.
// It goes by the distances between those places, since the simulator must not depend on an address.
class FaultLimit {
 public:
  void Touch(const void* place) {
    const auto address = reinterpret_cast<uintptr_t>(place);
    const uintptr_t last = std::exchange(last_, address);
    if (last != 0) covered_ += std::min(kHugePageBytes, std::max(last, address) - std::min(last, address));
  }
  bool reached() const { return covered_ >= 3 * kHugePageBytes; }

 private:
  static constexpr uintptr_t kHugePageBytes = 2 * kMiB;

  uintptr_t last_ = 0;
  uintptr_t covered_ = 0;
};

}  // namespace rangewell::transfer
