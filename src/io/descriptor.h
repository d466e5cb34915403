#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "io/fork_guard.h"

namespace rangewell::io {

// Owns a file descriptor, or none if it is given -1. A forked child does not share what it refers to.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {
    if (number_ >= 0) HideFromChildren(number_);
  }
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ < 0) return;
    StopHidingFromChildren(number_);
    close(number_);
  }

  // None if the process is out of descriptors.
  Descriptor Duplicate() const { return Descriptor(fcntl(number_, F_DUPFD_CLOEXEC, 0)); }

  int number() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_;
};

}  // namespace rangewell::io
