#include "cli/network_stack.h"

#include <filesystem>

#include "io/host_limits.h"

namespace rangewell::cli {

std::string NetworkStack() {
  const std::string boot = io::BootId();
  std::error_code error;
  const std::filesystem::path name_space = std::filesystem::read_symlink("/proc/self/ns/net", error);
  return boot.empty() || error ? "" : boot + " " + name_space.string();
}

}  // namespace rangewell::cli
