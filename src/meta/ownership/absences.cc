#include "meta/ownership/absences.h"

#include <algorithm>

namespace rangewell::meta {
namespace {

using Absence = wire::LogHead::Absence;

// The head is written again with every entry.
constexpr int kMaxAbsences = 16;
constexpr int kMaxGivenUp = 64;

Stamp LeftAt(const Absence& absence) { return wire::StampOf(absence.left()); }

void EraseIf(LogState& log, const std::function<bool(const Absence&)>& chosen) {
  auto& absences = *log.head.mutable_absences();
  absences.erase(std::ranges::remove_if(absences, chosen).begin(), absences.end());
}

void MergeOldest(LogState& log, NodeLists& lists) {
  auto& absences = *log.head.mutable_absences();
  const auto mergeable = [](const Absence& absence) { return absence.nodes() != 0 && !absence.forgotten(); };
  const auto first = std::ranges::find_if(absences, mergeable);
  const auto second = std::ranges::find_if(first + 1, absences.end(), mergeable);
  NodeList::Members both = log.Nodes(first->nodes());
  std::ranges::copy(log.Nodes(second->nodes()), std::back_inserter(both));
  second->set_nodes(log.Keep(lists.Make(std::move(both))));
  wire::SetStamp(second->mutable_left(), std::max(LeftAt(*first), LeftAt(*second)));
  second->set_resigned(first->resigned() || second->resigned());
  absences.erase(first);
}

}  // namespace

void AddAbsence(LogState& log, NodeLists& lists, const NodeList::Members& nodes, Stamp left, Leaving how) {
  if (nodes.empty()) EraseIf(log, [](const Absence& absence) { return absence.nodes() == 0; });
  Absence& absence = *log.head.add_absences();
  if (!nodes.empty()) absence.set_nodes(log.Keep(lists.Make(nodes)));
  wire::SetStamp(absence.mutable_left(), left);
  absence.set_resigned(how == Leaving::kResigned);
  absence.set_forgotten(how == Leaving::kForgotten);
  if (log.head.absences_size() > kMaxAbsences) MergeOldest(log, lists);
}

void EndAbsences(LogState& log, NodeLists& lists, const std::function<bool(NodeId)>& chosen) {
  const auto ends = [&](const NodeList::Member& member) { return chosen(member.node); };
  EraseIf(log, [&](const Absence& absence) {
    return absence.nodes() != 0 && std::ranges::all_of(log.Nodes(absence.nodes()), ends);
  });
  for (Absence& absence : *log.head.mutable_absences()) {
    NodeList::Members rest = log.Nodes(absence.nodes());
    if (std::erase_if(rest, ends) > 0) absence.set_nodes(log.Keep(lists.Make(std::move(rest))));
  }
}

void DropForgottenUpToFloor(LogState& log) {
  EraseIf(log, [&](const Absence& absence) { return absence.forgotten() && LeftAt(absence) <= log.floor(); });
}

void DropAbsencesUpToBase(LogState& log) {
  EraseIf(log, [&](const Absence& absence) { return LeftAt(absence) <= log.base(); });
}

void NoteLapsed(LogState& log, const std::function<bool(NodeId)>& chosen) {
  for (const Absence& absence : log.head.absences()) {
    if (std::ranges::any_of(log.Nodes(absence.nodes()), chosen, &NodeList::Member::node))
      wire::SetStamp(log.head.mutable_lapsed(), std::max(wire::StampOf(log.head.lapsed()), LeftAt(absence)));
  }
}

void NoteGivenUp(LogState& log, Incarnation run) {
  auto& runs = *log.head.mutable_given_up();
  if (runs.size() >= kMaxGivenUp) runs.erase(runs.begin());
  runs.Add(static_cast<uint32_t>(run));
}

bool MayHaveLapsed(const LogState& log, Incarnation run, Stamp synced) {
  return log.base() <= synced && synced < wire::StampOf(log.head.lapsed()) &&
         std::ranges::count(log.head.given_up(), static_cast<uint32_t>(run)) == 0;
}

size_t CountAbsent(const LogState& log) {
  size_t count = 0;
  for (const Absence& absence : log.head.absences()) count += log.Nodes(absence.nodes()).size();
  return count;
}

Stamp EarliestAbsence(const LogState& log) {
  return LeftAt(*std::ranges::min_element(log.head.absences(), {}, LeftAt));
}

}  // namespace rangewell::meta
