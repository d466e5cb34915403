// A cache that always misses breaks no other promise. These checks are that it gets better again.
#pragma once

#include <map>
#include <string>

#include "simulation.h"

namespace rangewell::sim {

// Until no server is halted, and no node stays out.
void AwaitOperator(Simulation& simulation);

// For when every fault is over and every call has ended. Surviving objects must get their replicas back and
// be readable, every key must be writable and removable, and after that the nodes must be empty.
// `sizes` has each key that was used, with a size to write it at.
void CheckRecovery(Simulation& simulation, const std::map<std::string, size_t>& sizes);

}  // namespace rangewell::sim
