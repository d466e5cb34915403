#include "cli/connect.h"

#include <algorithm>

#include "base/time.h"
#include "cli/cluster_file.h"

namespace rangewell::cli {
namespace {

constexpr Duration kLongestConnect = 3s;  // Someone is waiting to hear that the address is wrong.

Result<std::string> LocalPoolAddress() {
  const auto folder = PoolFolder("");
  if (!folder.ok()) return folder.status();
  const Result<Cluster> cluster = ReadCluster(*folder);
  if (cluster.ok()) return cluster->AddressForClients();
  if (cluster.status().code() != Code::kMiss) return cluster.status();
  return Status(Code::kUnavailable,
                "no local pool is running; start one with `rangewell up`, or give --pool or RANGEWELL_POOL");
}

}  // namespace

Result<std::unique_ptr<Client>> Connect(const PoolOptions& pool) {
  const Result<std::string> address = pool.address.empty() ? LocalPoolAddress() : pool.address;
  if (!address.ok()) return address.status();
  return Client::Connect(*address, {.name_space = pool.name_space,
                                    .connect_timeout = std::min(kLongestConnect, FromSeconds(pool.timeout)),
                                    .token_file = pool.token_file,
                                    .tls_ca_file = pool.tls_authority});
}

}  // namespace rangewell::cli
