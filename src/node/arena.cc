#include "node/arena.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/limits.h"

namespace rangewell::node {

Result<std::unique_ptr<Arena>> Arena::Reserve(uint64_t bytes) {
  // Small pages waste less on small objects, and large ones need smaller tables: 4 KiB in an arena below
  // 1 GiB, up to 64 KiB from 8 GiB.
  int page_shift = std::clamp(static_cast<int>(std::bit_width(bytes >> 18)), 12, 16);
  size_t page_count = bytes >> page_shift;
  if (page_count == 0 || page_count > UINT32_MAX / 2) {
    return Status(Code::kInvalid, fmt::format("a node cannot have {} bytes of memory: try 256MiB", bytes));
  }
  size_t length = page_count << page_shift;
  void* base =
      mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (base == MAP_FAILED) {
    return Status(Code::kInvalid, fmt::format("cannot reserve {} bytes: give the node less memory", bytes));
  }
  madvise(base, length, MADV_HUGEPAGE);  // Far fewer faults while it first fills.
  madvise(base, length, MADV_DONTDUMP);  // Users' data does not belong in a core file.
  return std::unique_ptr<Arena>(new Arena(static_cast<std::byte*>(base), page_shift, page_count));
}

Arena::~Arena() { munmap(base_, page_count_ << page_shift_); }

bool Arena::Allocate(size_t count, std::vector<PageNumber>& pages) {
  {
    std::lock_guard lock(mutex_);
    if (count > freed_.size() + page_count_ - never_used_from_) return false;
    size_t reused = std::min(count, freed_.size());
    pages.reserve(count);
    pages.assign(freed_.end() - static_cast<ptrdiff_t>(reused), freed_.end());
    freed_.resize(freed_.size() - reused);
    while (pages.size() < count) pages.push_back(static_cast<PageNumber>(never_used_from_++));
  }
  std::ranges::sort(pages);
  return true;
}

void Arena::Free(std::span<const PageNumber> pages) {
  std::lock_guard lock(mutex_);
  freed_.insert(freed_.end(), pages.begin(), pages.end());
}

void Arena::Renew(std::span<const PageNumber> pages) {
  while (!pages.empty()) {
    size_t run = 1;
    while (run < pages.size() && pages[run] == pages[0] + run) ++run;
    RW_CHECK(madvise(Address(pages[0]), run << page_shift_, MADV_DONTNEED) == 0);
    pages = pages.subspan(run);
  }
}

bool Arena::can_renew() const { return page_size() % static_cast<size_t>(getpagesize()) == 0; }

size_t Arena::free_pages() const {
  std::lock_guard lock(mutex_);
  return freed_.size() + page_count_ - never_used_from_;
}

}  // namespace rangewell::node
