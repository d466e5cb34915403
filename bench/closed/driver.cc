#include "closed/driver.h"

#include <unistd.h>

#include <algorithm>
#include <future>
#include <random>

#include "common/clock.h"
#include "common/contents.h"
#include "common/usage.h"

namespace rangewell::bench {
namespace {

constexpr int kLoaders = 8;
constexpr double kTickSeconds = 200e-6;  // An open loop starts all the reads that fell due in one tick.

}  // namespace

Costs CostsSoFar(const System& system) {
  thread_local std::ifstream devices = OpenWireCounters();
  Costs costs{.seconds = Now(), .wire_bytes = WireBytes(devices)};
  for (const pid_t pid : system.processes()) costs.cpu_seconds += CpuSeconds(pid);
  if (const auto counters = system.counters()) {
    costs.wire_bytes += SharedBytes(*counters);
    costs.local_bytes = counters->shared_bytes_received;
    costs.lookups = counters->lookups;
    costs.requests = counters->requests;
  }
  return costs;
}

Costs operator-(const Costs& after, const Costs& before) {
  return {.seconds = after.seconds - before.seconds,
          .cpu_seconds = after.cpu_seconds - before.cpu_seconds,
          .wire_bytes = after.wire_bytes - before.wire_bytes,
          .local_bytes = after.local_bytes - before.local_bytes,
          .lookups = after.lookups - before.lookups,
          .requests = after.requests - before.requests};
}

void Run::Append(const Run& later) {
  for (Sample sample : later.samples) {
    sample.at += costs.seconds;
    samples.push_back(sample);
  }
  busy_waits.insert(busy_waits.end(), later.busy_waits.begin(), later.busy_waits.end());
  buffer_wait_seconds += later.buffer_wait_seconds;
  costs.seconds += later.costs.seconds;
  costs.cpu_seconds += later.costs.cpu_seconds;
  costs.wire_bytes += later.costs.wire_bytes;
  costs.put_bytes += later.costs.put_bytes;
  costs.replica_bytes += later.costs.replica_bytes;
  costs.local_bytes += later.costs.local_bytes;
  costs.lookups += later.costs.lookups;
  costs.requests += later.costs.requests;
}

// One stretch of reading. It counts from the first read's start to the last one's end, so that every byte
// and every second of CPU belongs to a read that is counted.
class Driver::Measurement {
 public:
  Measurement(Driver& driver, int readers, double deadline)
      : driver_(driver),
        deadline_(deadline),
        checker_(driver.memory_, driver.system_.Delivered(driver.shape_), driver.nonce_,
                 driver.machine_.checker_cores),
        readers_(readers) {
    for (Reader& reader : readers_) reader.random.seed(driver.next_seed_++);
    before_ = CostsSoFar(driver.system_);
  }

  double start() const { return before_.seconds; }

  // Without a time when it was `due`, the read's wait counts from when it has a buffer. The reader goes on
  // reading `until` then.
  void Read(int index, std::optional<double> due, double until) {
    ++in_flight_;
    checker_.Borrow([=, this, asked = Now()](AnswerChecker::Slot slot) {
      const double now = Now();
      slot.object = Pick(readers_[index], slot.object, now - asked);
      driver_.system_.Read(index, slot.object, slot.buffer, [=, this](Code code) {
        const double ended = Now();
        checker_.Return(slot, Record(readers_[index], due.value_or(now), ended, code));
        if (ended < until) Read(index, std::nullopt, until);
        --in_flight_;
      });
    });
  }

  Run Finish() {
    while (in_flight_ > 0) SleepFor(kTickSeconds);
    Run run{.costs = CostsSoFar(driver_.system_) - before_};
    if (std::ranges::count(driver_.system_.processes(), getpid()) > 0) {
      run.costs.cpu_seconds -= checker_.CpuSeconds();
    }
    checker_.AwaitIdle();
    for (const Reader& reader : readers_) {
      run.samples.insert(run.samples.end(), reader.samples.begin(), reader.samples.end());
      run.busy_waits.insert(run.busy_waits.end(), reader.busy_waits.begin(), reader.busy_waits.end());
      run.buffer_wait_seconds += reader.buffer_wait_seconds;
    }
    return run;
  }

 private:
  struct Reader {
    std::mutex mutex;
    std::mt19937_64 random;
    std::deque<Sample> samples;  // They stay in place while the checker holds pointers to them.
    std::vector<double> busy_waits;
    double buffer_wait_seconds = 0;
  };

  uint32_t Pick(Reader& reader, uint32_t other_than, double buffer_wait) const {
    const std::lock_guard lock(reader.mutex);
    reader.buffer_wait_seconds += buffer_wait;
    while (true) {
      const uint32_t object = reader.random() % driver_.shape_.objects;
      if (object != other_than) return object;
    }
  }

  // Everything was stored and nothing is evicted, so no miss is a fair one.
  Sample* Record(Reader& reader, double began, double ended, Code code) const {
    const std::lock_guard lock(reader.mutex);
    if (code == Code::kBusy) reader.busy_waits.push_back(ended - began);
    return &reader.samples.emplace_back(
        Sample{.at = began - start(),
               .wait = ended - began,
               .deadline = deadline_,
               .bytes = driver_.shape_.read_bytes(),
               .verdict = code == Code::kOk ? Verdict::kHit : Verdict::kFailure,
               .late = ended - began > deadline_ + kLateAfter});
  }

  Driver& driver_;
  const double deadline_;
  AnswerChecker checker_;
  std::deque<Reader> readers_;
  std::atomic<size_t> in_flight_ = 0;
  Costs before_;
};

Driver::Driver(System& system, const Shape& shape, const Machine& machine, Buffer memory, uint64_t seed)
    : system_(system),
      shape_(shape),
      machine_(machine),
      memory_(memory),
      nonce_(NewNonce()),
      next_seed_(seed << 32) {}

void Driver::Load() {
  std::atomic<uint32_t> next = 0;
  std::vector<std::future<void>> loaders;
  for (int i = 0; i < kLoaders; ++i) {
    loaders.push_back(std::async(std::launch::async, [&] {
      std::vector<std::byte> contents;
      for (uint32_t object; (object = next++) < shape_.objects;) {
        contents.resize(shape_.object_bytes());
        Contents(nonce_, object).Fill(0, contents);
        system_.Load(object, contents);
      }
    }));
  }
  for (auto& loader : loaders) loader.get();
}

double Driver::WarmUp(int readers, double seconds, double deadline) {
  const Run run = ClosedLoop(readers, seconds, deadline);
  if (std::ranges::count(run.samples, Verdict::kWrong, &Sample::verdict) > 0) {
    throw std::runtime_error("a system returned wrong bytes while warming up");
  }
  return run.samples.size() / run.costs.seconds;
}

Run Driver::ClosedLoop(int readers, double seconds, double deadline) {
  Measurement measurement(*this, readers, deadline);
  for (int i = 0; i < readers; ++i) measurement.Read(i, std::nullopt, measurement.start() + seconds);
  SleepUntil(measurement.start() + seconds);
  return measurement.Finish();
}

Run Driver::OpenLoop(int readers, double reads_per_s, double seconds, double deadline) {
  Measurement measurement(*this, readers, deadline);
  std::vector<std::vector<double>> lags(readers);
  std::vector<std::jthread> threads;
  for (int i = 0; i < readers; ++i) {
    threads.emplace_back([&, i] {
      // On the systems' cores, the offered load would sag just when they are overloaded.
      RunOn(machine_.checker_cores);
      for (uint64_t n = i; n < reads_per_s * seconds; n += readers) {
        const double due = measurement.start() + n / reads_per_s;
        if (due > Now()) SleepUntil(due + kTickSeconds);
        lags[i].push_back(Now() - due);
        measurement.Read(i, due, 0);
      }
    });
  }
  threads.clear();
  Run run = measurement.Finish();
  for (const std::vector<double>& some : lags) std::ranges::copy(some, back_inserter(run.lags));
  return run;
}

}  // namespace rangewell::bench
