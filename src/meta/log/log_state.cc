#include "meta/log/log_state.h"

#include <algorithm>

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
  return log;
}

// Nodes of an earlier generation may bring replicas on disks.
LogState LogState::FirstOf(const wire::Generation& generation) {
  LogState log;
  if (wire::Inherits(generation)) wire::SetStamp(log.head.mutable_checkpoint(), wire::StartOf(generation));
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
           std::ranges::count(head.views(), list.first, &wire::LogHead::View::members) == 0 &&
           std::ranges::count(head.absences(), list.first, &wire::LogHead::Absence::nodes) == 0;
  });
}

const wire::Position& LogState::position() const {
  return head.history().empty() ? wire::Position::default_instance() : *head.history().rbegin();
}

Stamp LogState::oldest_label() const { return std::max(wire::StampOf(head.checkpoint()), base()); }

void LogState::RaiseBase(Stamp to) { wire::SetStamp(head.mutable_base(), std::max(base(), to)); }

void LogState::BarLabelsBefore(Stamp stamp) {
  if (head.has_checkpoint()) wire::SetStamp(head.mutable_checkpoint(), std::max(oldest_label(), stamp));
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

void LogState::BeginEpoch(uint64_t epoch, uint64_t term, bool all_present) {
  auto& history = *head.mutable_history();
  while (history.size() >= kEpochsRemembered) {
    const auto oldest = std::ranges::min_element(history, {}, &wire::Position::epoch);
    ForgetEpoch(head, *oldest, all_present);
    history.erase(oldest);
  }
  wire::Position& first = *history.Add();
  first.set_epoch(epoch);
  first.set_term(term);
}

}  // namespace rangewell::meta
