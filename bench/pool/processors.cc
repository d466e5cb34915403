#include "pool/processors.h"

#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <filesystem>
#include <string>

#include "common/clock.h"

namespace rangewell::bench {
namespace {

constexpr double kPeriod = 0.1;  // The same as that of Linux's own quotas.

void PinAll(pid_t process, std::span<const int> cores) {
  for (const pid_t thread : ThreadsOf(process)) Pin(thread, cores);
}

void Ration(const std::stop_token& stop, pid_t process, double cores) {
  BePunctual();
  std::vector<int> all = AllowedCores();
  // Processes that are limited at the same time should not all land on the first core.
  std::ranges::rotate(all, all.begin() + process % std::ssize(all));
  const auto given = std::span(all).first(std::min<double>(std::ceil(cores), all.size()));
  const double running = kPeriod * std::min(cores / given.size(), 1.0);
  while (!stop.stop_requested()) {
    PinAll(process, given);  // It may have started threads since.
    if (running < kPeriod) kill(process, SIGSTOP);
    SleepFor(kPeriod - running);
    kill(process, SIGCONT);
    SleepFor(running);
  }
  PinAll(process, all);
}

}  // namespace

std::vector<int> AllowedCores() {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return {0};
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

std::vector<pid_t> ThreadsOf(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry("/proc/" + std::to_string(process) + "/task", gone), end;
       !gone && entry != end; entry.increment(gone)) {
    threads.push_back(std::stoi(entry->path().filename()));
  }
  return threads;
}

void Pin(pid_t thread, std::span<const int> cores) {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  for (const int core : cores) CPU_SET(core, &allowed);
  sched_setaffinity(thread, sizeof allowed, &allowed);
}

size_t KeepToCores(size_t count) {
  std::vector<int> cores = AllowedCores();
  cores.resize(std::min(count, cores.size()));
  Pin(0, cores);
  return cores.size();
}

void BePunctual(int priority) {
  prctl(PR_SET_TIMERSLACK, 1);
  const sched_param real_time{.sched_priority = priority};
  sched_setscheduler(0, SCHED_FIFO, &real_time);
}

CpuLimit::CpuLimit(pid_t process, double cores) : thread_(Ration, process, cores) {}

}  // namespace rangewell::bench
