// A server's settings come from flags, or else from the environment, or else from a file. The flag
// --secret-file is the variable RANGEWELL_SECRET_FILE, and the line `secret-file = PATH`.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "rangewell/status.h"

namespace rangewell::cli {

struct Setting {
  std::string value;   // As a flag would have it, with any quotes.
  std::string origin;  // For messages: the variable, or the file and line.
};

// What the environment and `file` (if not empty) say for the flags in `names`, which have no leading dashes.
// A line that names another is an error.
Result<std::map<std::string, Setting>> GatherSettings(const std::vector<std::string>& names,
                                                      const std::string& file);

// Splits A,B,... Quotes may be around the list, or around its members.
std::vector<std::string> MembersOf(std::string_view list);

// The names of the RANGEWELL_ variables that are set, except those of the flags in `names`.
std::vector<std::string> VariablesOtherThan(const std::vector<std::string>& names);

}  // namespace rangewell::cli
