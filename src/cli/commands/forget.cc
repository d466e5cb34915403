// `rangewell forget`.

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "base/time.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/remark.h"

namespace rangewell::cli {
namespace {

Status Confirm(const std::vector<std::string>& addresses) {
  if (isatty(STDIN_FILENO) == 0) return {Code::kInvalid, "there is no terminal to confirm on: add --yes"};
  Remark(
      "If a forgotten process still runs beyond a partition, readers there may see removed objects.\n"
      "Declare {} dead? [y/N] ",
      fmt::join(addresses, ", "));
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "y" || answer == "yes" ? Status() : Status(Code::kInvalid, "nothing was forgotten");
}

}  // namespace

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
    if (Status confirmed = Confirm(known); !confirmed.ok()) return confirmed;
  }
  for (const std::string& address : known) {
    if (const auto forgotten = (*client)->Forget(address, {.timeout = timeout}); !forgotten.ok())
      return forgotten.status();
    fmt::print("{} is forgotten\n", address);
  }
  return {};
}

}  // namespace rangewell::cli
