// One run of one program: its clock, and whether it gets to execute. A restart is a new Process.
#pragma once

#include <string>
#include <vector>

#include "world/scheduler.h"

namespace rangewell::sim {

// What the network knows a program by. It stays the same across restarts.
struct Place {
  int id = 0;
  int host = 0;
};

std::string HostAddress(int host, int network = 0);

class Process {
 public:
  // The clock starts at a random value, and gains `drift_ppm` millionths, which may be negative.
  Process(Scheduler& scheduler, Place place, int64_t drift_ppm);
  // The next run in the same kernel, which has the same clock. It is paused, and until it resumes it refuses
  // connections, as if it had not yet been started.
  static Process SuccessorOf(const Process& process);

  Scheduler& scheduler() const { return scheduler_; }
  Place place() const { return place_; }
  bool alive() const { return alive_; }
  bool paused() const { return paused_; }
  bool unstarted() const { return unstarted_; }
  bool lost_power() const { return lost_power_; }

  Time Now() const;
  // It does not drift, as if a time service kept it, but a story may set it wrong.
  Duration UnixTime() const { return 500'000h + scheduler_.now() + date_error_; }
  void set_date_error(Duration error) { date_error_ = error; }
  Duration TrueLength(Duration on_its_clock) const;  // Rounded up.

  // Runs `event` after `delay`; or later, if the process is paused then; or never, if it is dead.
  template <typename Event>
  void After(Duration delay, Event event) {
    scheduler_.After(delay, [this, event = std::move(event)]() mutable {
      if (!alive_) return;
      if (paused_) return held_.emplace_back(std::move(event)), void();
      event();
    });
  }

  void Pause() { paused_ = true; }
  void Resume();

  // The kernel of a killed process closes its connections. After a loss of power nobody does.
  void Kill(bool lose_power);

 private:
  Scheduler& scheduler_;
  Place place_;
  int64_t drift_ppm_;
  Duration clock_offset_;
  Duration date_error_{};
  bool alive_ = true;
  bool paused_ = false;
  bool unstarted_ = false;
  bool lost_power_ = false;
  std::vector<Scheduler::Event> held_;
};

}  // namespace rangewell::sim
