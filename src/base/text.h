// Text that people type, or save from an editor.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "rangewell/status.h"

namespace rangewell {

// Without the blanks around it, which include no-break spaces and byte-order marks.
std::string_view Trimmed(std::string_view text);

// The same, and without quotes around it. A shell takes those off, but a file of variables may not.
std::string Unwrapped(std::string_view text);

// Whichever way they end.
std::vector<std::string> LinesOf(const std::string& text);

// The variable's value, unwrapped, or nothing.
std::string FromEnvironment(const std::string& name);

// For a small file. An error quotes neither it nor its path, since either may be a secret.
Result<std::string> ReadTextFile(const std::string& path);

}  // namespace rangewell
