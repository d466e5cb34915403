// One client process of `slice`. It helps to fill the pool, makes its calls when they are due, and checks
// every answer. What it learns goes to memory that it shares with the driver.
#pragma once

#include <atomic>

#include "common/contents.h"
#include "replay/shared_state.h"
#include "slice/system.h"

namespace rangewell::bench {

struct SliceState {
  // Times are seconds on the plan's clock.
  struct Outcome {
    double start = 0;
    double end = 0;
    Code code = Code::kOk;
    bool wrong = false;
    std::array<char, 160> message{};
    std::atomic<bool> finished = false;  // The other fields are final.
  };
  struct Totals {
    std::atomic<uint32_t> next_to_fill = 0;
    std::atomic<uint32_t> processes_ready = 0;
    std::atomic<double> zero = kForever;      // When the plan's clock starts, by Now().
    std::atomic<double> own_cpu_seconds = 0;  // Spent on making and checking contents.
    // The clients' counters, after the warm-up.
    std::atomic<uint64_t> lookups = 0;
    std::atomic<uint64_t> requests = 0;
    std::atomic<uint64_t> retries = 0;
    std::atomic<uint64_t> shared_bytes_received = 0;
    std::atomic<uint64_t> shared_bytes = 0;
  };

  explicit SliceState(const SlicePlan& plan) : outcomes(plan.calls.size()) {}
  Totals& totals() const { return only_totals[0]; }

  const uint64_t nonce = NewNonce();
  SharedArray<Outcome> outcomes;  // One for each call.
  SharedArray<Totals> only_totals{1};
};

// Runs until the process is killed.
[[noreturn]] void RunSliceClient(const SlicePlan& plan, uint32_t process, SliceClient& client,
                                 SliceState& state);

}  // namespace rangewell::bench
