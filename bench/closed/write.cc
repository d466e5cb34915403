#include "closed/write.h"

#include <fmt/format.h>

#include "closed/systems/floor.h"
#include "closed/systems/rangewell.h"
#include "closed/writers.h"

namespace rangewell::bench {
namespace {

constexpr double kRunSeconds = 10;
constexpr int kWriters = 16;

}  // namespace

Report Write(const Options& options, const ClosedOptions& closed) {
  const Machine machine = ClaimMachine();
  Deployment deployment = Deploy(kLargeLayerBytes, 1, machine, options, closed);
  deployment.copies = 2;
  const Shape& shape = deployment.shape;
  const Writers::Buffers contents =
      Writers::NewContents(closed.readers.empty() ? options.Scaled(kWriters) : closed.readers.back(), shape);
  const double seconds = options.seconds.value_or(kRunSeconds);

  const uint64_t node_bytes = Rangewell::RoomyNodeBytes(deployment);
  Rangewell rangewell(deployment, node_bytes);
  const std::unique_ptr<System> floor = StartFloor(deployment);
  std::array<Writers, 2> writers = {Writers(rangewell, deployment, contents),
                                    Writers(*floor, deployment, contents)};
  Progress("filling the pool");
  for (Writers& each : writers) each.Measure(0, deployment.nodes * node_bytes / shape.object_bytes());
  floor->Tune([&] {
    const Run trial = writers[1].Measure(std::min(1.5, seconds));
    return trial.costs.put_bytes / trial.costs.seconds;
  });

  std::array<Run, 2> totals;
  for (int round = 0; round < closed.rounds; ++round) {
    for (size_t i = 0; i < writers.size(); ++i) {
      const Run run = writers[i].Measure(seconds);
      Progress(fmt::format("{:10} {}", i == 0 ? "rangewell" : "floor", Writers::Fields(run).dump()));
      totals[i].Append(run);
    }
  }

  Report report = Writers::Fields(totals[0]);
  report["wrong"] = writers[0].CountWrong();
  report["against"]["floor"] = Writers::Fields(totals[1]);
  report["against"]["floor"].update(floor->settings());
  report["against"]["floor"]["wrong"] = writers[1].CountWrong();
  report["write_ratio"] = Ratio(report["gb_per_s"], report["against"]["floor"]["gb_per_s"]);
  report["node_memory_mib"] = node_bytes >> 20;
  report["node_resident_peak_mib"] = rangewell.PeakNodeBytes() >> 20;
  return report;
}

}  // namespace rangewell::bench
