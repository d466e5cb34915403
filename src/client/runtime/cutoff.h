// Lets long work on a call's arguments notice the call's deadline.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>

namespace rangewell::client {

// It asks for the time once in so many steps, and so never for an ordinary call.
class Cutoff {
 public:
  static constexpr int64_t kStepsPerLook = 16384;

  explicit Cutoff(std::function<bool()> is_late) : is_late_(std::move(is_late)) {}

  // A step is about the work of handling one range.
  bool PassedAfter(int64_t steps) {
    steps_to_look_ -= steps;
    if (steps_to_look_ > 0) [[likely]]
      return false;
    steps_to_look_ = kStepsPerLook;
    return is_late_();
  }

 private:
  std::function<bool()> is_late_;
  int64_t steps_to_look_ = kStepsPerLook;
};

}  // namespace rangewell::client
