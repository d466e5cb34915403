#pragma once

#include <filesystem>
#include <string>

#include "rangewell/status.h"

namespace rangewell::launch {

// Whether anything has that name, even a link to nothing.
bool IsTaken(const std::filesystem::path& path);

// Replaces the file in one step, even across a power cut, with one that only this user can read.
Status WritePrivateFile(const std::filesystem::path& path, const std::string& contents);

}  // namespace rangewell::launch
