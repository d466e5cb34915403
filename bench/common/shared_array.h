#pragma once

#include <sys/mman.h>

#include <memory>
#include <span>

#include "common/must.h"

namespace rangewell::bench {

// An array that processes forked later share with this one.
template <typename T>
class SharedArray : public std::span<T> {
 public:
  explicit SharedArray(size_t count) : std::span<T>(Map(count), count) {
    std::uninitialized_value_construct(this->begin(), this->end());
  }
  SharedArray(const SharedArray&) = delete;
  ~SharedArray() { munmap(this->data(), this->size_bytes() + 1); }

 private:
  static T* Map(size_t count) {
    void* memory =
        mmap(nullptr, count * sizeof(T) + 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    MustCall(memory == MAP_FAILED ? -1 : 0, "map shared memory");
    return static_cast<T*>(memory);
  }
};

}  // namespace rangewell::bench
