// The commands that compare an idle pool on real machines with bare TCP: `idle` and `tcp-server`.
#pragma once

#include "replay_commands.h"

namespace rangewell::bench {

void AddIdleCommands(const AddCommand& add);

}  // namespace rangewell::bench
