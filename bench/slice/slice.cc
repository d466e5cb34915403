#include "slice/slice.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "closed/comparison.h"
#include "common/clock.h"
#include "common/sandbox.h"
#include "common/usage.h"
#include "slice/client_process.h"

namespace rangewell::bench {
namespace {

constexpr double kPutDeadline = 30;  // The library's default.
constexpr double kGiveUpAfter = kPutDeadline + 5;

// One system's turn at the plan.
class Turn {
 public:
  Turn(const SlicePlan& plan, std::unique_ptr<SliceSystem> system)
      : plan_(plan), system_(std::move(system)) {}
  ~Turn() {
    for (const pid_t client : clients_) kill(client, SIGKILL);
    for (const pid_t client : clients_) waitpid(client, nullptr, 0);
  }

  Report Run() {
    for (uint32_t process = 0; process < plan_.processes; ++process) Fork(process);
    Progress(fmt::format("filling the pool with {} objects", plan_.first_objects));
    Await([&] { return totals_.processes_ready == plan_.processes; });

    Progress(fmt::format("running for {:.1f} s, of which {:.1f} s are warm-up", plan_.end, plan_.warm_up));
    totals_.zero = Now() + 0.1;
    double trial_end = plan_.warm_up / 4;
    system_->Tune([&] {
      const double trial_start = std::exchange(trial_end, trial_end + plan_.warm_up / 3);
      AwaitTime(trial_end);
      return ReadSpeed(trial_start, trial_end);
    });
    AwaitTime(plan_.warm_up);
    AddUsage(-1);
    AwaitTime(plan_.end);
    AddUsage(+1);
    SleepFor(0.1);  // For the clients to add up their counters.
    Await([&] {
      return Now() > totals_.zero + plan_.end + kGiveUpAfter ||
             std::ranges::all_of(state_.outcomes, [](auto& outcome) { return outcome.finished.load(); });
    });
    return Fields();
  }

 private:
  void Fork(uint32_t process) {
    clients_.push_back(MustCall(fork(), "start a client"));
    if (clients_.back() != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setsid();  // As each server does. The scheduler may share the processors out by session.
    try {
      const auto visit = system_->VisitHost(SlicePlan::HostOf(process));
      RunSliceClient(plan_, process, *system_->Connect(SlicePlan::HostOf(process)), state_);
    } catch (const std::exception& error) {
      fmt::print(stderr, "rangewell-bench: {}\n", error.what());
      _exit(1);  // Unwinding would stop the servers, which are the driver's.
    }
  }

  template <typename Condition>
  void Await(Condition condition) {
    for (; !condition(); SleepFor(0.005)) {
      const auto ended = [](pid_t client) { return waitpid(client, nullptr, WNOHANG) != 0; };
      if (std::erase_if(clients_, ended) > 0) throw std::runtime_error("a client's process ended early");
    }
  }

  void AwaitTime(double t) {
    Await([&] { return Now() >= totals_.zero + t; });
  }

  // The median of bytes a second, over the reads that were due between two times and have ended.
  double ReadSpeed(double from, double to) const {
    std::vector<double> speeds;
    for (size_t i = 0; i < plan_.calls.size(); ++i) {
      const SlicePlan::Call& call = plan_.calls[i];
      if (call.put || call.due < from || call.due >= to || !state_.outcomes[i].finished) continue;
      speeds.push_back(plan_.objects[call.object].read_bytes() / (state_.outcomes[i].end - call.due));
    }
    std::ranges::sort(speeds);
    return speeds.empty() ? 0 : speeds[speeds.size() / 2];
  }

  void AddUsage(int sign) {
    servers_cpu_seconds_ += sign * system_->ServersCpuSeconds();
    for (const pid_t client : clients_) clients_cpu_seconds_ += sign * CpuSeconds(client);
    own_cpu_seconds_ += sign * totals_.own_cpu_seconds;
    wire_bytes_ += sign * system_->WireBytes();
  }

  Report Fields() const {
    Costs costs{.seconds = plan_.end - plan_.warm_up,
                .cpu_seconds = servers_cpu_seconds_ + clients_cpu_seconds_ - own_cpu_seconds_,
                .wire_bytes = wire_bytes_ + totals_.shared_bytes,
                .local_bytes = totals_.shared_bytes_received,
                .lookups = totals_.lookups,
                .requests = totals_.requests};
    std::vector<Sample> reads, puts;
    std::vector<double> lags;
    std::map<std::string, int> causes;
    int wrong = 0;
    for (size_t i = 0; i < plan_.calls.size(); ++i) {
      const SlicePlan::Call& call = plan_.calls[i];
      const SliceState::Outcome& outcome = state_.outcomes[i];
      wrong += outcome.wrong;
      if (call.due < plan_.warm_up) continue;
      const Sample sample = (call.put ? puts : reads).emplace_back(SampleOf(call, outcome));
      if (call.put && sample.verdict == Verdict::kHit) costs.put_bytes += sample.bytes;
      if (!call.put) lags.push_back(outcome.start - call.due);
      if (sample.verdict != Verdict::kFailure) continue;
      ++causes[fmt::format("{} {}: {}", call.put ? "put" : "read", ToString(outcome.code),
                           outcome.code == Code::kOk ? "not by its deadline" : outcome.message.data())];
    }
    costs.replica_bytes = SlicePlan::kReplicas * costs.put_bytes;

    Report fields = Summarize(reads, costs);
    fields["wrong"] = wrong;
    fields["late"] =
        std::ranges::count(reads, true, &Sample::late) + std::ranges::count(puts, true, &Sample::late);
    fields["puts"] = puts.size();
    fields["put_failures"] = std::ranges::count(puts, Verdict::kFailure, &Sample::verdict);
    fields["put_p50_ms"] = Waits(puts).PercentileMs(50);
    fields["put_p99_ms"] = Waits(puts).PercentileMs(99);
    fields["retries"] = totals_.retries.load();
    fields["generator_lag_p99_ms"] = Waits(lags).PercentileMs(99);
    fields["client_cores"] = Ratio(clients_cpu_seconds_ - own_cpu_seconds_, costs.seconds);
    fields["server_cores"] = Ratio(servers_cpu_seconds_, costs.seconds);
    fields["benchmark_cores"] = Ratio(own_cpu_seconds_, costs.seconds);
    fields["failure_causes"] = Report::array();
    for (const auto& [cause, count] : causes)
      fields["failure_causes"].push_back({{"count", count}, {"cause", cause}});
    fields.update(system_->settings());
    return fields;
  }

  // Reads pick among objects that the pool has room for twice over, so no miss is a fair one.
  Sample SampleOf(const SlicePlan::Call& call, const SliceState::Outcome& outcome) const {
    const SlicePlan::Object& object = plan_.objects[call.object];
    const double deadline = call.put ? kPutDeadline : SlicePlan::kReadDeadline;
    const double wait = outcome.finished ? outcome.end - call.due : kGiveUpAfter;
    const bool answered = outcome.code == Code::kOk && wait <= deadline;
    return {.at = call.due - plan_.warm_up,
            .wait = wait,
            .deadline = deadline,
            .bytes = call.put ? object.size() : object.read_bytes(),
            .verdict = outcome.wrong ? Verdict::kWrong : (answered ? Verdict::kHit : Verdict::kFailure),
            .late = wait > deadline + kLateAfter};
  }

  const SlicePlan& plan_;
  const std::unique_ptr<SliceSystem> system_;
  SliceState state_{plan_};
  SliceState::Totals& totals_ = state_.totals();
  std::vector<pid_t> clients_;
  double servers_cpu_seconds_ = 0;
  double clients_cpu_seconds_ = 0;
  double own_cpu_seconds_ = 0;
  uint64_t wire_bytes_ = 0;
};

}  // namespace

Report Slice(const Options& options, const SliceOptions& slice) {
  if (!options.against.empty() && options.against != std::vector<std::string>{"floor"})
    throw std::invalid_argument("slice runs only --against floor");
  const SlicePlan plan(options, slice);
  if (!EnterNewNetwork()) {
    throw std::runtime_error(
        "slice needs network namespaces: run as root (in a container, with CAP_SYS_ADMIN and CAP_NET_ADMIN)");
  }

  Progress("starting rangewell");
  Report report = Turn(plan, StartSlicePool(plan)).Run();
  if (!options.against.empty()) {
    Progress("starting the floor");
    const Report floor = BesideRangewell(report, Turn(plan, StartSliceFloor(plan)).Run());
    report["against"]["floor"] = floor;
  }
  report["node_bytes"] = plan.node_bytes;
  report["client_processes"] = plan.processes;
  report["seed"] = options.seed;
  return report;
}

}  // namespace rangewell::bench
