#include "closed/shared_memory.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include "common/must.h"

namespace rangewell::bench {

SharedMemory::SharedMemory(uint64_t bytes)
    : fd_(MustCall(memfd_create("buffers", MFD_CLOEXEC), "make buffers")) {
  MustCall(ftruncate(fd_, bytes), "size the buffers");
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, fd_, 0);
  MustCall(start == MAP_FAILED ? -1 : 0, "map the buffers");
  bytes_ = {static_cast<std::byte*>(start), bytes};
}

SharedMemory::~SharedMemory() {
  munmap(bytes_.data(), bytes_.size());
  close(fd_);
}

std::string SharedMemory::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), fd_); }

}  // namespace rangewell::bench
