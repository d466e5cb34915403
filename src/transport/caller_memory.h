// The guard on a caller's buffers. Nothing may touch them once their call has returned, and a call must
// return by its deadline. A step through them cannot be cut short, so this keeps steps short, and makes the
// call wait for those that have begun. The memory is quiet when the last of them has ended.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/revocable.h"
#include "io/loop.h"
#include "io/memory/kernel_copier.h"
#include "io/memory/shared_memory.h"

namespace rangewell::transport {

class CallerMemory {
 public:
  // Bounds the page faults of a step that writes few bytes, but to many places. A huge page that has never
  // been touched must first be zeroed, which takes up to 4 ms in a virtual machine.
  class FaultLimit {
   public:
    // It goes by the distances between the places, since the simulator must not depend on an address.
    void Touch(const void* place) {
      const auto address = reinterpret_cast<uintptr_t>(place);
      const uintptr_t last = std::exchange(last_, address);
      if (last != 0)
        covered_ +=
            std::min<uintptr_t>(io::kHugePageBytes, std::max(last, address) - std::min(last, address));
    }
    bool reached() const { return covered_ >= 3 * io::kHugePageBytes; }

   private:
    uintptr_t last_ = 0;
    uintptr_t covered_ = 0;
  };

  // `access` outlives this. If it is null the memory is the process's own, and nobody waits for it.
  CallerMemory(io::Loop& loop, Revocable* access, Time deadline, uint64_t call_bytes = UINT64_MAX)
      : loop_(loop), access_(access), deadline_(deadline), call_bytes_(call_bytes) {}

  // Comes before each step. A thread that loses its processor in mid-step waits for a whole round of the
  // host's other work. So as the deadline nears it gives the processor up here, before the kernel would take
  // it, unless others are waiting and that would be dear. Then, or if a round could still make the call late,
  // this returns a copier, which is to make the step's only use of the memory. That costs a read one more
  // copy, and a put two.
  io::KernelCopier* PrepareStep() const;
  // The same for a step that no copier can make.
  void PrepareOwnStep() const;

  // For a step without a copier. The memory may be touched while the result exists and is true.
  Revocable::Use Use() const { return Revocable::Use(access_); }

  // For a step with one. Not even the kernel's copy can be ended while it waits for a huge page, so such a
  // step is put off, if need be until the call times out.
  bool MustPutOff(std::span<const iovec> into) const;
  bool Scatter(io::KernelCopier& copier, ConstBuffer bytes, std::span<const iovec> into) const {
    return copier.Scatter(bytes, into, *access_);
  }

  bool guarded() const { return access_ != nullptr; }
  bool revoked() const { return guarded() && access_->revoked(); }

 private:
  bool DeadlineIsNear() const;
  Duration HarmlessRound() const;

  io::Loop& loop_;
  Revocable* const access_;
  const Time deadline_;
  const uint64_t call_bytes_;
};

}  // namespace rangewell::transport
