// Assertions that stay on in release builds: a server that has broken an invariant must stop, not answer.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace rangewell {

[[noreturn]] inline void CheckFailed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: `%s` does not hold. This is a bug in Rangewell: please report it.\n", file,
               line, condition);
  std::abort();
}

}  // namespace rangewell

#define RW_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::rangewell::CheckFailed(#condition, __FILE__, __LINE__))
