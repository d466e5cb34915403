// Which pages of a slab are free. Neighbours are always joined, so each run is as long as it can be.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "storage/memory/page_run.h"

namespace rangewell::storage {

class FreeRuns {
 public:
  explicit FreeRuns(PageRun all) {
    if (all.count > 0) Insert(all);
  }

  uint32_t longest() const { return longest_; }
  const absl::btree_map<PageNumber, uint32_t>& by_place() const { return by_place_; }
  // The length of the shortest run that has `count` pages. There must be one.
  uint32_t BestFit(size_t count) const;

  // Takes `count` pages from the start of the shortest run that has them, or else the whole of the longest.
  PageRun Take(size_t count);
  void Add(PageRun run);

 private:
  void Insert(PageRun run);
  void Erase(PageRun run);

  absl::btree_map<PageNumber, uint32_t> by_place_;
  absl::btree_set<std::pair<uint32_t, PageNumber>> by_length_;
  uint32_t longest_ = 0;
};

}  // namespace rangewell::storage
