// A file in which a node notes every replica that it gains or loses, and why, as JSON Lines. It tells an
// operator what became of an object, and lets the benchmarks' checker tell an eviction from a loss.
#pragma once

#include <string>

#include "node/replica_event.h"
#include "rangewell/status.h"

namespace rangewell::monitor {

// Appends to `path`. While that keeps up, a node that is killed leaves a complete log.
Result<node::ReplicaObserver> OpenReplicaLog(const std::string& path);

}  // namespace rangewell::monitor
