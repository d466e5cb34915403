// The guard on a caller's buffers. Nothing may touch them once their call has returned, and a call must
// return by its deadline. A step through them cannot be cut short, so this keeps steps short, and makes the
// call wait for those that have begun. The memory is quiet when the last of them has ended.
#pragma once

#include <cstdint>

#include "base/revocable.h"
#include "io/loop.h"
#include "io/memory/kernel_copier.h"

namespace rangewell::transport {

class CallerMemory {
 public:
  // Bounds the page faults of a step that writes few bytes, but to many places. A huge page that has never
  // been touched must first be zeroed, which takes up to 4 ms in a virtual machine.
  class FaultLimit {
   public:
    void Touch(const void* place);
    bool reached() const;

   private:
    uintptr_t last_ = 0;
    uintptr_t covered_ = 0;
  };

  // `access` outlives this. If it is null the memory is the process's own, and nobody waits for it.
  CallerMemory(io::Loop& loop, Revocable* access, Time deadline)
      : loop_(loop), access_(access), deadline_(deadline) {}

  // Comes before each step. A thread that loses its processor in mid-step waits for a whole round of the
  // host's other work. So as the deadline nears it gives the processor up here, before the kernel would take
  // it. If a round could still make the call late, this returns a copier, which is to make the step's only
  // use of the memory. That costs two more copies.
  io::KernelCopier* PrepareStep() const;

  // For a step without a copier. The memory may be touched while the result exists and is true.
  Revocable::Use Use() const { return Revocable::Use(access_); }

  // For a step with one. Not even the kernel's copy can be ended while it waits for a huge page, so such a
  // step is put off, if need be until the call times out.
  bool MustPutOff(std::span<const iovec> into) const;
  bool Scatter(io::KernelCopier& copier, ConstBuffer bytes, std::span<const iovec> into) const {
    return copier.Scatter(bytes, into, *access_);
  }

  // Copies from the caller's buffers, with a copier or without. False if they have been taken back.
  bool Gather(io::KernelCopier* copier, std::span<const iovec> from, Buffer into) const;

  bool guarded() const { return access_ != nullptr; }
  bool revoked() const { return guarded() && access_->revoked(); }

 private:
  Duration HarmlessRound() const;

  io::Loop& loop_;
  Revocable* const access_;
  const Time deadline_;
};

}  // namespace rangewell::transport
