#include "meta/log/log_state.h"

#include <algorithm>

#include "meta/log/past.h"
#include "meta/log/recall.h"

namespace rangewell::meta {
namespace {

constexpr int kEpochsRemembered = 16;

}  // namespace

LogState LogState::Of(const wire::Mark& mark) {
  LogState log;
  if (!log.head.ParseFromString(mark.history()) || log.head.history().empty()) {  // As from an older release.
    log.head.Clear();
    log.head.add_history();
    log.head.set_forgotten_epoch(std::max<uint64_t>(mark.position().epoch(), 1) - 1);
  }
  *log.head.mutable_history()->rbegin() = mark.position();
  *log.head.mutable_views() = mark.views();
  *log.head.mutable_gaps() = mark.gaps();
  return log;
}

const NodeList::Members& LogState::Nodes(uint64_t list) const {
  static const NodeList::Members none;
  return list != 0 ? lists.at(list)->members : none;
}

uint64_t LogState::Keep(const NodeListPtr& list) {
  lists[list->id] = list;
  return list->id;
}

void LogState::ForgetUnusedLists() {
  std::erase_if(lists, [&](const auto& list) {
    return list.first != head.drives() &&
           std::ranges::count(head.views(), list.first, &wire::View::members) == 0 &&
           std::ranges::count(head.absences(), list.first, &wire::LogHead::Absence::nodes) == 0;
  });
}

const wire::Position& LogState::position() const {
  return head.history().empty() ? wire::Position::default_instance() : *head.history().rbegin();
}

Stamp LogState::oldest_label() const { return std::max(wire::StampOf(head.checkpoint()), base()); }

void LogState::RaiseFloor(Stamp to) { wire::SetStamp(head.mutable_floor(), std::max(floor(), to)); }

void LogState::RaiseBase(Stamp to) {
  wire::SetStamp(head.mutable_base(), std::max(base(), to));
  RaiseFloor(to);
}

void LogState::BarLabelsBefore(Stamp stamp) {
  if (head.has_checkpoint()) wire::SetStamp(head.mutable_checkpoint(), std::max(oldest_label(), stamp));
}

bool LogState::HasUnnamed() const {
  return std::ranges::count(head.views(), 0, &wire::View::members) > 0 ||
         std::ranges::any_of(head.absences(),
                             [](const auto& each) { return each.nodes() == 0 && !each.forgotten(); });
}

wire::Mark LogState::DescribePast() const {
  wire::Mark mark;
  wire::LogHead past;
  *past.mutable_history() = head.history();
  past.set_forgotten_epoch(head.forgotten_epoch());
  *past.mutable_ousted_runs() = head.ousted_runs();
  mark.set_history(past.SerializeAsString());
  *mark.mutable_gaps() = head.gaps();
  return mark;
}

bool LogState::Has(const wire::Position& entry) const {
  if (entry.term() == 0) return true;
  const auto last = std::ranges::find(head.history(), entry.term(), &wire::Position::term);
  return last != head.history().end() ? last->index() >= entry.index() : MayHaveForgotten(head, entry);
}

bool LogState::Contains(const wire::Mark& mark) const {
  if (wire::StampOf(mark.floor()) > floor()) return false;
  return Has(mark.position());
}

wire::RecentTombstones LogState::Repair(std::span<const wire::Mark* const> marks, uint64_t epoch) {
  // The latest first, since it makes the earlier marks of its term needless.
  std::vector<const wire::Mark*> by_age(marks.begin(), marks.end());
  std::ranges::stable_sort(by_age, std::greater(), [](auto* mark) {
    return std::tuple(mark->position().epoch(), mark->position().index(), mark->recent().size(),
                      mark->bounds().size(), mark->ByteSizeLong());
  });
  wire::RecentTombstones recalled = MakeUpForLostEntries(*this, by_age, epoch);
  uint64_t latest_lost = 0;
  auto& history = *head.mutable_history();
  uint64_t forgotten_epoch = head.forgotten_epoch();
  const auto learn = [&](const wire::Position& entry) {
    const auto last = std::ranges::find(history, entry.term(), &wire::Position::term);
    if (last == history.end()) {
      *history.Add() = entry;
    } else {
      last->set_index(std::max(last->index(), entry.index()));
    }
  };
  for (const wire::Mark* mark : by_age) {
    if (Contains(*mark)) continue;
    const LogState known = Of(*mark);
    std::ranges::for_each(known.head.history(), learn);
    for (const uint32_t run : known.head.ousted_runs()) Oust(head, run);
    forgotten_epoch = std::max(forgotten_epoch, known.head.forgotten_epoch());
    RaiseFloor(wire::StampOf(mark->floor()));
    // A view that a later epoch's mark lacks was retired. Few nodes still name it, so it could not close
    // again.
    latest_lost = std::max(latest_lost, mark->position().epoch());
    if (mark->position().epoch() < latest_lost) continue;
    for (const wire::View& view : mark->views()) {
      const auto same = [&](const wire::View& own) { return wire::TagOf(own) == wire::TagOf(view); };
      if (std::ranges::none_of(head.views(), same)) {
        wire::View& added = *head.add_views() = view;
        added.clear_members();
        added.clear_has_this_node();
      }
    }
  }
  // A node that has been away may yet name the epochs that those marks have forgotten.
  head.set_forgotten_epoch(forgotten_epoch);
  // A backup has those too, but only as far as they had got.
  const auto forgotten = [&](const wire::Position& last) { return last.epoch() <= head.forgotten_epoch(); };
  history.erase(std::ranges::remove_if(history, forgotten).begin(), history.end());
  head.set_trusted_from(epoch);
  // Nodes that nobody here has heard of may have leases too.
  head.add_views()->mutable_id()->set_term(epoch);
  return recalled;
}

void LogState::BeginEpoch(uint64_t epoch, uint64_t term) {
  auto& history = *head.mutable_history();
  while (history.size() >= kEpochsRemembered) {
    const auto oldest = std::ranges::min_element(history, {}, &wire::Position::epoch);
    ForgetEpoch(head, *oldest);
    history.erase(oldest);
  }
  wire::Position& first = *history.Add();
  first.set_epoch(epoch);
  first.set_term(term);
  head.set_ends_kept_in(term);
}

}  // namespace rangewell::meta
