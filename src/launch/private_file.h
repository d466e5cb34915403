#pragma once

#include <filesystem>
#include <string>

#include "rangewell/status.h"

namespace rangewell::launch {

// Replaces the file in one step, with one that only this user can read.
Status WritePrivateFile(const std::filesystem::path& path, const std::string& contents);

}  // namespace rangewell::launch
