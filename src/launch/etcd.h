// Command lines for the members of a local etcd cluster.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/tls/tls_context.h"
#include "launch/process.h"
#include "rangewell/status.h"

namespace rangewell::launch {

struct EtcdMember {
  std::string name;
  std::string client;  // HOST:PORT
  std::string peer;    // HOST:PORT
  std::filesystem::path data_dir;
};

// One command line for each member. It founds the cluster if the member's data_dir is empty, and rejoins it
// otherwise. Fails if etcd is not installed. With `tls`, members take only peers and clients that show a
// certificate.
Result<std::vector<Argv>> EtcdCommands(const std::vector<EtcdMember>& members, const io::TlsFiles& tls = {});

// What to give to --ledger.
std::string EtcdLedgerAddress(const std::vector<EtcdMember>& members);

}  // namespace rangewell::launch
