// The results for many keys, handed to Python a few at a time so that a deadline or another task can cut in.
#pragma once

#include <vector>

#include "interpreter.h"
#include "rangewell/keeping.h"

namespace rangewell::python {

template <typename T>
class Answers {
 public:
  explicit Answers(std::vector<Result<T>> results) : results_(std::move(results)) {}

  // Returns a list of the next few, and how many are left. Raises ValueError for a key that is not valid.
  nb::object TakeSome();

 private:
  std::vector<Result<T>> results_;
  size_t taken_ = 0;
};

nb::object ToReport(const Result<ResizeReport>& report);  // A dict, or an exception.

}  // namespace rangewell::python
