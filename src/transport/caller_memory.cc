#include "transport/caller_memory.h"

#include "io/memory/huge_pages.h"

namespace rangewell::transport {

bool CallerMemory::DeadlineIsNear() const {
  constexpr Duration kLongRound = 200ms;
  return deadline_ - loop_.Now() < kLongRound;
}

// If a round of the host's other work is no longer than this, waiting for one makes no call late.
Duration CallerMemory::HarmlessRound() const {
  constexpr Duration kGrace = 50ms;
  constexpr int kRoomForLongerRounds = 3;
  return (deadline_ - loop_.Now() + kGrace) / kRoomForLongerRounds;
}

io::KernelCopier* CallerMemory::PrepareStep() const {
  if (!guarded()) return nullptr;
  io::KernelCopier* const copier = loop_.copier();
  if (DeadlineIsNear()) {
    if (copier != nullptr && loop_.contended()) return copier;
    loop_.YieldFirst();
  }
  return loop_.longest_round() > HarmlessRound() ? copier : nullptr;
}

void CallerMemory::PrepareOwnStep() const {
  if (guarded() && DeadlineIsNear()) loop_.YieldFirst();
}

// It measures afresh, since a shortage that has passed must put nothing off.
bool CallerMemory::MustPutOff(std::span<const iovec> into) const {
  const bool on_heap = call_bytes_ <= io::kHugePageBytes / 8;
  if (loop_.longest_round() <= HarmlessRound() || !io::MayBeUntouchedHugePages(into, on_heap)) return false;
  const Duration round = loop_.MeasureRound(HarmlessRound());
  return round > HarmlessRound();
}

}  // namespace rangewell::transport
