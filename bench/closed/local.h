// The `local` scenario: the reads of `single`, and one-replica puts of its objects, by a client on the node's
// own host. It compares a client that may share the node's memory with one that must use sockets.
#pragma once

#include "closed/comparison.h"

namespace rangewell::bench {

Report Local(const Options& options, const ClosedOptions& closed);

}  // namespace rangewell::bench
