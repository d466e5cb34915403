// `rangewell plan`.

#include <fmt/core.h>

#include "base/json.h"
#include "base/time.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/settings/units.h"

namespace rangewell::cli {

Status ShowPlan(const PoolOptions& pool, const std::optional<std::string>& name_space, bool json) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const Result<CapacityPlan> plan = (*client)->Plan(name_space, FromSeconds(pool.timeout));
  if (!plan.ok()) return plan.status();
  if (json) {
    fmt::print("{}\n", JsonText(*plan));
    return {};
  }
  fmt::print("{:<12}{:<12}{}HIT RATE\n", "ROOM", "MEMORY", plan->disk > 0 ? "DISK        " : "");
  const auto row = [&](std::string_view name, double times, double hit_rate) {
    const auto size = [times](uint64_t bytes) {
      return fmt::format("{:<12}",
                         times > 0 ? FormatSize(std::llround(times * static_cast<double>(bytes))) : "-");
    };
    fmt::print("{:<12}{}{}{:.0f}%\n", name, size(plan->memory), plan->disk > 0 ? size(plan->disk) : "",
               100 * hit_rate);
  };
  row("half", 0.5, plan->at_half);
  row("as now", 1, plan->now);
  row("twice", 2, plan->at_twice);
  row("four times", 4, plan->at_four_times);
  row("no limit", 0, plan->unbounded);
  fmt::print("\nThe hit rate is the bytes read, over those read and put, in about the last hour.\n");
  return {};
}

}  // namespace rangewell::cli
