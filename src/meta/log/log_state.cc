#include "meta/log/log_state.h"

#include <algorithm>
#include <ranges>

#include "meta/log/past.h"
#include "wire/generation.h"

namespace rangewell::meta {
namespace {

constexpr int kEpochsRemembered = 16;

}  // namespace

LogState LogState::Of(const wire::Mark& mark) {
  LogState log;
  if (!log.head.ParseFromString(mark.history()) || log.head.history().empty()) {  // It had no room.
    log.head.Clear();
    log.head.add_history();
    log.head.set_forgotten_epoch(std::max<uint64_t>(mark.position().epoch(), 1) - 1);
  }
  *log.head.mutable_history()->rbegin() = mark.position();
  *log.head.mutable_views() = mark.views();
  return log;
}

// Nodes of an earlier generation may still have leases, and may bring replicas in their memory or on disks.
LogState LogState::FirstOf(const wire::Generation& generation) {
  LogState log;
  if (generation.waits()) log.head.add_views()->mutable_id()->set_term(generation.id());
  if (wire::Inherits(generation)) wire::SetStamp(log.head.mutable_checkpoint(), wire::StartOf(generation));
  return log;
}

const NodeList::Members& LogState::Nodes(uint64_t list) const {
  static const NodeList::Members none;
  return list != 0 ? lists.at(list)->members : none;
}

const NodeList::Members& LogState::LatestMembers() const {
  for (const wire::View& view : std::views::reverse(head.views())) {
    if (view.size() > 0) return Nodes(view.members());
  }
  return Nodes(0);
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

std::string LogState::DescribeHistory() const {
  wire::LogHead past;
  *past.mutable_history() = head.history();
  past.set_forgotten_epoch(head.forgotten_epoch());
  return past.SerializeAsString();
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
}

}  // namespace rangewell::meta
