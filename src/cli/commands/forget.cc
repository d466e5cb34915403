// `rangewell forget`.

#include <fmt/format.h>

#include "base/time.h"
#include "cli/commands.h"
#include "cli/confirm.h"
#include "cli/connect.h"

namespace rangewell::cli {

Status Forget(const PoolOptions& pool, const ForgetCommand& command) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const Duration timeout = FromSeconds(pool.timeout);

  std::vector<std::string> known;
  for (const std::string& address : command.addresses) {
    const Result<bool> is_known = (*client)->Forget(address, {.timeout = timeout, .dry_run = true});
    if (!is_known.ok()) return is_known.status();
    if (*is_known) {
      known.push_back(address);
    } else {
      fmt::print("nothing waits for {}\n", address);
    }
  }
  if (!known.empty() && !command.yes) {
    const std::string question = fmt::format(
        "If a forgotten process still runs beyond a partition, readers there may see removed objects.\n"
        "The objects on a forgotten node's drives are given up. With `absent`, so are those on every drive "
        "that is left out.\nDeclare {} dead?",
        fmt::join(known, ", "));
    if (Status confirmed = Confirm(question, "nothing was forgotten"); !confirmed.ok()) return confirmed;
  }
  for (const std::string& address : known) {
    if (const auto forgotten = (*client)->Forget(address, {.timeout = timeout}); !forgotten.ok())
      return forgotten.status();
    fmt::print("{} is forgotten\n", address);
  }
  return {};
}

}  // namespace rangewell::cli
