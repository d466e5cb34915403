// `rangewell status`.

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "base/json.h"
#include "base/time.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/settings/units.h"
#include "cli/stop_signals.h"
#include "wire/domains.h"
#include "wire/fields.h"
#include "wire/figures.h"

namespace rangewell::cli {
namespace {

using Table = std::vector<std::vector<std::string>>;

// A silent server should show as down soon, not hold the report up for the whole timeout.
constexpr Duration kLongestWait = 2s;
constexpr size_t kNamespacesShown = 20;

std::string Format(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t i = 0; i + 1 < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size() + 2);
  }
  std::string text = "\n";
  for (const auto& row : table) {
    for (size_t i = 0; i < row.size(); ++i) text += fmt::format("{:{}}", row[i], widths[i]);
    text += "\n";
  }
  return text;
}

std::string Totals(const PoolStatus& pool) {
  NodeStatus all;
  size_t up = 0;
  for (const NodeStatus& node : pool.nodes) {
    if (!node.up) continue;
    ++up;
    all.used += node.used;
    all.memory += node.memory;
    all.read_rate += node.read_rate;
    all.write_rate += node.write_rate;
  }
  return fmt::format("{} of {} nodes up, {} of {} used, reading {}/s, writing {}/s\n", up, pool.nodes.size(),
                     FormatSize(all.used), FormatSize(all.memory), FormatSize(all.read_rate),
                     FormatSize(all.write_rate));
}

// The replicas that the node kept through its last restart.
std::string Kept(const NodeStatus& node) {
  const uint64_t left = node.kept_replicas + node.abandoned_replicas;
  return left == 0 ? "-" : fmt::format("{}/{}", node.kept_replicas, left);
}

std::string Tiers(const PoolStatus& pool) {
  const auto time = [](double seconds) { return seconds > 0 ? wire::FormatSeconds(seconds) : "-"; };
  Table tiers = {{"TIER", "USED", "CAPACITY", "HITS", "WAIT P50", "WAIT P99", "EVICTIONS", "AT AGE", "WEAR"}};
  for (const TierStatus& tier : pool.tiers) {
    tiers.push_back(
        {tier.name, FormatSize(tier.bytes), FormatSize(tier.capacity), std::to_string(tier.hits),
         time(tier.wait_p50_s), time(tier.wait_p99_s), std::to_string(tier.evictions),
         time(tier.eviction_age_s),
         tier.writes_per_day_limit > 0
             ? fmt::format("{:.2f} of {:.3g} writes a day", tier.writes_per_day, tier.writes_per_day_limit)
             : "-"});
  }
  std::string text = Format(tiers);
  for (const std::string& advice : pool.advice | std::views::drop(pool.halted ? 1 : 0)) text += advice + "\n";
  return text;
}

std::string Namespaces(const PoolStatus& pool) {
  if (pool.namespaces.empty()) return "";
  Table table = {{"NAMESPACE", "BYTES", "IN MEMORY", "QUOTA", "REPLICAS", "HITS", "EVICTIONS"}};
  for (const NamespaceStatus& each : pool.namespaces) {
    if (table.size() > kNamespacesShown)
      return Format(table) +
             fmt::format("--json shows {} more.\n", pool.namespaces.size() - kNamespacesShown);
    table.push_back({wire::PrintableName(each.name), FormatSize(each.bytes), FormatSize(each.memory_bytes),
                     each.quota != 0 ? FormatSize(each.quota) : "none", std::to_string(each.replicas),
                     std::to_string(each.hits), std::to_string(each.evictions)});
  }
  return Format(table);
}

std::string Format(PoolStatus pool) {
  using std::to_string;
  Table metas = {{"META SERVER", "STATE", "SHARDS", "OBJECTS", "TO REPAIR", "REPAIRS", "LOOKUPS"}};
  for (const MetaStatus& meta : pool.metas) {
    metas.push_back({meta.address, meta.up ? "up" : "down", to_string(meta.shards), to_string(meta.objects),
                     to_string(meta.under_replicated), to_string(meta.repairs), to_string(meta.lookups)});
  }

  // Those that need attention come first, since a large pool does not fit on a screen.
  std::ranges::stable_sort(pool.nodes, {},
                           [](const NodeStatus& node) { return std::pair(node.up, !node.draining); });
  Table nodes = {{"NODE", "STATE", "DOMAIN", "USED", "MEMORY", "REPLICAS", "EVICTIONS", "READ/S", "WRITTEN/S",
                  "DISK", "KEPT"}};
  for (const NodeStatus& node : pool.nodes) {
    const char* const up = !node.draining ? "up" : node.replicas + node.incoming > 0 ? "draining" : "drained";
    const char* const down = node.unproved ? "unproved" : node.restarting ? "restarting" : "down";
    nodes.push_back({node.address, node.up ? up : down, node.domain, FormatSize(node.used),
                     FormatSize(node.memory), to_string(node.replicas), to_string(node.evictions),
                     node.up ? FormatSize(node.read_rate) : "-", node.up ? FormatSize(node.write_rate) : "-",
                     node.disk != 0 ? FormatSize(node.disk_used) + " of " + FormatSize(node.disk) : "-",
                     Kept(node)});
  }
  const bool serving = pool.serving && wire::DomainsThatTakePuts(pool) >= pool.replicas;
  return fmt::format("Pool {}: {}, {} shards, {} replicas by default\n", pool.pool_id,
                     serving        ? "serving"
                     : !pool.halted ? "not fully serving"
                                    : "halted",
                     pool.shards, pool.replicas) +
         Totals(pool) + (pool.halted ? "\n" + pool.advice.front() + "\n" : "") +
         (pool.awaited.empty() ? "" : "\nChanges wait: " + wire::AdviceToForget(pool.awaited) + "\n") +
         Tiers(pool) + Namespaces(pool) + Format(metas) + Format(nodes) + "\nNodes report once a second.\n";
}

// On a terminal it replaces the last report, and is cut to fit. Elsewhere it follows it.
void Redraw(std::string text) {
  winsize screen{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &screen) == 0) {
    int lines = 0;
    auto last = std::ranges::find_if(text, [&](char c) { return c == '\n' && ++lines == screen.ws_row; });
    fmt::print("\x1b[H\x1b[J{}", std::string(text.begin(), last));
  } else {
    fmt::print("{}\n", text);
  }
}

}  // namespace

Status ShowStatus(const PoolOptions& pool, bool json, bool watch) {
  std::optional<StopSignals> stop;
  if (watch) stop.emplace();
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  auto report = [&]() -> Result<std::string> {
    const Result<PoolStatus> status = (*client)->Describe(std::min(kLongestWait, FromSeconds(pool.timeout)));
    if (!status.ok()) return status.status();
    return json ? JsonText(*status) + "\n" : Format(*status);
  };
  if (!watch) {
    const Result<std::string> text = report();
    if (text.ok()) fmt::print("{}", *text);
    return text.status();
  }
  std::signal(SIGPIPE, SIG_DFL);  // So that it ends with whatever it is piped to.
  do {
    const Result<std::string> text = report();
    const std::string& failure = text.status().ToString();
    Redraw(text.ok() ? *text : (json ? JsonText({{"error", failure}}) : failure) + "\n");
    std::fflush(stdout);
  } while (!stop->WaitFor(1s));
  return {};
}

}  // namespace rangewell::cli
