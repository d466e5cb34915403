// Keeps the taking in of a call's arguments from outlasting its deadline, or holding up Python.
#pragma once

#include <chrono>
#include <vector>

#include "interpreter.h"
#include "rangewell/types.h"

namespace rangewell::python {

// Every call is first tried as a small one, which may be on an event loop. If it proves not to be, it is
// begun again as a large one, which watches the time and lets other threads run.
class Pace {
 public:
  struct TooLarge {};  // Thrown only for a call that is not `large`.

  Pace(Duration timeout, bool large);

  bool large() const { return large_; }
  Duration time_left() const { return deadline_ - std::chrono::steady_clock::now(); }

  // A step is about the work of converting one range. This may run Python code, and raise Timeout.
  void Step(size_t steps = 1) {
    steps_ += steps;
    if (steps_ >= next_look_) Look();
  }

  // Counts what the library will do for `range` before it returns.
  void WillPlan(const Range& range) { Step(large_ ? 1 : std::min<uint64_t>(range.count, kMostSmallSteps)); }

  // Returns the length of `items`, or 0 if they may be good for one pass only, and so for no second try.
  size_t WillIterate(nb::handle items) const;

 private:
  static constexpr size_t kMostSmallSteps = 16384;
  static constexpr size_t kStepsPerLook = 256;

  void Look();

  const std::chrono::steady_clock::time_point deadline_;
  const bool large_;
  size_t steps_ = 0;
  size_t next_look_ = kMostSmallSteps;
};

[[noreturn]] void RaiseTooMany(const std::string& what, size_t most);

// Moving a long vector could not be interrupted, so it is given all its room at once. That costs only
// addresses.
template <typename T>
void Append(std::vector<T>& items, T item, size_t most) {
  constexpr size_t kLong = 65536;
  if (items.size() == items.capacity() && items.size() >= kLong) items.reserve(most);
  items.push_back(item);
}

}  // namespace rangewell::python
