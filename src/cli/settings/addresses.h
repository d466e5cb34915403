#pragma once

#include <string>

#include "cli/commands.h"

namespace rangewell::cli {

// Refuses to open a server without a secret to other machines, or to start one that nobody could find.
Status CheckAddresses(const std::string& listen, const std::string& advertise, const ServerOptions& options);

}  // namespace rangewell::cli
