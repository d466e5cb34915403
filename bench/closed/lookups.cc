#include "closed/lookups.h"

#include <fmt/format.h>

#include <future>

#include "common/clock.h"
#include "common/contents.h"
#include "common/must.h"
#include "common/sandbox.h"
#include "pool/pool.h"

namespace rangewell::bench {
namespace {

constexpr double kRunSeconds = 10;
constexpr int kClients = 26;
constexpr int kBatchesInFlight = 2;  // For each client.
constexpr uint32_t kBatchKeys = 64;  // For each meta server, so that all get batches of the same size.

// A client is not sent the checksums that it has cached, so it goes round more keys than its cache holds.
constexpr uint32_t kKeys = 8192;

// That many objects with 10 KB of checksums would take 1.3 TB. An object's checksums and attributes are
// kept, sent and verified as one blob, so tiny objects with 10 KB of attributes cost a lookup the same.
constexpr size_t kBlobBytes = 10000;

constexpr uint64_t kNodeBytes = uint64_t{2} << 30;  // A smaller node has no room for so many blobs.

struct Tally {
  uint64_t lookups = 0;
  uint64_t failures = 0;
  uint64_t wrong = 0;
  std::vector<double> waits;  // Of batches.
  double seconds = 0;
  double meta_cpu_seconds = 0;
  uint64_t wire_bytes = 0;

  void Add(const Tally& other) {
    lookups += other.lookups;
    failures += other.failures;
    wrong += other.wrong;
    waits.insert(waits.end(), other.waits.begin(), other.waits.end());
    seconds += other.seconds;
    meta_cpu_seconds += other.meta_cpu_seconds;
    wire_bytes += other.wire_bytes;
  }

  Report Fields() const {
    return {{"lookups", lookups},
            {"failures", failures},
            {"wrong", wrong},
            {"lookups_per_s", Ratio(lookups, seconds)},
            {"lookups_per_core_s", Ratio(lookups, meta_cpu_seconds)},
            {"meta_cores_busy", Ratio(meta_cpu_seconds, seconds)},
            {"wire_bytes_per_lookup", Ratio(wire_bytes, lookups)},
            {"p50_ms", Waits(waits).PercentileMs(50)},
            {"p99_ms", Waits(waits).PercentileMs(99)}};
  }
};

class LookupPool {
 public:
  LookupPool(uint32_t metas, uint32_t threads, int clients)
      : batch_keys_(metas * threads * kBatchKeys),
        pool_({.node_bytes = kNodeBytes, .metas = metas, .meta_threads = threads, .node_threads = 1}),
        next_(clients) {
    const std::unique_ptr<Client> writer = pool_.AwaitServing();
    const std::byte body{};
    for (uint32_t first = 0; first < kKeys; first += kBatchKeys) {
      std::array<std::promise<Result<bool>>, kBatchKeys> puts;
      for (uint32_t i = 0; i < kBatchKeys; ++i) {
        std::string blob(kBlobBytes, ' ');
        Contents(nonce_, first + i).Fill(0, as_writable_bytes(std::span(blob)));
        writer->PutAsync(std::to_string(first + i), {{&body, 1}}, {.attributes = std::move(blob)},
                         [&put = puts[i]](Result<bool> stored) { put.set_value(std::move(stored)); });
      }
      std::vector<Result<bool>> results;
      for (auto& put : puts) results.push_back(put.get_future().get());
      for (const auto& result : results) Must(result.status());
    }
    for (int i = 0; i < clients; ++i) {
      clients_.push_back(Must(Client::Connect(pool_.address(), {.threads = 1})));
      next_[i] = i * kKeys / clients;
    }
  }

  Tally Measure(double seconds) {
    const double start = Now(), cpu_before = pool_.CpuSeconds(Role::kMeta);
    const uint64_t wire_before = pool_.WireBytes();
    std::vector<std::future<Tally>> askers;
    for (size_t i = 0; i < clients_.size() * kBatchesInFlight; ++i) {
      askers.push_back(
          std::async(std::launch::async, [=, this] { return Ask(i % clients_.size(), start + seconds); }));
    }
    Tally total;
    for (auto& asker : askers) total.Add(asker.get());
    total.seconds = Now() - start;
    total.meta_cpu_seconds = pool_.CpuSeconds(Role::kMeta) - cpu_before;
    total.wire_bytes = pool_.WireBytes() - wire_before;
    return total;
  }

 private:
  Tally Ask(size_t client, double until) {
    Tally tally;
    for (double began; (began = Now()) < until;) {
      const uint32_t first = next_[client].fetch_add(batch_keys_);
      std::vector<std::string> keys;
      for (uint32_t i = 0; i < batch_keys_; ++i) keys.push_back(std::to_string((first + i) % kKeys));
      const auto results = clients_[client]->StatMany(std::move(keys));
      tally.waits.push_back(Now() - began);
      tally.lookups += batch_keys_;
      for (uint32_t i = 0; i < batch_keys_; ++i) {
        if (!results[i].ok()) {
          ++tally.failures;
        } else if (const auto blob = as_bytes(std::span(results[i]->attributes));
                   blob.size() != kBlobBytes || !Contents(nonce_, (first + i) % kKeys).Matches(0, blob)) {
          ++tally.wrong;
        }
      }
    }
    return tally;
  }

  const uint64_t nonce_ = NewNonce();
  const uint32_t batch_keys_;
  Pool pool_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<std::atomic<uint32_t>> next_;  // Each client's next key.
};

}  // namespace

Report Lookups(const Options& options, const ClosedOptions& closed) {
  EnterNewNetwork();
  const int clients = closed.readers.empty() ? options.Scaled(kClients) : closed.readers.back();
  const double seconds = options.seconds.value_or(kRunSeconds);
  std::array<LookupPool, 3> pools = {LookupPool(1, 1, clients), LookupPool(4, 1, clients),
                                     LookupPool(1, 4, clients)};
  constexpr std::array kNames = {"one server  ", "four servers", "four threads"};
  std::array<Tally, 3> totals;
  for (int round = 0; round < closed.rounds; ++round) {
    for (size_t i = 0; i < pools.size(); ++i) {
      pools[i].Measure(seconds / 5);
      const Tally tally = pools[i].Measure(seconds);
      Progress(fmt::format("{} {}", kNames[i], tally.Fields().dump()));
      totals[i].Add(tally);
    }
  }
  Report report = totals[1].Fields();
  report["against"]["one_server"] = totals[0].Fields();
  report["against"]["four_threads"] = totals[2].Fields();
  report["scaling"] = Ratio(report["lookups_per_s"], report["against"]["one_server"]["lookups_per_s"]);
  return report;
}

}  // namespace rangewell::bench
