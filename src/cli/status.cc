// `rangewell status`.

#include <fmt/core.h>

#include <algorithm>

#include "base/json.h"
#include "base/time.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/units.h"

namespace rangewell::cli {
namespace {

using Table = std::vector<std::vector<std::string>>;

// A silent server should show as down soon, not hold the report up for the whole timeout.
constexpr Duration kLongestWait = 2s;

void Print(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t i = 0; i + 1 < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size() + 2);
  }
  for (const auto& row : table) {
    fmt::print("\n");
    for (size_t i = 0; i < row.size(); ++i) fmt::print("{:{}}", row[i], widths[i]);
  }
  fmt::print("\n");
}

void Print(const PoolStatus& pool) {
  using std::to_string;
  fmt::print("Pool {}: {}, {} shards, {} replicas by default\n", pool.pool_id,
             pool.serving ? "serving" : "not fully serving", pool.shards, pool.replicas);

  Table metas = {{"META SERVER", "STATE", "SHARDS", "OBJECTS", "TO REPAIR", "REPAIRS", "LOOKUPS"}};
  for (const MetaStatus& meta : pool.metas) {
    metas.push_back({meta.address, meta.up ? "up" : "down", to_string(meta.shards), to_string(meta.objects),
                     to_string(meta.under_replicated), to_string(meta.repairs), to_string(meta.lookups)});
  }
  Print(metas);

  Table nodes = {{"NODE", "STATE", "DOMAIN", "USED", "MEMORY", "REPLICAS", "EVICTIONS", "READ", "WRITTEN"}};
  for (const NodeStatus& node : pool.nodes) {
    const char* const up = node.draining ? "draining" : "up";
    nodes.push_back({node.address, node.up ? up : "down", node.domain, FormatSize(node.used),
                     FormatSize(node.memory), to_string(node.replicas), to_string(node.evictions),
                     FormatSize(node.bytes_read), FormatSize(node.bytes_written)});
  }
  Print(nodes);
  fmt::print("\nNodes report once a second.\n");
}

}  // namespace

Status ShowStatus(const PoolOptions& pool, bool json) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const Result<PoolStatus> status = (*client)->Describe(std::min(kLongestWait, FromSeconds(pool.timeout)));
  if (!status.ok()) return status.status();
  if (json) {
    fmt::print("{}\n", JsonText(*status));
  } else {
    Print(*status);
  }
  return {};
}

}  // namespace rangewell::cli
