#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "common/options.h"
#include "common/report.h"

namespace rangewell::bench {

using AddCommand = std::function<CLI::App*(const std::string& name, const std::string& summary,
                                           std::function<Report(const Options&)> run)>;

// `run`, the open-loop scenarios, `chaos`, and `check` and `merge` for their records.
void AddReplayCommands(const AddCommand& add);

}  // namespace rangewell::bench
