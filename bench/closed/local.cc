#include "closed/local.h"

#include <fmt/format.h>

#include "closed/systems/rangewell.h"
#include "closed/writers.h"

namespace rangewell::bench {
namespace {

constexpr double kRunSeconds = 10;

// A pool of one node, and its one client.
struct Side {
  Side(const Deployment& deployment, const Machine& machine, Buffer memory, const Writers::Buffers& contents,
       uint64_t seed)
      : name(deployment.on_nodes_host ? "shared" : "sockets"),
        system(deployment, deployment.shape.data_bytes() * 5 / 4 + deployment.shape.object_bytes()),
        driver(system, deployment.shape, machine, memory, seed),
        writers(system, deployment, contents, deployment.shape.objects) {
    driver.Load();
  }

  Report Fields() {
    Report fields = Summarize(reads.samples, reads.costs);
    const Report of_puts = Writers::Fields(puts);
    for (const std::string field : {"gb_per_s", "p50_ms", "p99_ms", "cpu_s_per_gb"})
      fields["put_" + field] = of_puts[field];
    fields["wrong"] = fields["wrong"].get<int>() + writers.CountWrong();
    fields["runs"] = runs;
    return fields;
  }

  void NoteRun(const char* kind, const Report& fields) {
    runs.push_back({{"kind", kind}, {"p50_ms", fields["p50_ms"]}, {"cpu_s_per_gb", fields["cpu_s_per_gb"]}});
    Progress(fmt::format("{:10} {}", name, runs.back().dump()));
  }

  const char* name;
  Rangewell system;
  Driver driver;
  Writers writers;
  Run reads;
  Run puts;
  Report runs = Report::array();
};

}  // namespace

Report Local(const Options& options, const ClosedOptions& closed) {
  const Machine machine = ClaimMachine();
  Deployment deployment = Deploy(kLargeLayerBytes, 1, machine, options, closed);
  deployment.nodes = deployment.replicas = 1;
  const Shape& shape = deployment.shape;
  const SharedMemory memory((2 + machine.checker_cores.size()) * AnswerChecker::SlotBytes(shape.prefixes()));
  const Writers::Buffers contents = Writers::NewContents(1, shape);
  const double seconds = options.seconds.value_or(kRunSeconds);
  const double deadline = deployment.deadline.count();

  Progress("filling two pools");
  std::deque<Side> sides;
  for (const bool shared : {true, false}) {
    deployment.on_nodes_host = shared;
    sides.emplace_back(deployment, machine, memory.bytes(), contents, options.seed);
  }

  // All the reads come first, because the puts evict what they read.
  for (int round = 0; round < closed.rounds; ++round) {
    for (Side& side : sides) {
      side.driver.WarmUp(1, std::min(1.0, seconds / 2), deadline);
      const Run run = side.driver.ClosedLoop(1, seconds, deadline);
      side.NoteRun("read", Summarize(run.samples, run.costs));
      side.reads.Append(run);
    }
  }
  for (Side& side : sides) side.writers.Measure(0, shape.objects * 3 / 2 + 2);  // Until the node evicts.
  for (int round = 0; round < closed.rounds; ++round) {
    for (Side& side : sides) {
      const Run run = side.writers.Measure(seconds);
      side.NoteRun("put", Writers::Fields(run));
      side.puts.Append(run);
    }
  }

  Report report = sides[0].Fields();
  Report sockets = sides[1].Fields();
  sockets.erase("against");
  report["read_cpu_ratio"] = Ratio(report["cpu_s_per_gb"], sockets["cpu_s_per_gb"]);
  report["put_cpu_ratio"] = Ratio(report["put_cpu_s_per_gb"], sockets["put_cpu_s_per_gb"]);
  report["against"]["sockets"] = sockets;
  return report;
}

}  // namespace rangewell::bench
