// rangewell-sim: runs seeds, many at a time, and says which broke a promise. See tests/sim/README.md.
#include <spdlog/fmt/fmt.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <sstream>

#include "random/run.h"

namespace rangewell::sim {
namespace {

struct Options {
  uint64_t first = 1;
  uint64_t seeds = 100;
  unsigned jobs = 1;
  uint64_t max_failures = 10;
};

// Seeds run in child processes, so that one which crashes is reported like any other failure.
struct Shared {
  static constexpr size_t kMaxJobs = 256;
  struct Job {
    uint64_t seed;
    char totals[4096];  // Lines of "COUNT NAME".
  };

  std::atomic<uint64_t> started;
  std::atomic<uint64_t> failures;
  std::atomic<uint64_t> trace;
  Job jobs[kMaxJobs];
};

using Counts = std::map<std::string, uint64_t>;

void AddTo(Counts& counts, const char* totals) {
  std::istringstream lines(totals);
  std::string name;
  for (uint64_t count = 0; lines >> count && std::getline(lines.ignore(), name);) counts[name] += count;
}

std::string Format(const Counts& counts) {
  std::string text;
  for (const auto& [name, count] : counts) text += fmt::format("{:>14} {}\n", count, name);
  return text;
}

void Fail(Shared& shared, uint64_t seed, const std::string& why) {
  ++shared.failures;
  fmt::print("seed {}: {}\n", seed, why);
  std::fflush(stdout);
}

pid_t StartJob(const Options& options, Shared& shared, Shared::Job& job) {
  if (const pid_t child = fork(); child != 0) return child;
  for (uint64_t index;
       shared.failures < options.max_failures && (index = shared.started++) < options.seeds;) {
    job.seed = options.first + index;
    RunResult result = RunSeed(job.seed);
    if (!result.violation.empty()) Fail(shared, job.seed, result.violation);
    shared.trace += result.trace;
    AddTo(result.counts, job.totals);
    Format(result.counts).copy(job.totals, sizeof job.totals - 1);
  }
  std::exit(0);
}

int RunMany(const Options& options) {
  auto& shared = *new (
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Shared{};
  std::map<pid_t, Shared::Job*> running;
  for (unsigned i = 0; i < options.jobs; ++i)
    running[StartJob(options, shared, shared.jobs[i])] = &shared.jobs[i];
  while (!running.empty()) {
    int status = 0;
    Shared::Job& job = *running.extract(wait(&status)).mapped();
    if (status == 0) continue;
    Fail(shared, job.seed,
         fmt::format("crashed ({})", WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "see above"));
    if (shared.failures < options.max_failures) running[StartJob(options, shared, job)] = &job;
  }
  Counts counts;
  for (const Shared::Job& job : shared.jobs) AddTo(counts, job.totals);
  fmt::print("{}trace {:016x}\n", Format(counts), shared.trace.load());
  if (shared.failures > 0)
    fmt::print("{} seeds failed. To watch one: rangewell-sim --replay SEED\n", shared.failures.load());
  return shared.failures > 0;
}

int Replay(uint64_t seed) {
  const RunResult result = RunSeed(seed, /*narrate=*/true);
  fmt::print("trace {:016x}\n{}\n", result.trace,
             result.violation.empty() ? "every promise held" : result.violation);
  return !result.violation.empty();
}

}  // namespace
}  // namespace rangewell::sim

int main(int argc, char** argv) {
  using namespace rangewell::sim;  // NOLINT(google-build-using-namespace)
  Options options;
  uint64_t replay = 0;
  CLI::App app("Runs Rangewell's real code on virtual time, under random faults, and checks its promises.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seeds", options.seeds, "How many seeds to run");
  app.add_option("--first", options.first, "The first of them");
  app.add_option("--jobs", options.jobs, "How many to run at once")
      ->check(CLI::Range(size_t{1}, Shared::kMaxJobs));
  app.add_option("--max-failures", options.max_failures, "Stop after this many have failed");
  const CLI::Option* replaying = app.add_option("--replay", replay, "Run just this seed, and tell its story");
  CLI11_PARSE(app, argc, argv);
  return *replaying ? Replay(replay) : RunMany(options);
}
