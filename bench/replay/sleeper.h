// A thread that does nothing but sleep. No call can end more promptly than it wakes, so its lateness is the
// machine's share of the calls'. It is reported beside their count, and excuses none of them.
#pragma once

#include <unistd.h>

#include <atomic>
#include <thread>

#include "common/clock.h"

namespace rangewell::bench {

class Sleeper {
 public:
  Sleeper() { id_.wait(0); }

  pid_t id() const { return id_; }
  double worst_lateness() const { return worst_; }

 private:
  void Run(const std::stop_token& stop) {
    id_ = gettid();
    id_.notify_one();
    while (!stop.stop_requested()) {
      const double due = Now() + 0.002;
      SleepUntil(due);
      worst_ = std::max(worst_.load(), Now() - due);
    }
  }

  std::atomic<pid_t> id_ = 0;
  std::atomic<double> worst_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { Run(stop); }};
};

}  // namespace rangewell::bench
