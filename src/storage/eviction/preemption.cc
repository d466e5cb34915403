#include "storage/eviction/preemption.h"

#include <algorithm>
#include <map>

#include "base/ids.h"

namespace rangewell::storage {

std::vector<size_t> ChooseToPreempt(const std::vector<PagesInUse>& transfers, const PagesInUse& wanted) {
  std::map<uint64_t, size_t> by_mark = {{MarkOf(wanted.version), wanted.pages}};
  for (const PagesInUse& transfer : transfers) by_mark[MarkOf(transfer.version)] += transfer.pages;
  const size_t share = by_mark[MarkOf(wanted.version)];
  auto& [greediest, pages] =
      *std::ranges::max_element(by_mark, {}, [](const auto& entry) { return entry.second; });

  // It loses at least half, so that not every later write has to be refused once before it gets its room.
  std::vector<size_t> chosen;
  size_t freed = 0;
  for (size_t i = 0; i < transfers.size() && pages > share && freed < std::max(wanted.pages, pages); ++i) {
    if (MarkOf(transfers[i].version) != greediest) continue;
    chosen.push_back(i);
    pages -= transfers[i].pages;
    freed += transfers[i].pages;
  }
  return chosen;
}

}  // namespace rangewell::storage
