#include "closed/write.h"

#include <fmt/format.h>

#include <cstring>
#include <future>

#include "closed/driver.h"
#include "closed/floor.h"
#include "closed/rangewell.h"
#include "common/clock.h"
#include "common/contents.h"

namespace rangewell::bench {
namespace {

constexpr double kRunSeconds = 10;
constexpr int kWriters = 16;
constexpr int kReplicas = 2;

// Each writer stores the same buffer under new keys, so that making contents takes none of the time.
class Writers {
 public:
  Writers(System& system, const Shape& shape, const std::vector<std::vector<std::byte>>& contents)
      : system_(system), shape_(shape), contents_(contents) {}

  // Goes on until `seconds` have passed and the system has taken `objects` in all.
  Run Measure(double seconds, uint32_t objects = 0) {
    const Costs before = CostsSoFar(system_);
    std::vector<std::future<std::vector<Sample>>> writers;
    for (const std::vector<std::byte>& contents : contents_) {
      writers.push_back(std::async(std::launch::async, [&] {
        std::vector<Sample> samples;
        for (double began; (began = Now()) < before.seconds + seconds || next_ < objects;) {
          system_.Load(next_++, contents);
          samples.push_back({.wait = Now() - began});
        }
        return samples;
      }));
    }
    Run run;
    for (auto& writer : writers) std::ranges::copy(writer.get(), back_inserter(run.samples));
    run.costs = CostsSoFar(system_) - before;
    run.costs.put_bytes = run.samples.size() * shape_.object_bytes();
    run.costs.replica_bytes = kReplicas * run.costs.put_bytes;
    return run;
  }

  // Stores one more object from each writer in turn, and reads its prefixes back. Returns how many differ.
  int CountWrong() {
    int wrong = 0;
    std::vector<std::byte> answer(shape_.read_bytes());
    for (const std::vector<std::byte>& contents : contents_) {
      system_.Load(next_, contents);
      std::promise<Code> read;
      system_.Read(0, next_++, answer, [&](Code code) { read.set_value(code); });
      bool right = read.get_future().get() == Code::kOk;
      for (uint64_t layer = 0; layer < shape_.layers; ++layer) {
        right &= std::memcmp(&answer[layer * shape_.prefix_bytes], &contents[layer * shape_.layer_bytes],
                             shape_.prefix_bytes) == 0;
      }
      wrong += !right;
    }
    return wrong;
  }

 private:
  System& system_;
  const Shape shape_;
  const std::vector<std::vector<std::byte>>& contents_;
  std::atomic<uint32_t> next_ = 0;
};

Report Fields(const Run& run) {
  const Waits waits(run.samples);
  return {{"puts", run.samples.size()},
          {"gb_per_s", Ratio(run.costs.put_bytes / 1e9, run.costs.seconds)},
          {"p50_ms", waits.PercentileMs(50)},
          {"p99_ms", waits.PercentileMs(99)},
          {"cpu_s_per_gb", Ratio(run.costs.cpu_seconds, run.costs.put_bytes / 1e9)},
          {"wire_ratio", Ratio(run.costs.wire_bytes, run.costs.replica_bytes)}};
}

}  // namespace

Report Write(const Options& options, const ClosedOptions& closed) {
  const Machine machine = ClaimMachine();
  const Deployment deployment = Deploy(kLargeLayerBytes, 1, machine, options, closed);
  const Shape& shape = deployment.shape;
  std::vector<std::vector<std::byte>> contents(closed.readers.empty() ? options.Scaled(kWriters)
                                                                      : closed.readers.back());
  for (auto& buffer : contents) {
    buffer.resize(shape.object_bytes());
    Contents(NewNonce(), 0).Fill(0, buffer);
  }

  const uint64_t node_bytes = Rangewell::RoomyNodeBytes(deployment);
  Rangewell rangewell(deployment, node_bytes);
  const std::unique_ptr<System> floor = StartFloor(deployment, kReplicas);
  std::array<Writers, 2> writers = {Writers(rangewell, shape, contents), Writers(*floor, shape, contents)};
  Progress("filling the pool");
  for (Writers& each : writers) each.Measure(0, deployment.nodes * node_bytes / shape.object_bytes());

  std::array<Run, 2> totals;
  for (int round = 0; round < closed.rounds; ++round) {
    for (size_t i = 0; i < writers.size(); ++i) {
      const Run run = writers[i].Measure(options.seconds.value_or(kRunSeconds));
      Progress(fmt::format("{:10} {}", i == 0 ? "rangewell" : "floor", Fields(run).dump()));
      totals[i].Append(run);
    }
  }

  Report report = Fields(totals[0]);
  report["wrong"] = writers[0].CountWrong();
  report["against"]["floor"] = Fields(totals[1]);
  report["against"]["floor"]["wrong"] = writers[1].CountWrong();
  report["write_ratio"] = Ratio(report["gb_per_s"], report["against"]["floor"]["gb_per_s"]);
  report["node_memory_mib"] = node_bytes >> 20;
  report["node_resident_peak_mib"] = rangewell.PeakNodeBytes() >> 20;
  return report;
}

}  // namespace rangewell::bench
