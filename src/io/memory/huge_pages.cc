#include "io/memory/huge_pages.h"

#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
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

}  // namespace

bool MayBeUntouchedHugePages(std::span<const iovec> buffers) {
  if (prctl(PR_GET_SECCOMP) > 0) return false;  // A filter may kill whoever asks.
  // Each answer is dear, and hundreds of buffers may go back and forth between the same few pages.
  std::vector<uintptr_t> present;
  for (const iovec& buffer : buffers) {
    const auto begin = reinterpret_cast<uintptr_t>(buffer.iov_base);
    for (uintptr_t page = begin / kHugePageBytes; page * kHugePageBytes < begin + buffer.iov_len; ++page) {
      if (std::ranges::find(present, page) != present.end()) continue;
      const uintptr_t first = std::max(begin / kPageBytes * kPageBytes, page * kHugePageBytes);
      if (IsAbsent(first, kPageBytes) && IsAbsent(page * kHugePageBytes, kHugePageBytes)) return true;
      present.push_back(page);
    }
  }
  return false;
}

}  // namespace rangewell::io
