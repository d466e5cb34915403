#include "pace.h"

namespace rangewell::python {

Pace::Pace(Duration timeout, bool large)
    : deadline_(std::chrono::steady_clock::now() + timeout), large_(large) {}

size_t Pace::WillIterate(nb::handle items) const {
  if (PyList_CheckExact(items.ptr()) || PyTuple_CheckExact(items.ptr())) return nb::len(items);
  if (!large_) throw TooLarge();
  return 0;
}

void Pace::Look() {
  if (!large_) throw TooLarge();
  next_look_ = steps_ + kStepsPerLook;
  Classes::Get().give_way();
  if (time_left() <= Duration::zero()) Raise({Code::kTimeout, "the time ran out"});
}

void RaiseTooMany(const std::string& what, size_t most) {
  RaiseInvalid("a call has at most " + std::to_string(most) + " " + what + ": split it");
}

}  // namespace rangewell::python
