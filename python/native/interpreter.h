// Living inside a Python process: its lock, its forks, and the package's own classes.
#pragma once

#include <nanobind/nanobind.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "rangewell/status.h"

namespace rangewell::python {

namespace nb = nanobind;

void WithoutGil(const std::function<void()>& work);

// Tells whether this is still the process that made it. Threads do not survive a fork.
class Birthplace {
 public:
  Birthplace();
  bool forked() const;
  void RaiseIfForked() const;

 private:
  uint64_t forks_;
};

// For what a forked child has inherited and must never destroy, because that would involve threads that do
// not exist there.
void Abandon(std::shared_ptr<const void> inherited);

// The classes, and one function, written in Python that the binding makes or recognises.
struct Classes {
  // The module calls this as it is imported. An import may give up the GIL, and a second thread that then
  // waited for a static's initialiser would never give it back.
  static const Classes& Get();
  nb::handle object_info, explanation, pieces, strided, give_way, errors;
};

// A subclass of rangewell.Error, or ValueError for bad input.
nb::object ToException(const Status& status);
[[noreturn]] void Raise(const Status& status);
[[noreturn]] void RaiseClosed();
[[noreturn]] inline void RaiseInvalid(std::string message) { Raise({Code::kInvalid, std::move(message)}); }

}  // namespace rangewell::python
