// How the logs that earlier releases have stored are read.
#pragma once

#include "meta/log/log_state.h"

namespace rangewell::meta {

// Such a release named no generation, and knew only the first.
inline bool IsOf(const wire::LogHead& head, const wire::Generation& generation) {
  return head.has_generation() ? head.generation() == generation.id() : generation.number() == 0;
}

// Whether such a release had yet to finish repairing the log, or to judge it after a restore.
bool AwaitedARepair(const wire::LogHead& head, const wire::PoolMap& map);

void ReadEarlierFormat(LogState& log);

// Such a release kept a roster in each head, and those could differ, as after half a `forget`. So that roster
// judges the nodes that were last synced before the head was converted, until the base has passed them all.
void Convert(LogState& log, uint64_t epoch);
bool HasNeedlessRoster(const LogState& log);
void DropRoster(LogState& log);
// The tombstones for a node that was last synced then are complete from here on.
Stamp BaseFor(const LogState& log, NodeId node, Stamp synced);

}  // namespace rangewell::meta
