#include "storage/eviction/preemption.h"

#include <algorithm>
#include <map>

#include "base/ids.h"

namespace rangewell::storage {

std::vector<size_t> ChooseToPreempt(const std::vector<Hold>& holds, const Hold& wanted) {
  std::map<uint64_t, size_t> held = {{MarkOf(wanted.version), wanted.pages}};
  for (const Hold& hold : holds) held[MarkOf(hold.version)] += hold.pages;
  const size_t share = held[MarkOf(wanted.version)];
  auto& [greediest, pages] =
      *std::ranges::max_element(held, {}, [](const auto& entry) { return entry.second; });

  // It loses at least half, so that not every later write has to be refused once before it gets its room.
  std::vector<size_t> chosen;
  size_t freed = 0;
  for (size_t i = 0; i < holds.size() && pages > share && freed < std::max(wanted.pages, pages); ++i) {
    if (MarkOf(holds[i].version) != greediest) continue;
    chosen.push_back(i);
    pages -= holds[i].pages;
    freed += holds[i].pages;
  }
  return chosen;
}

}  // namespace rangewell::storage
