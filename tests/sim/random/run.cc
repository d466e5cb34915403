#include "random/run.h"

#include "check/recovery.h"
#include "random/faults.h"
#include "random/workload.h"

namespace rangewell::sim {
namespace {

// Leases allow for clocks whose rates differ by a tenth.
constexpr int64_t kMostDriftPpm = 40'000;

PoolShape RandomShape(Dice& dice, bool large) {
  PoolShape shape;
  shape.nodes = dice.Between(2, 6);
  shape.metas = dice.Percent(10) ? 1 : dice.Between(2, 3);
  shape.spare_metas = dice.Percent(30);
  shape.clients = dice.Between(2, 6);
  shape.domains = dice.Percent(25) ? dice.Between(2, shape.nodes) : 0;
  shape.loops = dice.Between(1, 3);
  shape.replicas = std::min<uint32_t>(dice.Percent(75) ? 2 : dice.Between(1, 3),
                                      shape.domains ? shape.domains : shape.nodes);
  shape.shards = dice.Magnitude(1, 16);
  if (dice.Percent(35))
    shape.node_memory = dice.Between(Workload::kLargestObject, 2 * Workload::kLargestObject);
  shape.drift_ppm = dice.Percent(60) ? kMostDriftPpm : 0;
  shape.network = {.latency = dice.Magnitude(20us, 2ms),
                   .link_bytes_per_second = dice.Magnitude(2'000'000, 10'000'000'000),
                   .socket_buffer = dice.Magnitude(4 << 10, 256 << 10),
                   .short_percent = dice.Percent(50) ? dice.Between(1, 30) : 0};
  if (large) {
    shape.node_memory = PoolShape().node_memory;
    shape.network.link_bytes_per_second = 1'000'000'000;
    shape.network.socket_buffer = 512 << 10;
  }
  return shape;
}

std::map<std::string, uint64_t> Count(Simulation& simulation, const Faults& faults) {
  const Truth& truth = simulation.truth();
  std::map<std::string, uint64_t> counts = {{"seeds", 1},
                                            {"events", simulation.scheduler().events()},
                                            {"virtual seconds", simulation.now() / 1s},
                                            {"calls", simulation.calls().size()},
                                            {"faults", faults.struck()},
                                            {"takeovers", truth.takeovers()},
                                            {"repairs", truth.repairs()},
                                            {"retirements", truth.retirements()},
                                            {"evictions", truth.evictions()}};
  for (const Call& call : simulation.calls()) {
    if (call.ended()) ++counts[fmt::format("{}: {}", call.verb(), ToString(call.status.code()))];
  }
  return counts;
}

}  // namespace

RunResult RunSeed(uint64_t seed, bool narrate) {
  Dice shape_dice(~seed);
  const bool large = seed % 100 == 0;  // Such a run costs as much as twenty others.
  Simulation simulation(seed, RandomShape(shape_dice, large));
  if (narrate) simulation.Narrate();
  Dice& dice = simulation.dice();
  Scheduler& scheduler = simulation.scheduler();
  Workload workload(simulation, large);
  Faults faults(simulation);
  try {
    simulation.AwaitServing();
    const Duration span = dice.Between(8s, 40s);
    const Instant start = simulation.now();
    std::vector<Instant> moments = workload.Plan(kLeastCalls, span);
    for (uint64_t crowds = dice.Below(3); crowds > 0; --crowds) {
      scheduler.At(moments.emplace_back(start + dice.Between(0s, span)), [&] { workload.Crowd(); });
    }
    // Most faults strike just after a change or another fault has begun, while it is half done.
    for (uint64_t count = kLeastFaults + dice.Magnitude(1, 16) - 1; count > 0; --count) {
      const Instant when = dice.Percent(30) || moments.empty()
                               ? start + dice.Between(0s, span)
                               : dice.Pick(moments) + dice.Magnitude(50us, 50ms);
      scheduler.At(when, [&] { faults.Strike(); });
      moments.insert(moments.end(), {when, when + dice.Between(0s, 3s), when + dice.Between(1900ms, 2600ms)});
    }
    simulation.RunFor(std::max(span, *std::ranges::max_element(moments) - start) + 1s);
    simulation.RunUntil([&] { return faults.over(); });
    simulation.AwaitCalls();
    CheckRecovery(simulation, workload.least_sizes());
  } catch (const std::exception& error) {
    simulation.violations().Add("{}", error.what());
  }
  return {simulation.violations().first(), scheduler.trace(), Count(simulation, faults)};
}

}  // namespace rangewell::sim
