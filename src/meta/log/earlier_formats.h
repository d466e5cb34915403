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

}  // namespace rangewell::meta
