#include "io/memory/huge_pages.h"

#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <vector>

#include "base/limits.h"
#include "io/memory/shared_memory.h"

namespace rangewell::io {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;

bool IsAbsent(uintptr_t begin, size_t bytes) {
  std::array<unsigned char, kHugePageBytes / kPageBytes> pages{};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return mincore(reinterpret_cast<void*>(begin), bytes, pages.data()) == 0 &&
         std::ranges::none_of(pages, [](unsigned char page) { return (page & 1) != 0; });
}

// Each names a huge page, and the period in which it was seen to be present.
std::array<std::atomic<uint64_t>, 1021> sightings;

uint64_t SightingNow(uintptr_t huge_page) {
  constexpr std::chrono::milliseconds kPeriod(300);
  constexpr int kBitsOfPage = 36;
  return static_cast<uint64_t>(std::chrono::steady_clock::now().time_since_epoch() / kPeriod) << kBitsOfPage |
         huge_page;
}

}  // namespace

bool MayBeUntouchedHugePages(std::span<const iovec> buffers, bool on_heap) {
  if (prctl(PR_GET_SECCOMP) > 0) return false;  // A filter may kill whoever asks.
  // Each answer is dear, and hundreds of buffers may go back and forth between the same few pages.
  std::vector<uintptr_t> present;
  for (const iovec& buffer : buffers) {
    const auto begin = reinterpret_cast<uintptr_t>(buffer.iov_base);
    for (uintptr_t page = begin / kHugePageBytes; page * kHugePageBytes < begin + buffer.iov_len; ++page) {
      if (std::ranges::find(present, page) != present.end()) continue;
      present.push_back(page);
      std::atomic<uint64_t>& sighting = sightings[page % sightings.size()];
      if (on_heap && sighting == SightingNow(page)) continue;
      const uintptr_t first = std::max(begin / kPageBytes * kPageBytes, page * kHugePageBytes);
      if (IsAbsent(first, kPageBytes) && IsAbsent(page * kHugePageBytes, kHugePageBytes)) return true;
      if (on_heap) sighting = SightingNow(page);
    }
  }
  return false;
}

}  // namespace rangewell::io
