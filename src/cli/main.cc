// The rangewell program.

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/arguments/access.h"
#include "cli/arguments/clients.h"
#include "cli/arguments/ledger.h"
#include "cli/arguments/local_pool.h"
#include "cli/arguments/parser.h"
#include "cli/arguments/servers.h"
#include "cli/remark.h"

namespace rangewell::cli {
namespace {

// The parser fills in each group, and its help lists them in this order.
int Run(int argc, char** argv) {
  Parser parser;
  LocalPoolArguments local_pool(parser);
  ClientArguments clients(parser);
  ServerArguments servers(parser);
  LedgerArguments ledger(parser);
  AccessArguments access(parser);
  return parser.Run(argc, argv);
}

}  // namespace
}  // namespace rangewell::cli

int main(int argc, char** argv) {
  // Standard output is for results, which may be an object's bytes.
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_color_sink_mt>()));
  spdlog::cfg::load_env_levels();
  // Under `ulimit -f` a log or a slab of shared memory can be too long. Both failures are handled.
  std::signal(SIGXFSZ, SIG_IGN);
  // A container's first process gets only the signals that it handles or waits for.
  if (getpid() == 1) {
    for (const int number : {SIGTERM, SIGINT}) std::signal(number, [](int which) { _exit(128 + which); });
  }
  try {
    return rangewell::cli::Run(argc, argv);
  } catch (const std::exception& error) {  // From the file system, or for lack of memory.
    rangewell::cli::Remark("rangewell: {}\n", error.what());
    return rangewell::cli::kFailure;
  }
}
