// Bounds the page faults that one step of writing to a caller's memory can meet. A step cannot be cut short,
// and each huge page that has never been touched must first be zeroed, which takes up to 4 ms in a virtual
// machine.
#pragma once

#include <cstdint>
#include <utility>

#include "base/limits.h"

namespace rangewell::transfer {

// For steps that are short in bytes, so that only the jumps between their pieces count.
class FaultLimit {
 public:
  void Touch(const void* address) {
    const uintptr_t page = reinterpret_cast<uintptr_t>(address) / kHugePageBytes;
    if (std::exchange(last_page_, page) != page) ++pages_;
  }
  bool reached() const { return pages_ >= kMostPages; }

 private:
  static constexpr uintptr_t kHugePageBytes = 2 * kMiB;
  static constexpr int kMostPages = 4;

  uintptr_t last_page_ = 0;
  int pages_ = 0;
};

}  // namespace rangewell::transfer
