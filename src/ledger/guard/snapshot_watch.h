// Ends a snapshot that is about to fill its etcd member.
//
// etcd reuses no page while a snapshot is being read, and stops all writes at its quota. It has no call that
// ends another client's snapshot, but one does end with its connection.
#pragma once

#include <string>
#include <vector>

#include "ledger/guard/etcd_settings.h"
#include "rangewell/status.h"

namespace rangewell::guard {

// Forks a process that watches this one, once it has become etcd with this command, and ends with it.
Status WatchSnapshots(const std::vector<std::string>& command, const EtcdSettings& settings);

}  // namespace rangewell::guard
