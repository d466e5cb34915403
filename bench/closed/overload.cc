#include "closed/overload.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "closed/driver.h"
#include "closed/systems/rangewell.h"
#include "common/clock.h"
#include "common/usage.h"

namespace rangewell::bench {
namespace {

constexpr double kDeadline = 0.1;
constexpr double kOverload = 3;
constexpr double kRunSeconds = 60;
// Reads beyond this many wait for a buffer, and that wait counts against them.
constexpr uint64_t kBuffers = 8192;

double HitsPerSecond(const Run& run) {
  return std::ranges::count(run.samples, Verdict::kHit, &Sample::verdict) / run.costs.seconds;
}

// Too few readers leave cores idle and too many spill the caches, so the best rate has to be searched for.
double BestRate(Driver& driver, const Options& options, double seconds) {
  double best = 0;
  driver.ClosedLoop(options.Scaled(kStormReaders), seconds / 2, kDeadline);
  for (const int readers : {kStormReaders / 4, kStormReaders / 2, kStormReaders, 2 * kStormReaders}) {
    const double rate = HitsPerSecond(driver.ClosedLoop(options.Scaled(readers), seconds, kDeadline));
    Progress(fmt::format("{} readers in a closed loop: {:.0f} hits/s", options.Scaled(readers), rate));
    best = std::max(best, rate);
  }
  return best;
}

Report NodeMemoryOverTime(const Pool& pool, double seconds) {
  constexpr int kSteps = 6;
  Report rows = Report::array();
  const double start = Now();
  for (int step = 0; step <= kSteps; ++step) {
    SleepUntil(start + step * seconds / kSteps);
    rows.push_back({{"second", Ratio(step * seconds / kSteps)},
                    {"largest_node_mib", std::ranges::max(pool.ResidentBytes(Role::kNode)) >> 20}});
  }
  return rows;
}

}  // namespace

Report Overload(const Options& options, const ClosedOptions& closed) {
  const Machine machine = ClaimMachine();
  Deployment deployment = Deploy(kSmallLayerBytes, 0, machine, options, closed);
  deployment.deadline = std::chrono::duration<double>(kDeadline);
  const SharedMemory memory(options.Scaled(kBuffers) * AnswerChecker::SlotBytes(deployment.shape.prefixes()));
  Rangewell system(deployment, Rangewell::RoomyNodeBytes(deployment));
  Driver driver(system, deployment.shape, machine, memory.bytes(), options.seed);
  driver.Load();

  const double seconds = options.seconds.value_or(kRunSeconds);
  const double best = BestRate(driver, options, seconds / 12);
  Progress(fmt::format("offering {:.0f} reads/s", kOverload * best));
  auto memory_rows = std::async(std::launch::async, NodeMemoryOverTime, std::cref(system.pool()), seconds);
  system.RefuseAtOnce();
  const Run run = driver.OpenLoop(deployment.nodes, kOverload * best, seconds, kDeadline);

  std::vector<double> hit_waits;
  for (const Sample& sample : run.samples) {
    if (sample.verdict == Verdict::kHit) hit_waits.push_back(sample.wait);
  }
  Report report = Summarize(run.samples, run.costs);
  report["best_hits_per_s"] = Ratio(best);
  report["hits_per_s"] = Ratio(HitsPerSecond(run));
  report["goodput_ratio"] = Ratio(HitsPerSecond(run), best);
  report["hit_p99_ms"] = Waits(std::move(hit_waits)).PercentileMs(99);
  report["busy"] = run.busy_waits.size();
  report["busy_p99_ms"] = Waits(run.busy_waits).PercentileMs(99);
  report["generator_lag_p99_ms"] = Waits(run.lags).PercentileMs(99);
  report["memory"] = memory_rows.get();
  return report;
}

}  // namespace rangewell::bench
