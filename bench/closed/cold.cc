#include "closed/cold.h"

#include <fmt/format.h>
#include <unistd.h>

#include <future>

#include "closed/driver.h"
#include "closed/systems/rangewell.h"
#include "common/clock.h"
#include "common/contents.h"
#include "common/usage.h"

namespace rangewell::bench {
namespace {

constexpr double kRunSeconds = 10;
constexpr int kWorkers = 16;

uint64_t BytesPerWorker(const Shape& shape) {
  return shape.object_bytes() + AnswerChecker::SlotBytes(shape.prefixes());
}

// A thread that puts a new object, reads it once, and starts again.
class Worker {
 public:
  Worker(System& system, const Deployment& deployment, Buffer memory, int index)
      : system_(system),
        deployment_(deployment),
        index_(index),
        contents_(memory.first(shape_.object_bytes())),
        answer_(memory.subspan(shape_.object_bytes(), shape_.read_bytes())),
        next_(index) {}

  // Goes on until `until`, and until it has stored `objects` since it was made.
  void Work(double start, double until, uint32_t objects) {
    reads.clear();
    put_waits.clear();
    own_cpu_seconds = 0;
    Uncounted([&] { MakeContents(next_); });
    while (Now() < until || stored_ < objects) {
      const uint32_t object = next_;
      const double began = Now();
      system_.Load(object, contents_);
      put_waits.push_back(Now() - began);
      ++stored_;
      // A worker keeps to numbers that displace only its own objects.
      next_ += shape_.objects / 2;
      // Done before the read, this also pushes the last of the put out of the processor's caches.
      Uncounted([&] { MakeContents(next_); });
      Read(object, start);
    }
  }

  std::vector<Sample> reads;
  std::vector<double> put_waits;
  double own_cpu_seconds = 0;

 private:
  template <typename Work>
  void Uncounted(Work work) {
    own_cpu_seconds -= ThreadCpuSeconds();
    work();
    own_cpu_seconds += ThreadCpuSeconds();
  }

  // Only the bytes that will be read are made anew.
  void MakeContents(uint32_t object) {
    for (uint64_t at = 0; at < contents_.size(); at += shape_.layer_bytes) {
      Contents(nonce_, object).Fill(at, contents_.subspan(at, shape_.prefix_bytes));
    }
  }

  void Read(uint32_t object, double start) {
    const double deadline = deployment_.deadline.count();
    const auto ended = std::make_shared<std::promise<std::pair<Code, double>>>();
    const double began = Now();
    system_.Read(index_, object, answer_, [ended](Code code) { ended->set_value({code, Now()}); });
    const auto [code, end] = ended->get_future().get();
    Verdict verdict = code == Code::kOk ? Verdict::kHit : Verdict::kFailure;
    Uncounted([&] {
      const Range prefixes = shape_.prefixes();
      if (verdict == Verdict::kHit && !Contents(nonce_, object).Matches({&prefixes, 1}, answer_))
        verdict = Verdict::kWrong;
    });
    reads.push_back({.at = began - start,
                     .wait = end - began,
                     .deadline = deadline,
                     .bytes = answer_.size(),
                     .verdict = verdict,
                     .late = end - began > deadline + kLateAfter});
  }

  System& system_;
  const Deployment& deployment_;
  const Shape& shape_ = deployment_.shape;
  const int index_;
  const Buffer contents_;
  const Buffer answer_;
  const uint64_t nonce_ = NewNonce();
  uint32_t next_;
  uint32_t stored_ = 0;
};

class Entrant {
 public:
  Entrant(std::string name, const Deployment& deployment, const SharedMemory& memory)
      : name_(std::move(name)), deployment_(deployment), system_(StartSystem(name_, deployment, memory)) {
    const uint64_t each = BytesPerWorker(deployment.shape);
    for (int i = 0; i < deployment.readers; ++i)
      workers_.emplace_back(*system_, deployment, memory.bytes().subspan(i * each, each), i);
    const uint64_t capacity = deployment.nodes * Rangewell::RoomyNodeBytes(deployment) / deployment.copies;
    WarmUp(0, capacity / deployment.shape.object_bytes() / deployment.readers + 1);
  }

  void Tune(double seconds) {
    system_->Tune([&] { return WarmUp(seconds); });
  }

  void Measure(double seconds) {
    const Run run = Work(seconds, 0);
    for (const Worker& worker : workers_) std::ranges::copy(worker.put_waits, back_inserter(put_waits_));
    const Report fields = Summarize(run.samples, run.costs);
    Report& row = runs_.emplace_back();
    for (const char* field : {"reads_per_s", "p50_ms", "p99_ms", "cpu_s_per_gb", "failures", "wrong"}) {
      row[field] = fields[field];
    }
    Progress(fmt::format("{:10} {}", name_, row.dump()));
    total_.Append(run);
  }

  Report Fields() const {
    Report fields = Summarize(total_.samples, total_.costs);
    if (!system_->counters()) fields["lookups_per_read"] = fields["requests_per_read"] = nullptr;
    fields["put_p50_ms"] = Waits(put_waits_).PercentileMs(50);
    fields["put_p99_ms"] = Waits(put_waits_).PercentileMs(99);
    fields["runs"] = runs_;
    fields.update(system_->settings());
    return fields;
  }

  const std::string& name() const { return name_; }

 private:
  // Returns objects a second.
  double WarmUp(double seconds, uint32_t objects_each = 0) {
    const Run run = Work(seconds, objects_each);
    if (std::ranges::count(run.samples, Verdict::kWrong, &Sample::verdict) > 0) {
      throw std::runtime_error(name_ + " returned wrong bytes while warming up");
    }
    return run.samples.size() / run.costs.seconds;
  }

  Run Work(double seconds, uint32_t objects_each) {
    const Costs before = CostsSoFar(*system_);
    std::vector<std::future<void>> threads;
    for (Worker& worker : workers_) {
      threads.push_back(std::async(
          std::launch::async, [&] { worker.Work(before.seconds, before.seconds + seconds, objects_each); }));
    }
    for (auto& thread : threads) thread.get();
    Run run{.costs = CostsSoFar(*system_) - before};
    const bool clients_are_here = std::ranges::count(system_->processes(), getpid()) > 0;
    for (const Worker& worker : workers_) {
      std::ranges::copy(worker.reads, back_inserter(run.samples));
      if (clients_are_here) run.costs.cpu_seconds -= worker.own_cpu_seconds;
    }
    run.costs.put_bytes = run.samples.size() * deployment_.shape.object_bytes();
    run.costs.replica_bytes = deployment_.copies * run.costs.put_bytes;
    return run;
  }

  const std::string name_;
  const Deployment& deployment_;
  const std::unique_ptr<System> system_;
  std::deque<Worker> workers_;
  Run total_;
  std::vector<double> put_waits_;
  Report runs_ = Report::array();
};

}  // namespace

Report Cold(const Options& options, const ClosedOptions& closed) {
  const Machine machine = ClaimMachine();
  const int workers = closed.readers.empty() ? options.Scaled(kWorkers) : closed.readers.back();
  Deployment deployment = Deploy(kLargeLayerBytes, workers, machine, options, closed);
  deployment.copies = 2;
  // Two places for each worker, spread evenly over the nodes.
  deployment.shape.objects = 2 * ((workers + deployment.nodes - 1) / deployment.nodes * deployment.nodes);
  const SharedMemory memory(workers * BytesPerWorker(deployment.shape));
  const double seconds = options.seconds.value_or(kRunSeconds);

  std::deque<Entrant> entrants;
  Report against = Report::object();
  entrants.emplace_back("rangewell", deployment, memory);
  for (const std::string& name : options.against) {
    if (name != "floor" && name != "redis" && name != "mooncake")
      throw std::invalid_argument("cold runs --against floor, redis and mooncake, not " + name);
    Progress("starting and filling " + name);
    try {
      entrants.emplace_back(name, deployment, memory);
    } catch (const std::runtime_error& error) {
      Progress(fmt::format("{} is left out: {}", name, error.what()));
      against[name] = {{"not_run", error.what()}};
    }
  }
  for (Entrant& entrant : entrants) entrant.Tune(std::min(1.5, seconds));
  for (int round = 0; round < closed.rounds; ++round) {
    for (Entrant& entrant : entrants) entrant.Measure(seconds);
  }

  Report report = entrants.front().Fields();
  for (size_t i = 1; i < entrants.size(); ++i) {
    against[entrants[i].name()] = BesideRangewell(report, entrants[i].Fields());
  }
  report["against"] = against;
  report["readers"] = workers;
  report["cores"] = machine.system_cores.size();
  return report;
}

}  // namespace rangewell::bench
