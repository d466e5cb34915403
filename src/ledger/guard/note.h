// The proof that a member's disk is just as etcd left it, with which it may start at once.
//
// A small process outlives etcd, and notes where the log ended. The note is used up by the next start, and is
// void after a reboot, so that it cannot come back with an old disk.
#pragma once

#include <filesystem>

#include "ledger/guard/wal.h"
#include "rangewell/status.h"

namespace rangewell::guard {

class Note {
 public:
  // Waits until the last run's note has been written. The file stays open and locked for good.
  static Result<Note> Open(const std::filesystem::path& path);

  // Also if an operator has written `vote` in it.
  bool VouchesFor(const std::optional<LogEnd>& end) const;

  // Uses it up, and forks the process that writes the next when this one, or what it executes, has ended.
  Status Renew(const std::filesystem::path& log_folder) const;

 private:
  explicit Note(int file) : file_(file) {}

  int file_;
};

}  // namespace rangewell::guard
