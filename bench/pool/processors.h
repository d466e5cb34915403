// Taking processors away from the processes of a benchmark.
#pragma once

#include <sys/types.h>

#include <span>
#include <thread>
#include <vector>

namespace rangewell::bench {

std::vector<int> AllowedCores();  // Those that the calling thread may run on.

std::vector<pid_t> ThreadsOf(pid_t process);

// Lets a thread run only on `cores`. Does nothing if the thread is gone.
void Pin(pid_t thread, std::span<const int> cores);

// Keeps the calling thread, and all that it starts from now on, to `count` of its cores. Returns how many
// that is, since it may have had fewer.
size_t KeepToCores(size_t count);

// Makes the calling thread wake on time, and run ahead of all ordinary threads if that is permitted. It is
// for threads that stand in for hardware or the kernel, which do not wait for a processor.
// Of two such threads, the one with the higher priority runs.
void BePunctual(int priority = 1);

// While this lives, a process has only `cores` processors, which may be a fraction. With 0.05 it has one core
// for 5 ms of every 100, and is stopped for the rest. Unlike a quota, this slows even a process that needs
// little, as sharing its core with busy neighbours would.
class CpuLimit {
 public:
  CpuLimit(pid_t process, double cores);

 private:
  std::jthread thread_;
};

}  // namespace rangewell::bench
