// Starting, finding and stopping the processes of a local pool.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "rangewell/status.h"
#include "rangewell/types.h"

namespace rangewell::launch {

using Argv = std::vector<std::string>;

// A child in a process group of its own, which Ctrl-C therefore does not reach. It is killed when this
// object is destroyed, unless it was released.
class Process {
 public:
  struct Options {
    std::filesystem::path log = "/dev/null";  // Its output and errors are appended here.
    // Have the kernel kill the child when the *thread* that started it ends, however it ends.
    bool die_with_parent = true;
  };

  // `argv[0]` is a path: see FindProgram. The child inherits the calling thread's network namespace.
  static Result<Process> Start(const Argv& argv, const Options& options);

  Process(Process&& other) noexcept;
  Process& operator=(Process&& other) noexcept;
  ~Process();

  pid_t pid() const { return pid_; }
  void Signal(int signal);
  bool Running();  // True for a paused process too.
  void Kill();     // Returns once it is gone.
  void Release() { owned_ = false; }

 private:
  explicit Process(pid_t pid) : pid_(pid) {}

  pid_t pid_;
  bool owned_ = true;  // False once reaped, since the id may then be another process's.
};

std::filesystem::path ThisProgram();

// To the hard limit. Hundreds of hosts each keep several connections open, and the usual soft limit is 1024.
void RaiseOpenFileLimit();

// Looks in PATH.
std::optional<std::filesystem::path> FindProgram(const std::string& name);

// The live processes that were started with one of these command lines, by anyone.
std::vector<pid_t> FindProcesses(const std::vector<Argv>& command_lines);

// Asks the processes to end, paused or not, and kills those that are left after `grace`. They need not be
// children. Returns once they are gone.
Status StopProcesses(const std::vector<pid_t>& pids, Duration grace = std::chrono::seconds(5));

// The last few lines of a log, to explain why a process ended.
std::string LogTail(const std::filesystem::path& log, size_t lines = 5);

}  // namespace rangewell::launch
