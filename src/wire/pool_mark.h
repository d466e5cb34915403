// Comparing what nodes know of the pool's view log. See meta/views/view_log.h.
#pragma once

#include <algorithm>

#include "wire/common.pb.h"

namespace rangewell::wire {

inline constexpr size_t kTermsInAMark = 16;

// A generation's entries come after this number, and after all of an earlier generation's.
inline uint64_t EntriesStartOf(const Generation& generation) { return uint64_t{generation.number()} << 32; }

// Whether the mark shows that entry, or a later one of its term.
inline bool Remembers(const PoolMark& mark, const Position& entry) {
  const auto covers = [&](const Position& last) {
    return last.term() == entry.term() && last.index() >= entry.index();
  };
  return covers(mark.position()) || std::ranges::any_of(mark.history(), covers);
}

}  // namespace rangewell::wire
