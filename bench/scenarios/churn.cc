#include "scenarios/churn.h"

#include <fmt/format.h>

#include <unordered_set>

#include "check/findings.h"
#include "common/clock.h"
#include "common/contents.h"
#include "common/must.h"
#include "common/sandbox.h"
#include "common/usage.h"
#include "pool/pool.h"
#include "replay/monitor.h"
#include "scenarios/chat/prefix_cache.h"
#include "scenarios/traffic.h"
#include "workload/lines.h"
#include "workload/replica_logs.h"

namespace rangewell::bench {
namespace {

constexpr uint64_t kBlockBytes = 64 << 10;
constexpr uint32_t kZipfPrompts = 5000;
constexpr uint32_t kZipfRequests = 20000;
constexpr uint32_t kMaxZipfBlocks = 8;

using Request = std::vector<uint64_t>;

// Makes one call at a time, and keeps a record of them for the judge.
class PoolStore : public BlockStore {
 public:
  PoolStore(Client& client, Record& record) : client_(client), record_(record) {}

  void Put(uint32_t object, uint64_t blocks) override {
    const OpId put = puts_.emplace_back(record_.outcomes.size());
    const Buffer data = Unmetered([&] {
      buffer_.resize(blocks * kBlockBytes);
      Contents(record_.nonce, put).Fill(0, buffer_);
    });
    Workload& workload = record_.workload;
    const uint32_t key = workload.AddKey(fmt::format("object-{}", object));
    const double start = workload.Put(Time(), 0, key, data.size()).t;
    const Result<bool> stored = client_.Put(workload.keys[key], {data});
    record_.outcomes.push_back({start, Time(), stored.status().code(), stored.ok() && *stored});
  }

  bool Read(uint32_t object, uint64_t first_block, uint64_t blocks) override {
    const Range range = {first_block * kBlockBytes, blocks * kBlockBytes};
    const Buffer into = Unmetered([&] { buffer_.assign(range.length, {}); });
    const double start = record_.workload.Read(Time(), 0, object, {&range, 1}).t;
    const Status status = client_.Read(record_.workload.keys[object], {range}, into);
    Outcome& outcome = record_.outcomes.emplace_back(Outcome{start, Time(), status.code()});
    Unmetered([&] {
      if (status.ok() && Contents(record_.nonce, puts_[object]).Matches(range.offset, into))
        outcome.source = puts_[object];
    });
    return status.ok();
  }

  double zero() const { return zero_; }
  double Time() const { return Now() - zero_; }
  double own_cpu_seconds() const { return own_cpu_seconds_; }

 private:
  template <typename Work>
  Buffer Unmetered(Work work) {
    own_cpu_seconds_ -= ThreadCpuSeconds();
    work();
    own_cpu_seconds_ += ThreadCpuSeconds();
    return buffer_;
  }

  Client& client_;
  Record& record_;
  const double zero_ = Now();
  std::vector<OpId> puts_;  // By object.
  std::vector<std::byte> buffer_;
  double own_cpu_seconds_ = 0;
};

std::vector<Request> ReadTrace(const std::filesystem::path& trace) {
  std::vector<Request> requests;
  const auto add = [&](const nlohmann::json& line) { requests.push_back(line.at("hash_ids")); };
  ForEachLine(trace, add, add);
  return requests;
}

std::vector<Request> ZipfRequests(uint64_t seed) {
  Random random(seed);
  std::vector<Request> prompts(kZipfPrompts);
  uint64_t next_block = 0;
  for (Request& prompt : prompts) {
    prompt.resize(1 + AnyOf(random, kMaxZipfBlocks));
    for (uint64_t& block : prompt) block = next_block++;
  }
  auto zipf = Zipf(kZipfPrompts);
  std::vector<Request> requests(kZipfRequests);
  for (Request& request : requests) request = prompts[zipf(random)];
  return requests;
}

}  // namespace

Report Churn(const Options& options, const std::filesystem::path& trace, std::optional<uint32_t> nodes) {
  std::vector<Request> requests = trace.empty() ? ZipfRequests(options.seed) : ReadTrace(trace);
  requests.resize(std::min(requests.size(), options.Scaled(requests.size())));
  std::unordered_set<uint64_t> blocks;
  for (const Request& request : requests) blocks.insert(request.begin(), request.end());

  Record record{.nonce = NewNonce()};
  PoolShape& shape = record.workload.pool;
  shape.nodes = nodes.value_or(shape.nodes);
  shape.node_bytes = blocks.size() * kBlockBytes / 4 / shape.nodes;
  IdealLru lru(shape.nodes * shape.node_bytes / shape.replicas / kBlockBytes);
  PrefixCache ideal(lru);
  for (const Request& request : requests) ideal.Serve(request);

  EnterNewNetwork();
  shape.replica_logs = true;
  Pool pool(shape, NamespaceOfRun(record.nonce));
  pool.AwaitServing();
  const std::unique_ptr<Client> client = Must(Client::Connect(
      pool.address(), {.name_space = NamespaceOfRun(record.nonce), .threads = 1, .shared_memory = false}));
  Progress(fmt::format("{} requests on {} nodes of {} MB", requests.size(), shape.nodes,
                       shape.node_bytes / 1'000'000));
  Monitor monitor(*client, 1);
  PoolStore store(*client, record);
  PrefixCache real(store);
  Costs& costs = record.costs;
  costs.cpu_seconds = -CpuSeconds() - pool.CpuSeconds();
  costs.wire_bytes = -pool.WireBytes();
  double memory_use = 0, memory_samples = 0;
  for (size_t i = 0; i < requests.size(); ++i) {
    SleepUntil(store.zero() + options.seconds.value_or(60) * i / requests.size());
    real.Serve(requests[i]);
    // By the second half the pool is long full.
    if (2 * i >= requests.size() && i % 50 == 0) memory_use += MemoryUse(*client, shape), ++memory_samples;
  }
  costs.seconds = record.workload.end = store.Time();
  costs.cpu_seconds += CpuSeconds() + pool.CpuSeconds() - store.own_cpu_seconds();
  costs.wire_bytes += pool.WireBytes();
  costs.lookups = client->counters().lookups;
  costs.requests = client->counters().requests;
  monitor.Finish(store.zero(), record);
  record.zero = UnixTimeOf(store.zero());
  AddReplicaLogs(pool.ReplicaLogs(), record, store.zero());
  record.crashes = pool.Crashes();

  const Findings findings(std::move(record));
  Report report = findings.Summary();
  findings.KeepRecord({}, report);
  report.update({{"byte_hit_rate", Ratio(real.HitRate())},
                 {"lru_byte_hit_rate", Ratio(ideal.HitRate())},
                 {"hit_vs_lru", Ratio(real.HitRate(), ideal.HitRate())},
                 {"memory_use", Ratio(memory_use, memory_samples)}});
  return report;
}

}  // namespace rangewell::bench
