#include "world/process.h"

namespace rangewell::sim {
namespace {

constexpr int64_t kMillion = 1'000'000;

}  // namespace

std::string HostAddress(int host, int network) {
  return "10." + std::to_string(network) + ".0." + std::to_string(host + 1);
}

Process::Process(Scheduler& scheduler, Place place, int64_t drift_ppm)
    : scheduler_(scheduler),
      place_(place),
      drift_ppm_(drift_ppm),
      clock_offset_(scheduler.dice().Magnitude(1ms, 1000h)) {}

Process Process::SuccessorOf(const Process& process) {
  Process successor(process.scheduler_, process.place_, process.drift_ppm_);
  successor.clock_offset_ = process.clock_offset_;
  successor.paused_ = successor.unstarted_ = true;
  return successor;
}

Time Process::Now() const {
  const Instant now = scheduler_.now();
  return Time(clock_offset_ + now + now * drift_ppm_ / kMillion);
}

Duration Process::TrueLength(Duration on_its_clock) const {
  if (on_its_clock <= 0s) return 0s;
  if (on_its_clock > 2h) return kForever;
  return on_its_clock * kMillion / (kMillion + drift_ppm_) + 3ns;
}

// A process that wakes finds expired timers and waiting messages, and may see either first.
void Process::Resume() {
  paused_ = unstarted_ = false;
  for (auto& event : std::exchange(held_, {})) After(scheduler_.dice().Between(0us, 100us), std::move(event));
}

void Process::Kill(bool lose_power) {
  alive_ = false;
  lost_power_ = lose_power;
  held_.clear();
}

}  // namespace rangewell::sim
