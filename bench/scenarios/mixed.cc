// Small reads, first alone and then beside large reads and puts that fill half of each link.
#include <algorithm>

#include "scenarios/scenario.h"
#include "scenarios/traffic.h"

namespace rangewell::bench {
namespace {

constexpr uint64_t kBulkBytes = 40'000'000;
constexpr uint32_t kObjectsPerChain = 100;
constexpr uint64_t kSmallObjectBytes = 1667 * kLayers;  // Of which 30% is 40 KB.
constexpr double kSmallReadsPerHost = 100;

// The small reads run alone for a quarter of the time, and so beside bulk for 60 s by default.
double BulkFrom(const Workload& workload) { return workload.warm_up + (workload.end - workload.warm_up) / 4; }

Workload Plan(const Options& options, const Tuning& tuning) {
  Workload workload = EmptyWorkload(options, tuning, {.nodes = 8, .node_bytes = 1 << 30, .link_mbit = 1000});
  workload.end += (workload.end - workload.warm_up) / 3;
  const PoolShape& pool = workload.pool;
  Random random(options.seed);

  // Reads and puts each fill a quarter. What stays on its own host crosses no link, so there is more of both.
  const double hosts = pool.nodes;
  const double transfers_per_s =
      hosts * (pool.link_mbit > 0 ? pool.link_mbit : 1000) * 1e6 / 8 / 4 / kBulkBytes;
  Traffic bulk{.name = "bulk",
               .clients = pool.nodes,
               .smallest = kBulkBytes,
               .largest = kBulkBytes,
               .prefix = 1,
               .reads_per_s = transfers_per_s / (1 - pool.replicas / hosts),
               .puts_per_s = transfers_per_s / (pool.replicas - 1),
               .read_deadline = 10,
               .from = BulkFrom(workload),
               .readable_after = 5};
  bulk.FillPool(pool);
  bulk.read_bytes /= 2;  // With a few dozen objects to a node, eviction is too coarse to spare a whole half.
  // The chains are few and read evenly, so that each is read again before the large puts can evict it.
  Traffic chains = bulk;
  chains.name = "chain";
  chains.smallest = chains.largest = kBulkBytes / kObjectsPerChain;
  chains.uniform_keys = true;
  chains.objects_per_read = kObjectsPerChain;
  chains.puts_per_s = 0;
  chains.stored_bytes = chains.read_bytes = pool.nodes * kBulkBytes;
  if (tuning.chains) bulk.reads_per_s = 0;
  AddTraffic(bulk, random, workload);
  if (tuning.chains) AddTraffic(chains, random, workload);
  AddTraffic({.name = "small",
              .clients = pool.nodes,
              .smallest = kSmallObjectBytes,
              .largest = kSmallObjectBytes,
              .reads_per_s = tuning.rate.value_or(kSmallReadsPerHost * hosts),
              .read_bytes = 32 * pool.nodes * kSmallObjectBytes},
             random, workload);
  return workload;
}

void AddFields(const Findings& findings, Report& report) {
  const Workload& workload = findings.workload();
  const auto p99 = [&](const std::string& label, bool beside_bulk) {
    return Waits(findings.Samples([&](const Op& op) {
             return workload.LabelOf(op) == label && (op.t >= BulkFrom(workload)) == beside_bulk;
           }))
        .PercentileMs(99);
  };
  report["small_p99_alone_ms"] = p99("small", false);
  report["small_p99_beside_ms"] = p99("small", true);
  report["small_p99_ratio"] = Ratio(report["small_p99_beside_ms"], report["small_p99_alone_ms"]);
  const bool chains = std::ranges::count(workload.labels, "chain") > 0;
  report["chains"] = chains;
  report["bulk_p99_ms"] = p99(chains ? "chain" : "bulk", true);
}

}  // namespace

const Scenario kMixed = {"mixed", "Reads of 40 KB beside transfers of 40 MB, at 1 Gbit/s", Plan, AddFields};

}  // namespace rangewell::bench
