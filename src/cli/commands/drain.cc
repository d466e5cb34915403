// `rangewell drain`.

#include <fmt/core.h>
#include <unistd.h>

#include "base/time.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/remark.h"
#include "cli/settings/units.h"

namespace rangewell::cli {

Status Drain(const PoolOptions& pool, const DrainCommand& command) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  if (command.cancel) {
    Status status = (*client)->CancelDrain(command.node, FromSeconds(command.timeout));
    if (status.ok()) fmt::print("{} takes replicas again\n", command.node);
    return status;
  }

  // A terminal has one line redrawn. A log gets a line for each change.
  const bool terminal = isatty(STDERR_FILENO) != 0;
  std::string shown;
  auto show = [&](const DrainProgress& progress) {
    std::string line =
        fmt::format("{} of {} replicas moved, {} to go", progress.replicas - progress.replicas_left,
                    progress.replicas, FormatSize(progress.bytes_left));
    if (std::exchange(shown, line) != line) Remark("{}{}", line, terminal ? "\x1b[K\r" : "\n");
  };
  Status status =
      (*client)->Drain(command.node, {.timeout = FromSeconds(command.timeout), .on_progress = show});
  if (terminal && !shown.empty()) Remark("\n");
  if (status.ok()) fmt::print("{} is empty, and takes nothing until it is restarted\n", command.node);
  return status;
}

}  // namespace rangewell::cli
