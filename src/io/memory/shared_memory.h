// Memory that one process makes and others on its host map, given its file descriptor.
#pragma once

#include <cstddef>
#include <optional>
#include <utility>

#include "io/descriptor.h"
#include "rangewell/types.h"

namespace rangewell::io {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Owns a range of this process's address space, and unmaps it when it is destroyed.
class MappedRange {
 public:
  // Nothing in the range may be touched until something is mapped there. It starts on a huge page.
  static std::optional<MappedRange> Reserve(size_t bytes);

  enum class Access { kRead, kWrite };
  // Maps the whole of another process's shared memory. Gives nothing unless its size is sealed, since
  // otherwise that process could shrink it and crash this one.
  static std::optional<MappedRange> Map(const Descriptor& memory, Access access);

  MappedRange(MappedRange&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  MappedRange& operator=(MappedRange other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~MappedRange();

  Buffer bytes() const { return bytes_; }

  // Puts its memory at `place`, which is as long and part of another range. A thread that reads there
  // meanwhile sees either the old memory or this.
  void MoveTo(Buffer place);

 private:
  explicit MappedRange(Buffer bytes) : bytes_(bytes) {}

  Buffer bytes_;
};

// The size of shared memory, if nobody can shrink it.
std::optional<size_t> SealedSize(const Descriptor& memory);

// Maps another process's shared memory, whose SealedSize is that of `place`.
void PlaceForReading(Buffer place, const Descriptor& memory);

// These two put new, zeroed memory at `place`, which is part of a MappedRange. Whatever still refers to the
// memory that was there, such as a socket or another process, keeps it unchanged.
//
// Nobody can resize shared memory. With Access::kRead the mapping made here is also the only way to write it:
// the kernel refuses every other, even to root. If the system gives no shared memory, the result holds no
// descriptor and `place` gets private memory.
Descriptor PlaceSharedMemory(Buffer place, const char* name, MappedRange::Access for_others);
void PlacePrivateMemory(Buffer place);

// Frees the pages of memory that others may write, whoever else still has its descriptor.
void DiscardSharedMemory(Buffer place);

// Asks the kernel to back `place`, of which some has been written, with huge pages. It may decline.
void UseHugePages(Buffer place);

// Has the kernel back all of `place` now, with huge pages if it will. No byte changes, so other threads may
// be using it. False if the kernel has no memory, or is older than 5.14.
bool Populate(Buffer place);

}  // namespace rangewell::io
