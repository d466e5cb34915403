// The memory that reads are delivered to. It is a shared file, so that clients in Python can map it too.
#pragma once

#include <cstdint>
#include <string>

#include "rangewell/types.h"

namespace rangewell::bench {

class SharedMemory {
 public:
  explicit SharedMemory(uint64_t bytes);
  SharedMemory(const SharedMemory&) = delete;
  ~SharedMemory();

  Buffer bytes() const { return bytes_; }
  std::string path() const;  // By which another process can open it.

 private:
  int fd_;
  Buffer bytes_;
};

}  // namespace rangewell::bench
