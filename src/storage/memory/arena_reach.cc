// What an Arena could give a namespace, so that nothing is given up for an allocation that would fail anyway.
#include <algorithm>
#include <map>

#include "storage/memory/arena.h"

namespace rangewell::storage {

// Pages move only among the slabs of one namespace, so each such group is worked out by itself.
size_t Arena::PagesWithinReach(std::string_view name_space, WhatStays what_stays) const {
  struct Group {
    size_t free = 0;
    size_t usable = 0;            // Of those, the ones that the namespace may be given where they lie.
    std::vector<size_t> movable;  // The sizes of the other slabs that could be emptied.
  };
  std::lock_guard lock(mutex_);
  const Audience audience = AudienceFor(name_space);
  const bool may_use_earlier = KernelLoansRevoked() && name_space == first_namespace_;  // As in Allocate.
  size_t pages = 0, in_earlier = 0;
  std::map<std::string_view, Group> groups;
  for (size_t index = 0; index < slabs_.size(); ++index) {
    const Slab& slab = slabs_[index];
    if (slab.lent) continue;
    const Staying staying = what_stays(index, slab.used);
    const size_t free = slab.size - std::min(staying.pages, slab.used);
    if (free == slab.size) {
      pages += free;
      continue;
    }
    Group& group = groups[slab.audience.name_space];
    group.free += free;
    if (may_use_earlier && slab.audience != audience) in_earlier += free;
    if (slab.audience == audience) {
      group.usable += free;
    } else if (!staying.fixed) {
      group.movable.push_back(slab.size);
    }
  }
  for (auto& [name, group] : groups) {
    std::ranges::sort(group.movable, std::greater());
    for (const size_t size : group.movable) {
      if (size > group.free) continue;
      pages += size;
      group.free -= size;
    }
    pages += std::min(group.usable, group.free);
  }
  return std::max(pages, in_earlier);
}

}  // namespace rangewell::storage
