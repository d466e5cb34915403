#pragma once

#include <string>

namespace rangewell::cli {

// Names this boot of the kernel and this process's network namespace. Empty if /proc does not tell.
std::string NetworkStack();

}  // namespace rangewell::cli
