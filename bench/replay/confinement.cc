#include "replay/confinement.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "common/clock.h"
#include "common/report.h"
#include "common/usage.h"
#include "pool/processors.h"

namespace rangewell::bench {
namespace {

constexpr double kMeasureFor = 5;

double CpuSecondsOfThread(pid_t thread) {
  uint64_t nanoseconds = 0;
  if (!(std::ifstream(fmt::format("/proc/{0}/task/{0}/schedstat", thread)) >> nanoseconds))
    throw std::runtime_error("cannot read a thread's processor time: this needs CONFIG_SCHED_INFO");
  return nanoseconds * 1e-9;
}

double CpuSecondsOf(const PoolThreads& pool) {
  double seconds = 0;
  for (const pid_t process : pool.processes) seconds += CpuSeconds(process);
  for (const pid_t thread : pool.spared) seconds -= CpuSecondsOfThread(thread);
  return seconds;
}

void PinAll(const PoolThreads& pool, std::span<const int> cores, std::span<const int> cores_of_spared) {
  Pin(pool.sleeper, cores);
  for (const pid_t process : pool.processes) {
    for (const pid_t thread : ThreadsOf(process))
      Pin(thread, std::ranges::count(pool.spared, thread) > 0 ? cores_of_spared : cores);
  }
}

}  // namespace

Confinement Confine(Confinement plan, double zero, const PoolThreads& pool) {
  const std::vector<int> all = AllowedCores();
  if (all.size() < 2) throw std::runtime_error("confining a pool to some of the cores needs at least two");

  SleepUntil(zero + plan.from - std::min(kMeasureFor, plan.from / 2));
  const double began = Now(), spent = CpuSecondsOf(pool);
  SleepUntil(zero + plan.from);
  const double ended = Now();
  plan.cores_before = (CpuSecondsOf(pool) - spent) / (ended - began);
  const int64_t wanted = plan.cores > 0 ? plan.cores : std::llround(plan.share * plan.cores_before);
  plan.cores = std::clamp<int64_t>(wanted, 1, std::ssize(all) - 1);

  PinAll(pool, std::span(all).first(plan.cores), std::span(all).subspan(plan.cores));
  const double length = plan.to - plan.from;
  plan.from = Now() - zero;
  Progress(fmt::format("confined to {} cores, of {:.1f} that were in use", plan.cores, plan.cores_before));
  SleepFor(length);
  plan.to = Now() - zero;
  PinAll(pool, all, all);
  Progress("released");
  return plan;
}

}  // namespace rangewell::bench
