// How the state that an earlier release has left in kept memory, or in a label, is read.
#pragma once

#include "node/restart/kept.pb.h"

namespace rangewell::node {

// Such a release held replicas back, shard by shard, while its ledger could not vouch for them. All that
// rests on this state is then doubted.
void ReadEarlierFormat(kept::Control& control);

}  // namespace rangewell::node
