// Where in the arena some bytes lie.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace rangewell::storage {

using PageNumber = uint32_t;

// Adjacent pages of one slab.
struct PageRun {
  PageNumber first = 0;
  uint32_t count = 0;

  PageNumber end() const { return first + count; }
  bool operator==(const PageRun&) const = default;
};

using PageRuns = absl::InlinedVector<PageRun, 2>;

inline size_t PagesIn(std::span<const PageRun> runs) {
  size_t pages = 0;
  for (const PageRun& run : runs) pages += run.count;
  return pages;
}

// Takes `count` pages off the end of `runs`, which has that many.
inline PageRuns SplitOff(PageRuns& runs, size_t count) {
  PageRuns taken;
  while (count > 0) {
    PageRun& last = runs.back();
    const auto pages = static_cast<uint32_t>(std::min<size_t>(count, last.count));
    last.count -= pages;
    taken.push_back({last.end(), pages});
    count -= pages;
    if (last.count == 0) runs.pop_back();
  }
  return taken;
}

}  // namespace rangewell::storage
