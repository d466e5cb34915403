// `rangewell quota`.

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "base/json.h"
#include "base/text.h"
#include "base/time.h"
#include "base/values.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/settings/units.h"

namespace rangewell::cli {
namespace {

Result<std::optional<uint64_t>> ParseQuota(const std::string& text) {
  if (absl::EqualsIgnoreCase(Unwrapped(text), "none")) return std::optional<uint64_t>();
  const Result<uint64_t> size = ParseSize(text);
  if (!size.ok()) return Status(Code::kInvalid, size.status().message() + ". For no limit, write none");
  return std::optional(*size);
}

}  // namespace

Status Quota(const PoolOptions& pool, const QuotaCommand& command, bool json) {
  Result<std::optional<uint64_t>> quota = ParseQuota(command.size.value_or("none"));
  if (!quota.ok()) return quota.status();
  if (Status valid = CheckQuota(command.name_space, *quota); !valid.ok()) return valid;
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const Duration timeout = FromSeconds(pool.timeout);
  if (command.size) {
    if (Status set = (*client)->SetQuota(command.name_space, *quota, timeout); !set.ok()) return set;
  } else {
    quota = (*client)->Quota(command.name_space, timeout);
    if (!quota.ok()) return quota.status();
  }

  const std::optional<uint64_t> bytes = *quota;
  if (json) {
    fmt::print("{}\n", JsonText({{"namespace", command.name_space},
                                 {"quota", bytes ? nlohmann::json(*bytes) : nlohmann::json()}}));
  } else if (bytes) {
    fmt::print("quota of {}: {} ({} bytes) of memory, counting every replica\n", command.name_space,
               FormatSize(*bytes), *bytes);
  } else {
    fmt::print("quota of {}: none\n", command.name_space);
  }
  return {};
}

}  // namespace rangewell::cli
