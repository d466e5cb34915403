#include "storage/memory/free_runs.h"

#include "base/check.h"

namespace rangewell::storage {

uint32_t FreeRuns::BestFit(size_t count) const {
  return by_length_.lower_bound({static_cast<uint32_t>(count), 0})->first;
}

PageRun FreeRuns::Take(size_t count) {
  const auto taken = static_cast<uint32_t>(std::min<size_t>(count, longest_));
  RW_CHECK(taken > 0);
  const auto [length, first] = *by_length_.lower_bound({taken, 0});
  Erase({first, length});
  if (taken < length) Insert({first + taken, length - taken});
  return {first, taken};
}

void FreeRuns::Add(PageRun run) {
  const auto next = by_place_.lower_bound(run.first);
  PageRun before, after;
  if (next != by_place_.begin()) before = {std::prev(next)->first, std::prev(next)->second};
  if (next != by_place_.end()) after = {next->first, next->second};
  RW_CHECK(before.end() <= run.first && (after.count == 0 || run.end() <= after.first));
  if (before.count > 0 && before.end() == run.first) {
    Erase(before);
    run = {before.first, before.count + run.count};
  }
  if (after.count > 0 && run.end() == after.first) {
    Erase(after);
    run.count += after.count;
  }
  Insert(run);
}

void FreeRuns::Insert(PageRun run) {
  by_place_.emplace(run.first, run.count);
  by_length_.emplace(run.count, run.first);
  longest_ = std::max(longest_, run.count);
}

void FreeRuns::Erase(PageRun run) {
  by_place_.erase(run.first);
  by_length_.erase({run.count, run.first});
  longest_ = by_length_.empty() ? 0 : by_length_.rbegin()->first;
}

}  // namespace rangewell::storage
