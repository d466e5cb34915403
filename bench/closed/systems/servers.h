// The server processes of the floor or of a peer, on loopback.
#pragma once

#include <filesystem>
#include <vector>

#include "launch/ports.h"
#include "launch/process.h"

namespace rangewell::bench {

class Servers {
 public:
  uint16_t ReservePort();

  // `environment` holds NAME=VALUE. Returns the path of the process's log.
  std::filesystem::path Start(launch::Argv argv, const launch::Argv& environment = {});

  // Throws, with the end of its log, if a process has ended.
  void CheckRunning();

  std::vector<pid_t> pids() const;
  const std::filesystem::path& log(size_t index) const { return logs_[index]; }

 private:
  launch::PortReservations ports_;
  std::vector<launch::Process> processes_;
  std::vector<std::filesystem::path> logs_;
};

}  // namespace rangewell::bench
