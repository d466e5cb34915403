// Divides this machine between the systems under test and the checking of their answers.
#pragma once

#include <vector>

namespace rangewell::bench {

struct Machine {
  std::vector<int> system_cores;
  std::vector<int> checker_cores;  // Three in eight. With fewer than three, all cores are shared.
  bool own_network = false;        // Otherwise the kernel's byte counters include other programs' traffic.
};

// Confines the calling thread, and all that it starts from now on, to the systems' cores and to a loopback
// of their own, where TCP uses cubic even for the peers that have no setting for it.
Machine ClaimMachine();

void RunOn(const std::vector<int>& cores);

// What `rangewell node` picks on these cores, if it has a gigabyte or more.
int DefaultNodeThreads(const Machine& machine);

}  // namespace rangewell::bench
