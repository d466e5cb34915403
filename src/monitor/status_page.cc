#include "monitor/status_page.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/json.h"
#include "wire/fields.h"
#include "wire/figures.h"
#include "wire/pool_map.h"

namespace rangewell::monitor {
namespace {

using nlohmann::json;

constexpr size_t kHotObjectsShown = 8;

json Nodes(const wire::Description& description) {
  json nodes = json::array();
  for (const auto& node : description.nodes()) {
    const wire::NodeHeartbeat& heartbeat = node.heartbeat();
    const char* const up = heartbeat.draining() ? "draining" : "up";
    nodes.push_back({{"address", heartbeat.address()},
                     {"domain", heartbeat.domain()},
                     {"state", node.up()           ? up
                               : node.restarting() ? "restarting"
                                                   : "down"},
                     {"memory", heartbeat.memory()},
                     {"used", heartbeat.used()},
                     {"disk", heartbeat.disk_tier().capacity()},
                     {"disk_used", heartbeat.disk_tier().bytes()},
                     {"replicas", heartbeat.replicas()},
                     {"evictions", heartbeat.evictions()},
                     {"read_rate", heartbeat.read_rate()},
                     {"write_rate", heartbeat.write_rate()}});
  }
  return nodes;
}

json HotObjects(const meta::Roster::Nodes& nodes, const access::Grant& visitor) {
  struct Heat {
    const wire::NodeHeartbeat::Hot* object = nullptr;
    uint64_t reads = 0;
    int nodes = 0;
  };
  std::map<Version, Heat> by_version;
  for (const meta::NodeInfo& node : nodes) {
    if (!node.up()) continue;
    for (const wire::NodeHeartbeat::Hot& object : node.hot) {
      if (!visitor.Allows(access::Right::kRead, object.key())) continue;
      Heat& heat = by_version[wire::VersionOf(object.version())];
      heat = {&object, heat.reads + object.reads(), heat.nodes + 1};
    }
  }
  std::vector<Heat> hottest;
  for (const auto& [version, heat] : by_version) hottest.push_back(heat);
  std::ranges::sort(hottest, [](const Heat& a, const Heat& b) { return a.reads > b.reads; });
  hottest.resize(std::min(hottest.size(), kHotObjectsShown));

  json objects = json::array();
  for (const auto& [object, reads, node_count] : hottest) {
    objects.push_back(
        {{"key", object->key()}, {"size", object->size()}, {"reads", reads}, {"nodes", node_count}});
  }
  return objects;
}

}  // namespace

Response StatusPage() {
  static constexpr std::string_view kPage =
#include "status_page.html.inc"
      ;
  return {.content_type = "text/html; charset=utf-8", .body = std::string(kPage)};
}

Response StatusReport(meta::Server& server, const wire::Description& description,
                      const access::Grant& visitor, bool has_tokens) {
  PoolStatus figures;
  wire::TakeFigures(description, figures);
  const wire::PoolMap& map = description.map();
  json report = {{"pool_id", fmt::format("{:016x}", map.pool_id())},
                 {"server", server.address()},
                 {"confirmed", server.membership().confirmed()},
                 {"halted", description.halted()},
                 {"objects", description.objects()},
                 {"under_replicated", description.under_replicated()},
                 {"awaited", json(std::vector<std::string>(description.awaited_servers().begin(),
                                                           description.awaited_servers().end()))},
                 {"nodes", Nodes(description)},
                 {"hot", has_tokens ? HotObjects(server.nodes(), visitor) : json()},
                 {"namespaces", figures.namespaces},
                 {"tiers", figures.tiers},
                 {"advice", figures.advice},
                 {"metas", json::array()},
                 {"owners", json::array()}};
  for (const wire::Member& member : map.members()) {
    report["metas"].push_back({{"address", member.address()}, {"leaving", member.leaving()}});
  }
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    const wire::Member* owner = wire::OwnerOf(map, shard);
    report["owners"].push_back(owner != nullptr ? json(owner->address()) : json());
  }
  // Keys need not be UTF-8.
  return {.content_type = "application/json",
          .body = report.dump(-1, ' ', false, json::error_handler_t::replace)};
}

}  // namespace rangewell::monitor
