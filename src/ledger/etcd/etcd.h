// The ledger as an etcd cluster (3.4 or later), reached through its JSON gateway.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "access/credentials.h"
#include "ledger/backend.h"
#include "rangewell/status.h"

namespace rangewell::ledger {

struct EtcdOptions {
  std::vector<std::string> members;  // HOST:PORT of each member's client URL.
  // History is discarded this often, or sooner if etcd is filling up, for every user of the cluster.
  Duration compaction_period = 30s;
  access::CredentialsPtr credentials = nullptr;
};

Result<std::unique_ptr<Backend>> OpenEtcd(const EtcdOptions& options);

}  // namespace rangewell::ledger
