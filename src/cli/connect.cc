#include "cli/connect.h"

#include <algorithm>

#include "base/time.h"
#include "cli/cluster_file.h"

namespace rangewell::cli {
namespace {

Result<std::string> LocalPoolAddress() {
  const auto folder = PoolFolder("");
  if (!folder.ok()) return folder.status();
  const Result<Cluster> cluster = ReadCluster(*folder);
  if (cluster.ok()) return cluster->address;
  if (cluster.status().code() != Code::kMiss) return cluster.status();
  return Status(Code::kUnavailable,
                "no local pool is running; start one with `rangewell up`, or give --pool or RANGEWELL_POOL");
}

}  // namespace

Result<std::unique_ptr<Client>> Connect(const PoolOptions& pool) {
  const Result<std::string> address = pool.address.empty() ? LocalPoolAddress() : pool.address;
  if (!address.ok()) return address.status();
  ClientOptions options{.name_space = pool.name_space};
  options.connect_timeout = std::min(options.connect_timeout, FromSeconds(pool.timeout));
  return Client::Connect(*address, options);
}

}  // namespace rangewell::cli
