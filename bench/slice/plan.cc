#include "slice/plan.h"

#include <random>
#include <stdexcept>

namespace rangewell::bench {
namespace {

constexpr double kReadsPerPut = 250.0 / 12;
constexpr double kSettleSeconds = 1;  // An object is not read until this long after its put was due.

}  // namespace

SlicePlan::SlicePlan(const Options& options, const SliceOptions& slice)
    : node_bytes(slice.node_bytes.value_or(options.Scaled(5'000'000'000))),
      largest_object(options.Scaled(400'000'000, 1'000'000)),
      processes(kLoadedHosts * slice.processes_per_host),
      warm_up(std::min(6.0, options.seconds.value_or(60))),
      end(warm_up + options.seconds.value_or(60)) {
  if (node_bytes < 4 * largest_object)
    throw std::invalid_argument("the nodes must hold four of the largest objects: lower --scale too");
  std::mt19937_64 random(options.seed);
  const auto uniform = [&] { return std::uniform_real_distribution()(random); };
  const auto add_object = [&] {
    objects.push_back({static_cast<uint64_t>(largest_object * std::pow(10, -uniform()) / kLayers)});
    return objects.back().size();
  };

  const uint64_t capacity = kHosts * node_bytes / kReplicas;
  for (uint64_t stored = 0; stored < capacity;) stored += add_object();
  first_objects = objects.size();

  // Reads pick from [oldest, settled): the newest settled objects that fill half of the pool.
  std::vector<double> put_due(first_objects, -kSettleSeconds);
  uint32_t oldest = 0, settled = 0;
  uint64_t readable_bytes = 0;
  std::exponential_distribution gap(slice.reads_per_s * (1 + 1 / kReadsPerPut));
  for (double due = gap(random); due < end; due += gap(random)) {
    while (settled < objects.size() && put_due[settled] + kSettleSeconds <= due)
      readable_bytes += objects[settled++].size();
    while (readable_bytes > capacity / 2) readable_bytes -= objects[oldest++].size();

    Call& call = calls.emplace_back(Call{.due = due, .process = static_cast<uint32_t>(random() % processes)});
    call.put = uniform() * (1 + kReadsPerPut) < 1;
    call.object = call.put ? objects.size() : oldest + random() % (settled - oldest);
    if (!call.put) continue;
    add_object();
    put_due.push_back(due);
  }
}

}  // namespace rangewell::bench
