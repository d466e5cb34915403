// What a log remembers only so as to judge nodes that come back. journal/doubt.md has the reasons.
#pragma once

#include "base/replica_set.h"
#include "wire/fields.h"

namespace rangewell::meta {

// For an epoch that leaves the history. Its term is remembered while a node or a disk may be away since.
void ForgetEpoch(wire::LogHead& head, const wire::Position& last);
// Nothing tells the log's own epochs up to this one from those of another history.
uint64_t LastUnknownEpoch(const wire::LogHead& head);
bool MayHaveForgotten(const wire::LogHead& head, const wire::Position& entry);

// A run is *ousted* when another takes its seat. It is then taken for dead, and gets no tombstones. But its
// memory may have been kept, or the other may be on a clone of its machine.
void Oust(wire::LogHead& head, Incarnation run);
void Reinstate(wire::LogHead& head, Incarnation run);
bool IsOusted(const wire::LogHead& head, Incarnation run);

}  // namespace rangewell::meta
