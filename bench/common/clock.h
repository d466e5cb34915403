// Time as the benchmarks count it: seconds on a clock that all processes of a machine share.
#pragma once

#include <chrono>
#include <thread>

namespace rangewell::bench {

inline double Now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

inline double UnixNow() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

// Tries again if the thread was held up between looking at the two clocks.
inline double UnixTimeOf(double time) {
  constexpr double kMaxError = 1e-4;
  while (true) {
    const double before = Now(), unix_now = UnixNow();
    if (Now() - before < kMaxError) return unix_now + (time - before);
  }
}

inline void SleepFor(double seconds) { std::this_thread::sleep_for(std::chrono::duration<double>(seconds)); }

inline void SleepUntil(double time) { SleepFor(time - Now()); }

}  // namespace rangewell::bench
