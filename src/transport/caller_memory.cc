#include "transport/caller_memory.h"

#include <algorithm>
#include <utility>

#include "io/memory/huge_pages.h"
#include "io/memory/shared_memory.h"

namespace rangewell::transport {

// It goes by the distances between the places, since the simulator must not depend on an address.
void CallerMemory::FaultLimit::Touch(const void* place) {
  const auto address = reinterpret_cast<uintptr_t>(place);
  const uintptr_t last = std::exchange(last_, address);
  if (last != 0)
    covered_ += std::min<uintptr_t>(io::kHugePageBytes, std::max(last, address) - std::min(last, address));
}

bool CallerMemory::FaultLimit::reached() const { return covered_ >= 3 * io::kHugePageBytes; }

// If a round of the host's other work is no longer than this, waiting for one makes no call late.
Duration CallerMemory::HarmlessRound() const {
  constexpr Duration kGrace = 50ms;
  constexpr int kRoomForLongerRounds = 3;
  return (deadline_ - loop_.Now() + kGrace) / kRoomForLongerRounds;
}

io::KernelCopier* CallerMemory::PrepareStep() const {
  constexpr Duration kLongRound = 200ms;
  if (!guarded()) return nullptr;
  const Duration harmless = HarmlessRound();
  if (deadline_ - loop_.Now() < kLongRound) loop_.YieldFirst();
  return loop_.longest_round() > harmless ? loop_.copier() : nullptr;
}

// It measures afresh, since a shortage that has passed must put nothing off.
bool CallerMemory::MustPutOff(std::span<const iovec> into) const {
  if (!io::MayBeUntouchedHugePages(into)) return false;
  const Duration round = loop_.MeasureRound(HarmlessRound());
  return round > HarmlessRound();
}

bool CallerMemory::Gather(io::KernelCopier* copier, std::span<const iovec> from, Buffer into) const {
  if (copier != nullptr) return copier->Gather(from, into, *access_);
  const Revocable::Use use = Use();
  if (!use) return false;
  std::byte* next = into.data();
  for (const iovec& buffer : from)
    next = std::copy_n(static_cast<const std::byte*>(buffer.iov_base), buffer.iov_len, next);
  return true;
}

}  // namespace rangewell::transport
