// A benchmark that cannot go on throws; main() prints the message.
#pragma once

#include <stdexcept>
#include <system_error>

#include "rangewell/status.h"

namespace rangewell::bench {

inline void Must(const Status& status) {
  if (!status.ok()) throw std::runtime_error(status.ToString());
}

template <typename T>
T Must(Result<T> result) {
  Must(result.status());
  return std::move(*result);
}

// For system calls that return a negative number and set errno.
inline int MustCall(int result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), "cannot " + what);
  return result;
}

}  // namespace rangewell::bench
