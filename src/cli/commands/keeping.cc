// `rangewell explain`, `pin`, `prefetch` and `resize`.

#include <fmt/format.h>

#include "base/json.h"
#include "base/time.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/remark.h"
#include "cli/settings/units.h"

namespace rangewell::cli {
namespace {

nlohmann::json AsJson(const Explanation& found) {
  using Json = nlohmann::json;
  const auto seconds = [](std::optional<Duration> span) { return span ? Json(Seconds(*span)) : Json(); };
  if (!found.present)
    return {{"present", false}, {"reason", ToString(found.reason)}, {"gone_for", seconds(found.gone_for)}};
  Json holders = Json::array();
  for (const Explanation::Holder& holder : found.holders) {
    holders.push_back({{"address", holder.address},
                       {"tier", ToString(holder.tier)},
                       {"pinned_for", Seconds(holder.pinned_for)}});
  }
  return {{"present", true}, {"size", found.size}, {"ttl", seconds(found.ttl)}, {"holders", holders}};
}

void Print(const Explanation& found) {
  if (!found.present) {
    const bool unknown = found.reason == MissReason::kUnknown;
    fmt::print("gone        {}",
               unknown ? "unknown: it was never stored, or the pool no longer knows what became of it"
               : found.reason == MissReason::kNodeLost ? "node lost"
                                                       : ToString(found.reason));
    return fmt::print("{}\n", found.gone_for ? fmt::format(", {:.0f} s ago", Seconds(*found.gone_for)) : "");
  }
  fmt::print("size        {} ({})\n", found.size, FormatSize(found.size));
  if (found.ttl) fmt::print("expires     in {:.1f} s\n", Seconds(*found.ttl));
  for (const Explanation::Holder& holder : found.holders) {
    fmt::print(
        "holder      {}  {}{}\n", holder.address,
        holder.tier == Tier::kUnknown ? "tier unknown: it does not answer" : ToString(holder.tier),
        holder.pinned_for > 0s ? fmt::format(", pinned for {:.1f} s", Seconds(holder.pinned_for)) : "");
  }
}

// A line for each key. A miss decides the exit code only if nothing else has failed.
Status Report(const std::vector<std::string>& keys, const std::vector<Result<bool>>& outcomes,
              std::string_view done) {
  if (outcomes.front().status().code() == Code::kInvalid) return outcomes.front().status();
  size_t failed = 0;
  Code code = Code::kMiss;
  for (size_t i = 0; i < keys.size(); ++i) {
    const Status& status = outcomes[i].status();
    status.ok() ? fmt::print("{} {}\n", done, keys[i]) : Remark("{}: {}\n", keys[i], status.ToString());
    failed += status.ok() ? 0 : 1;
    if (!status.ok() && code == Code::kMiss) code = status.code();
  }
  return failed == 0 ? Status()
                     : Status(code, fmt::format("{} of {} were not {}", failed, keys.size(), done));
}

}  // namespace

Status Explain(const PoolOptions& pool, const std::string& key, bool json) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const Result<Explanation> found = (*client)->Explain({key}, FromSeconds(pool.timeout)).front();
  if (!found.ok()) return found.status();
  json ? fmt::print("{}\n", JsonText(AsJson(*found))) : Print(*found);
  return found->present ? Status() : Status(Code::kMiss, fmt::format("the pool does not hold {}", key));
}

Status Pin(const PoolOptions& pool, const KeepCommand& command) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const Duration span = command.seconds > 0 ? std::max<Duration>(FromSeconds(command.seconds), 1ms) : 0s;
  return Report(command.keys, (*client)->Pin(command.keys, span, FromSeconds(pool.timeout)),
                span > 0s ? "pinned" : "unpinned");
}

Status Prefetch(const PoolOptions& pool, const KeepCommand& command) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  return Report(command.keys, (*client)->Prefetch(command.keys, FromSeconds(pool.timeout)), "prefetched");
}

Status Resize(const PoolOptions& pool, const ResizeCommand& command) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const Result<ResizeReport> report =
      (*client)->Resize(command.node, command.memory, FromSeconds(command.timeout));
  if (!report.ok()) return report.status();
  fmt::print("{} had {}, and has {} until it restarts\n", command.node, FormatSize(report->memory_before),
             FormatSize(report->memory));
  const auto show = [](std::string_view verb, const ResizeReport::Amount& amount, std::string_view meaning) {
    fmt::print("{:<14}{} replicas ({}) {}\n", verb, amount.replicas, FormatSize(amount.bytes), meaning);
  };
  show("moved", report->moved, "to other nodes");
  show("shed", report->shed, "that another node has too");
  if (report->left_on_disk.replicas > 0) show("left on disk", report->left_on_disk, "that its drives have");
  show("dropped", report->evicted, "that had nowhere to go");
  return {};
}

}  // namespace rangewell::cli
