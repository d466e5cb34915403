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

inline void SleepFor(double seconds) { std::this_thread::sleep_for(std::chrono::duration<double>(seconds)); }

inline void SleepUntil(double time) { SleepFor(time - Now()); }

}  // namespace rangewell::bench
