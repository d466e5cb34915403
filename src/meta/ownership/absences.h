// The absent nodes in a shard's log. Those that left together share a list, and a stamp that is above the
// last sync of each.
#pragma once

#include <functional>

#include "meta/log/log_state.h"

namespace rangewell::meta {

enum class Leaving { kSilent, kResigned, kForgotten };

// With no nodes, it is of those that nobody can name.
void AddAbsence(LogState& log, NodeLists& lists, const NodeList::Members& nodes, Stamp left, Leaving how);
void EndAbsences(LogState& log, NodeLists& lists, const std::function<bool(NodeId)>& chosen);
// Their nodes will drop the shard if they return.
void DropForgottenUpToFloor(LogState& log);
void DropAbsencesUpToBase(LogState& log);

// These two say why runs are about to be forgotten, which decides what becomes of one that returns.
void NoteLapsed(LogState& log, const std::function<bool(NodeId)>& chosen);
void NoteGivenUp(LogState& log, Incarnation run);
// Whether a run that is not on the roster may have been taken off it with no order, and for no want of room.
bool MayHaveLapsed(const LogState& log, Incarnation run, Stamp synced);

size_t CountAbsent(const LogState& log);
Stamp EarliestAbsence(const LogState& log);  // There is one.

}  // namespace rangewell::meta
