#include "pool/warnings.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <cmath>
#include <csignal>
#include <set>

#include "common/shared_array.h"
#include "pool/processors.h"

namespace rangewell::bench {
namespace {

constexpr double kTick = 0.01;
constexpr double kMinStall = kLateAfter;  // Enough to make a call late.
constexpr double kMinStep = 0.005;
constexpr double kMaxLagMs = 5;  // A tenth of the usual target for the p99.
constexpr double kMaxWaitingForChecks = 0.05;

// Things of one kind that went wrong, in memory that the watching process shares.
struct Mishaps {
  struct Mishap {
    double seconds = 0;
    std::atomic<double> at = -1;  // When it was noticed. Set last.
  };

  void Note(double seconds) {
    Mishap& mishap = latest[count++ % latest.size()];
    mishap.seconds = seconds;
    mishap.at = Now();
  }

  std::atomic<size_t> count = 0;
  std::array<Mishap, 1 << 14> latest;
};

struct Notes {
  double started = Now();
  Mishaps stalls, steps;
};

Notes& SharedNotes() {
  static const SharedArray<Notes> notes(1);
  return notes[0];
}

// A hypervisor can take away one processor at a time, so each has a thread. They run ahead of every other
// thread of the benchmark, so a mere shortage of processors does not delay them.
[[noreturn]] void WatchCore(int core, double woke) {
  Pin(0, {&core, 1});
  BePunctual(/*priority=*/2);
  while (true) {
    SleepFor(kTick);
    const double before = std::exchange(woke, Now());
    if (woke - before - kTick > kMinStall) SharedNotes().stalls.Note(woke - before - kTick);
  }
}

}  // namespace

void WatchMachine(double (*unix_time_of)(double)) {
  Notes& notes = SharedNotes();
  double offset = unix_time_of(0);
  const pid_t parent = getpid();
  if (MustCall(fork(), "start the process that watches the machine") != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(0);  // A short command has ended already, so no signal will come.
  for (const int core : AllowedCores()) std::thread(WatchCore, core, notes.started).detach();
  while (true) {
    SleepFor(kTick);
    const double before = std::exchange(offset, unix_time_of(0));
    if (std::abs(offset - before) > kMinStep) notes.steps.Note(offset - before);
  }
}

Report MachineWarnings(std::optional<double> since, std::string_view what) {
  const Notes& notes = SharedNotes();
  const double zero = since.value_or(notes.started);
  Report warnings = Report::array();
  for (const auto& [verb, mishaps] :
       {std::pair{"the machine stalled for", &notes.stalls}, {"the wall clock stepped by", &notes.steps}}) {
    const Mishaps::Mishap* worst = nullptr;
    std::set<int64_t> seconds;
    for (const Mishaps::Mishap& mishap : mishaps->latest) {
      if (mishap.at < zero) continue;
      seconds.insert(mishap.at - zero);
      if (worst == nullptr || std::abs(mishap.seconds) > std::abs(worst->seconds)) worst = &mishap;
    }
    if (worst == nullptr) continue;
    warnings.push_back(fmt::format("{} {:.0f} ms at worst, {:.1f} s into {}; seconds affected: {}", verb,
                                   1000 * worst->seconds, worst->at - zero, what, seconds.size()));
  }
  return warnings;
}

void AddWarnings(Report& report) {
  Report warnings = report.contains("warnings") ? report["warnings"] : MachineWarnings();
  const auto add_lag = [&](const std::string& system, const Report& fields) {
    if (!fields.is_object()) return;
    if (const double lag = fields.value("generator_lag_p99_ms", 0.0); lag > kMaxLagMs) {
      warnings.push_back(
          fmt::format("the benchmark lagged: 1% of its calls to {} began {} ms late or more", system, lag));
    }
    if (const double share = fields.value("waiting_for_checks", 0.0); share > kMaxWaitingForChecks) {
      warnings.push_back(
          fmt::format("the benchmark lagged: the readers of {} waited for its checks {:.0f}% of the time",
                      system, 100 * share));
    }
  };
  add_lag("rangewell", report);
  const Report others = report.value("against", Report::object());
  for (const auto& other : others.items()) add_lag(other.key(), other.value());
  report["warnings"] = warnings;
}

}  // namespace rangewell::bench
