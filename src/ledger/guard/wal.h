// Finds the end of an etcd member's write-ahead log, without etcd.
#pragma once

#include <filesystem>
#include <fstream>
#include <optional>

#include "ledger/guard/rule.h"

namespace rangewell::guard {

struct LogEnd {
  Position position;
  uint32_t checksum = 0;  // Of every record so far, votes included.

  bool operator==(const LogEnd&) const = default;
};

class LogReader {
 public:
  explicit LogReader(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Goes on from where it stopped last time. None if the folder has never had a log.
  std::optional<LogEnd> ReadToEnd();

 private:
  void ReadSegment();

  std::filesystem::path folder_;
  std::filesystem::path segment_;
  std::ifstream file_;  // Kept open, as etcd keeps it, since another file may be given its name.
  std::streamoff offset_ = 0;
  LogEnd end_;
};

}  // namespace rangewell::guard
