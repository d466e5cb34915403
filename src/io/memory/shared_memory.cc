#include "io/memory/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

#include "base/check.h"
#include "io/fork_guard.h"

namespace rangewell::io {
namespace {

constexpr int kPrivate = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
// Older C libraries lack these names.
constexpr int kMadvisePopulateWrite = 23;  // MADV_POPULATE_WRITE, of Linux 5.14.
constexpr int kMadviseCollapse = 25;       // MADV_COLLAPSE, of Linux 6.1.

bool MapAt(Buffer place, int protection, int flags, int descriptor) {
  if (mmap(place.data(), place.size(), protection, flags | MAP_FIXED, descriptor, 0) == MAP_FAILED)
    return false;
  madvise(place.data(), place.size(), MADV_HUGEPAGE);  // Far fewer faults, and smaller page tables.
  madvise(place.data(), place.size(), MADV_DONTDUMP);  // Users' data does not belong in a core file.
  // A forked child would keep the memory allocated, with nothing to tell it when to let go.
  if (descriptor >= 0) madvise(place.data(), place.size(), MADV_DONTFORK);
  return true;
}

}  // namespace

std::optional<MappedRange> MappedRange::Reserve(size_t bytes) {
  void* found = mmap(nullptr, bytes + kHugePageBytes, PROT_NONE, kPrivate, -1, 0);
  if (found == MAP_FAILED) return std::nullopt;
  const auto page = static_cast<size_t>(getpagesize());
  const size_t before = -reinterpret_cast<uintptr_t>(found) % kHugePageBytes;
  std::byte* start = static_cast<std::byte*>(found) + before;
  if (before > 0) munmap(found, before);
  munmap(start + (bytes + page - 1) / page * page, kHugePageBytes - before);
  return MappedRange({start, bytes});
}

std::optional<MappedRange> MappedRange::Map(const Descriptor& memory, Access access) {
  const std::optional<size_t> size = SealedSize(memory);
  if (!size) return std::nullopt;
  std::optional<MappedRange> range = Reserve(*size);
  const int protection = access == Access::kWrite ? PROT_READ | PROT_WRITE : PROT_READ;
  if (range && !MapAt(range->bytes(), protection, MAP_SHARED, memory.number())) range.reset();
  if (range) ReserveInChildren(range->bytes());
  return range;
}

MappedRange::~MappedRange() {
  if (bytes_.empty()) return;
  StopReservingInChildren(bytes_);
  munmap(bytes_.data(), bytes_.size());
}

void MappedRange::MoveTo(Buffer place) {
  RW_CHECK(mremap(bytes_.data(), bytes_.size(), place.size(), MREMAP_MAYMOVE | MREMAP_FIXED, place.data()) ==
           place.data());
  bytes_ = {};
}

std::optional<size_t> SealedSize(const Descriptor& memory) {
  const int seals = fcntl(memory.number(), F_GET_SEALS);
  struct stat file {};
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || fstat(memory.number(), &file) != 0) return std::nullopt;
  return static_cast<size_t>(file.st_size);
}

void PlaceForReading(Buffer place, const Descriptor& memory) {
  RW_CHECK(MapAt(place, PROT_READ, MAP_SHARED, memory.number()));
}

Descriptor PlaceSharedMemory(Buffer place, const char* name, MappedRange::Access for_others) {
  int seals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
  if (for_others == MappedRange::Access::kRead) seals |= F_SEAL_FUTURE_WRITE;
  Descriptor memory(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (memory && ftruncate(memory.number(), static_cast<off_t>(place.size())) == 0 &&
      MapAt(place, PROT_READ | PROT_WRITE, MAP_SHARED, memory.number()) &&
      fcntl(memory.number(), F_ADD_SEALS, seals) == 0) {
    return memory;
  }
  PlacePrivateMemory(place);
  return Descriptor();
}

void PlacePrivateMemory(Buffer place) { RW_CHECK(MapAt(place, PROT_READ | PROT_WRITE, kPrivate, -1)); }

void DiscardSharedMemory(Buffer place) { madvise(place.data(), place.size(), MADV_REMOVE); }

// Most distributions turn huge pages off for shared memory, but this request works all the same.
void UseHugePages(Buffer place) { madvise(place.data(), place.size(), kMadviseCollapse); }

// A range with no page at all does not become a huge page. Each call holds the lock of the process's memory
// map, so none takes more than a huge page's worth of small ones.
bool Populate(Buffer place) {
  const auto populate = [&](size_t bytes_of_each) {
    for (size_t at = 0; at < place.size(); at += kHugePageBytes) {
      if (madvise(&place[at], std::min(bytes_of_each, place.size() - at), kMadvisePopulateWrite) != 0)
        return false;
    }
    return true;
  };
  if (!populate(1)) return false;
  UseHugePages(place);
  return populate(kHugePageBytes);
}

}  // namespace rangewell::io
