#include "replay/read_tracer.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <mutex>
#include <utility>

#include "common/clock.h"

namespace rangewell::bench {
namespace {

// Many, so that a thread which loses its processor with one in hand seldom holds up another.
constexpr size_t kStripes = 1024;

// An entry stays until another call has the same address.
struct Calls {
  std::mutex mutex;
  absl::flat_hash_map<const Revocable*, ReadTimes*> times;
};

thread_local ReadTimes* next_read = nullptr;

template <typename T>
T& StripeFor(const void* address) {
  static auto& stripes = *new std::array<T, kStripes>;
  return stripes[absl::HashOf(address) % kStripes];
}

void Mark(const Revocable* call, ReadPhase phase, Duration since) {
  const double at = Now() - Seconds(since);
  auto& calls = StripeFor<Calls>(call);
  std::unique_lock finding(calls.mutex);
  ReadTimes*& entry = calls.times[call];
  if (phase == ReadPhase::kThread) entry = std::exchange(next_read, nullptr);
  ReadTimes* const times = entry;
  finding.unlock();
  if (times == nullptr) return;
  const std::lock_guard lock(StripeFor<std::mutex>(times));
  times->Enter(PlaceOf(phase), at);
}

}  // namespace

void TraceNextRead(ReadTimes& times, double due) {
  if (read_tracer == nullptr) read_tracer = Mark;
  times.Begin(due);
  times.Enter(kAdmissionPhase, Now());
  next_read = &times;
}

void EndTrace(ReadTimes& times) {
  const std::lock_guard lock(StripeFor<std::mutex>(&times));
  times.End(Now());
}

}  // namespace rangewell::bench
