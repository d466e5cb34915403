// What a log remembers of its older epochs, so as to test the marks of nodes that come back. journal/doubt.md
// has the reasons.
#pragma once

#include "meta/log/stored.pb.h"
#include "wire/fields.h"

namespace rangewell::meta {

// For an epoch that leaves the history. Its term is remembered while a node or a disk may be away since.
void ForgetEpoch(wire::LogHead& head, const wire::Position& last, bool all_present);
bool MayHaveForgotten(const wire::LogHead& head, const wire::Position& entry);

}  // namespace rangewell::meta
