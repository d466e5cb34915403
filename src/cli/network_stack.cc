#include "cli/network_stack.h"

#include <filesystem>
#include <fstream>

namespace rangewell::cli {

std::string NetworkStack() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code error;
  const std::filesystem::path name_space = std::filesystem::read_symlink("/proc/self/ns/net", error);
  return boot.empty() || error ? "" : boot + " " + name_space.string();
}

}  // namespace rangewell::cli
