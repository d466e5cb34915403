// Lets a benchmark see what each read is waiting for. With no tracer, a mark costs one load and one branch.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace rangewell {

class Revocable;

enum class ReadPhase : uint8_t {
  kThread,     // Admitted, and waiting for an I/O thread. It is the first mark, made on the caller's thread.
  kLookup,     // It knows of no node to ask.
  kTurn,       // It waits for the scheduler's permit.
  kSending,    // It takes a connection and writes the request.
  kConnect,    // That connection is not open yet.
  kNode,       // No byte of the answer has reached this host.
  kLink,       // Some have.
  kUnnoticed,  // Bytes lie in this host, and the I/O thread has not come for them.
  kChecking,   // It copies and checks them.
  kReturning,  // The answer is on its way to the caller.
};

// `call` has been in `phase` for `since`, and stays in it until its next mark.
using ReadTracer = void (*)(const Revocable* call, ReadPhase phase, Duration since);
inline std::atomic<ReadTracer> read_tracer = nullptr;

inline void TraceRead(const Revocable* call, ReadPhase phase, Duration since = {}) {
  if (const ReadTracer tracer = read_tracer.load(std::memory_order_relaxed)) [[unlikely]]
    tracer(call, phase, since);
}

}  // namespace rangewell
