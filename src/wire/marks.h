// Parts of a node's mark.
#pragma once

#include <algorithm>

#include "wire/fields.h"

namespace rangewell::wire {

inline bool ShowsMembership(const Mark& mark, uint64_t view_tag) {
  const auto by_view = [&](const View& view) { return view.has_this_node() && TagOf(view) == view_tag; };
  const auto by_gap = [&](const Gap& gap) { return gap.has_this_node() && gap.view() == view_tag; };
  return std::ranges::any_of(mark.views(), by_view) || std::ranges::any_of(mark.gaps(), by_gap);
}

inline void NoteHeldLabel(Hold& hold, Stamp label) {
  if (!hold.has_label() || label < StampOf(hold.label())) SetStamp(hold.mutable_label(), label);
}

// Gives a mark with only the fields that an older release lacks. MergeFrom puts them back.
inline Mark TakePastFrom(Mark& mark) {
  Mark past;
  past.mutable_history()->swap(*mark.mutable_history());
  past.mutable_gaps()->Swap(mark.mutable_gaps());
  past.mutable_bounds()->swap(*mark.mutable_bounds());
  past.mutable_recent()->swap(*mark.mutable_recent());
  return past;
}

}  // namespace rangewell::wire
