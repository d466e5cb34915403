// The least that `fleet`'s messages cost in its layout: a network namespace for each host, a process for each
// server, and a thread for each client, which a caller's thread wakes. It has no index, leases, deadlines,
// ledger or faults, and its connections are open beforehand.
//
// Its messages are those of Rangewell 0.2.0, and stay so when Rangewell's get fewer.
#pragma once

#include "common/report.h"
#include "workload/workload.h"

namespace rangewell::bench {

// Takes the hosts, the rates and the length of `workload`. Call it while this process has no other thread.
// Adds to `rangewell`, the report of the same workload.
void CompareWithFleetFloor(const Workload& workload, Report& rangewell);

}  // namespace rangewell::bench
