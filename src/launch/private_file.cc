#include "launch/private_file.h"

#include <fmt/core.h>
#include <unistd.h>

namespace rangewell::launch {

bool IsTaken(const std::filesystem::path& path) {
  std::error_code unknown;
  return std::filesystem::exists(std::filesystem::symlink_status(path, unknown));
}

Status WritePrivateFile(const std::filesystem::path& path, const std::string& contents) {
  std::string draft = path.string() + ".XXXXXX";
  const int file = mkstemp(draft.data());
  const bool written = file >= 0 && write(file, contents.data(), contents.size()) == std::ssize(contents) &&
                       fsync(file) == 0 && rename(draft.c_str(), path.c_str()) == 0;
  const std::string error = std::generic_category().message(errno);
  if (file >= 0) close(file);
  if (written) return {};
  if (file >= 0) unlink(draft.c_str());
  return {Code::kInvalid, fmt::format("cannot write {}: {}", path.string(), error)};
}

}  // namespace rangewell::launch
