#include "closed/comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "closed/driver.h"
#include "closed/systems/floor.h"
#include "closed/systems/mooncake.h"
#include "closed/systems/rangewell.h"
#include "closed/systems/redis.h"
#include "common/coding.h"

namespace rangewell::bench {
namespace {

constexpr double kRunSeconds = 10;

// A buffer for each reader, as many again while their answers are checked, and room to stage one object.
uint64_t MemoryBytes(const Deployment& deployment, const Machine& machine, const Options& options) {
  const Shape& shape = deployment.shape;
  const bool whole = std::ranges::count(options.against, "whole") > 0;
  const uint64_t slot = AnswerChecker::SlotBytes(whole ? Range{0, shape.object_bytes()} : shape.prefixes());
  return std::max(shape.object_bytes(), (2 * deployment.readers + machine.checker_cores.size()) * slot);
}

struct Entrant {
  std::string name;
  std::unique_ptr<System> system;
  std::unique_ptr<Driver> driver;
  Run reported;
  Report runs = Report::array();
  int tuned_for = 0;  // Readers.

  void Measure(int readers, double seconds, double deadline, bool report) {
    // Placements have expired and windows have shrunk while the others had their turns.
    const auto warm_up = [&] { return driver->WarmUp(readers, std::min(1.0, seconds / 2), deadline); };
    warm_up();
    if (std::exchange(tuned_for, readers) != readers) system->Tune(warm_up);
    const Run run = driver->ClosedLoop(readers, seconds, deadline);
    const Report fields = Summarize(run.samples, run.costs);
    Report row = {{"readers", readers}};
    for (const char* field : {"reads_per_s", "p50_ms", "p99_ms", "cpu_s_per_gb", "failures", "wrong"}) {
      row[field] = fields[field];
    }
    Progress(fmt::format("{:10} {}", name, row.dump()));
    runs.push_back(row);
    if (report) reported.Append(run);
  }

  Report Fields(int readers) const {
    Report fields = Summarize(reported.samples, reported.costs);
    if (!system->counters()) fields["lookups_per_read"] = fields["requests_per_read"] = nullptr;
    fields["waiting_for_checks"] = Ratio(reported.buffer_wait_seconds, readers * reported.costs.seconds);
    fields["runs"] = runs;
    fields.update(system->settings());
    return fields;
  }
};

Report Compare(uint64_t layer_bytes, int usual_readers, const Options& options, const ClosedOptions& closed) {
  const Machine machine = ClaimMachine();
  const std::vector<int> loads = closed.readers.empty() ? std::vector{usual_readers} : closed.readers;
  const Deployment deployment = Deploy(layer_bytes, std::ranges::max(loads), machine, options, closed);
  const SharedMemory memory(MemoryBytes(deployment, machine, options));

  std::vector<std::string> names = options.against;
  names.insert(names.begin(), "rangewell");
  std::vector<Entrant> entrants;
  Report against = Report::object();
  for (const std::string& name : names) {
    Progress(fmt::format("starting {} with {} objects", name, deployment.shape.objects));
    try {
      Entrant entrant{name, StartSystem(name, deployment, memory)};
      entrant.driver =
          std::make_unique<Driver>(*entrant.system, deployment.shape, machine, memory.bytes(), options.seed);
      entrant.driver->Load();
      entrants.push_back(std::move(entrant));
    } catch (const std::runtime_error& error) {
      if (name == "rangewell") throw;
      Progress(fmt::format("{} is left out: {}", name, error.what()));
      against[name] = {{"not_run", error.what()}};
    }
  }

  for (int round = 0; round < closed.rounds; ++round) {
    for (const int& readers : loads) {
      for (Entrant& entrant : entrants) {
        entrant.Measure(readers, options.seconds.value_or(kRunSeconds), deployment.deadline.count(),
                        &readers == &loads.back());
      }
    }
  }

  Report report = entrants.front().Fields(loads.back());
  for (const Entrant& other : std::span(entrants).subspan(1)) {
    against[other.name] = BesideRangewell(report, other.Fields(loads.back()));
  }
  report["against"] = against;
  report["readers"] = loads.back();
  report["cores"] = machine.system_cores.size();
  report["node_threads"] = deployment.node_threads;
  report["own_network"] = machine.own_network;
  return report;
}

}  // namespace

std::unique_ptr<System> StartSystem(const std::string& name, const Deployment& deployment,
                                    const SharedMemory& memory) {
  if (name == "rangewell" && deployment.coded) return StartCoded(deployment);
  if (name == "rangewell")
    return std::make_unique<Rangewell>(deployment, Rangewell::RoomyNodeBytes(deployment));
  if (name == "floor") return StartFloor(deployment);
  if (name == "redis") return StartRedis(deployment);
  if (name == "mooncake") return StartMooncake(deployment, memory);
  if (name == "python") return StartFromPython(deployment, memory);
  if (name == "whole") return StartWholeObjects(deployment);
  if (name == "blocks") return StartObjectPerBlock(deployment);
  throw std::invalid_argument("--against takes floor, redis, mooncake, python, whole and blocks, not " +
                              name);
}

Report BesideRangewell(const Report& rangewell, Report other) {
  other.erase("against");
  for (const std::string field : {"reads_per_s", "p50_ms", "p99_ms", "cpu_s_per_gb", "put_p50_ms"}) {
    if (other.contains(field)) other["rangewell_over_" + field] = Ratio(rangewell[field], other[field]);
  }
  return other;
}

Deployment Deploy(uint64_t layer_bytes, int readers, const Machine& machine, const Options& options,
                  const ClosedOptions& closed) {
  constexpr uint64_t kLayers = 80;
  constexpr uint64_t kDataBytes = uint64_t{5} << 30;
  if (options.bf16()) layer_bytes = InWholePages(layer_bytes);
  return {.shape = {.objects = static_cast<uint32_t>(options.Scaled(kDataBytes / (kLayers * layer_bytes), 2)),
                    .layers = kLayers,
                    .layer_bytes = layer_bytes,
                    .prefix_bytes = layer_bytes * 3 / 10},
          .nodes = 4,
          .node_threads = closed.node_threads > 0 ? closed.node_threads : DefaultNodeThreads(machine),
          .readers = readers,
          .coded = options.coded()};
}

Report Full(const Options& options, const ClosedOptions& closed) {
  return Compare(kLargeLayerBytes, options.Scaled(16), options, closed);
}

Report Storm(const Options& options, const ClosedOptions& closed) {
  return Compare(kSmallLayerBytes, options.Scaled(kStormReaders), options, closed);
}

Report Single(const Options& options, const ClosedOptions& closed) {
  return Compare(kLargeLayerBytes, 1, options, closed);
}

}  // namespace rangewell::bench
