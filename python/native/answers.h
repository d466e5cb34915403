// The results of a stat, handed to Python a few at a time so that a deadline or another task can cut in.
#pragma once

#include <vector>

#include "interpreter.h"
#include "rangewell/keeping.h"

namespace rangewell::python {

class Answers {
 public:
  explicit Answers(std::vector<Result<ObjectInfo>> results) : results_(std::move(results)) {}

  // Returns a list of the next few, and how many are left. Raises ValueError for a key that is not valid.
  nb::object TakeSome();

 private:
  std::vector<Result<ObjectInfo>> results_;
  size_t taken_ = 0;
};

// An outcome for each key, or else a ValueError if the call was not valid.
nb::object ToOutcomes(const std::vector<Result<bool>>& results);
nb::object ToOutcomes(const std::vector<Result<Explanation>>& results);

nb::object ToReport(const Result<ResizeReport>& report);  // A dict, or an exception.

}  // namespace rangewell::python
