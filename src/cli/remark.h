#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace rangewell::cli {

// Writes to standard error. Unlike fmt::print it does not throw if that fails, since there is then nobody to
// tell.
template <typename... Arguments>
void Remark(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

}  // namespace rangewell::cli
