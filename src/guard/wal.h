// Finds the end of an etcd member's write-ahead log, without etcd.
#pragma once

#include <filesystem>
#include <optional>

#include "guard/rule.h"

namespace rangewell::guard {

struct LogEnd {
  Position position;
  uint32_t checksum = 0;  // Of every record so far, votes included.
};

// None if the folder has no log.
std::optional<LogEnd> ReadLogEnd(const std::filesystem::path& folder);

}  // namespace rangewell::guard
