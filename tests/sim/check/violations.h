#pragma once

#include <spdlog/fmt/fmt.h>

#include <string>

namespace rangewell::sim {

// Keeps the first broken promise of a run. It is not thrown where it is found, which may be deep inside a
// callback of the code under test.
class Violations {
 public:
  template <typename... Args>
  void Add(fmt::format_string<Args...> format, Args&&... args) {
    if (first_.empty()) first_ = fmt::format(format, std::forward<Args>(args)...);
  }

  bool any() const { return !first_.empty(); }
  const std::string& first() const { return first_; }

 private:
  std::string first_;
};

}  // namespace rangewell::sim
