#include "scenarios/chat/chat.h"

#include <fmt/format.h>

#include <bit>
#include <condition_variable>
#include <deque>
#include <random>
#include <set>

#include "common/contents.h"
#include "common/must.h"
#include "common/sandbox.h"
#include "common/usage.h"
#include "pool/pool.h"
#include "replay/monitor.h"
#include "scenarios/chat/chat_engine.h"
#include "scenarios/chat/chat_router.h"
#include "scenarios/chat/chat_trace.h"
#include "workload/lines.h"
#include "workload/record_file.h"
#include "workload/replica_logs.h"

namespace rangewell::bench {
namespace {

constexpr double kBlocksPerNode = 2000;
constexpr double kLinkMbit = 1000;
constexpr double kRequestDeadline = 2;
// When the node and the meta server are killed, as shares of the run, and for how many seconds.
constexpr double kNodeDiesAt = 0.3, kMetaDiesAt = 0.65, kDeadFor = 3;
constexpr double kAfterKill = 5;
constexpr size_t kMaxThreads = 4096;
// How often a day a real host's chats would write over 8 TB, if nothing limited that.
constexpr double kUnlimitedWritesPerDay = 5.5;
constexpr uint64_t kMinDiskBytes = 16 << 20;

// What became of one request.
struct Served {
  double due = 0;
  double lag = 0;  // Until a thread took it up.
  double matched_after = 0;
  double wait = 0;  // Until its prefix was in memory.
  uint64_t blocks = 0;
  uint64_t hit_blocks = 0;
  uint64_t local_blocks = 0;        // Those of the hits of which its own host's node had a replica.
  uint64_t single_copy_blocks = 0;  // Those of the hits that had one replica left.
  uint64_t objects = 0;
  uint64_t holders = 0;  // The nodes that it needs, if it takes the first that each object lists.
  ChatCalls calls;
};

// Gives each job a thread at once, so that the load stays open loop however long calls take.
class Threads {
 public:
  ~Threads() {
    std::unique_lock lock(mutex_);
    closed_ = true;
    lock.unlock();
    changed_.notify_all();
  }

  void Run(std::function<void()> job) {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_ && threads_.size() < kMaxThreads) threads_.emplace_back([this] { Work(); });
    changed_.notify_one();
  }

 private:
  void Work() {
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      ++idle_;
      changed_.wait(lock, [this] { return closed_ || !jobs_.empty(); });
      --idle_;
      if (jobs_.empty()) return;
      const std::function<void()> job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  size_t idle_ = 0;
  bool closed_ = false;
  std::vector<std::jthread> threads_;
};

class ChatRun {
 public:
  ChatRun(Record& record, bool routed, bool coded)
      : record_(record),
        shape_(record.workload.pool),
        pool_(shape_, NamespaceOfRun(record.nonce)),
        log_(record),
        observer_(pool_.AwaitServing()) {
    const ClientOptions options{.name_space = NamespaceOfRun(record.nonce), .threads = 2};
    for (uint32_t host = 0; host < shape_.nodes + routed; ++host) {
      const auto visit = host < shape_.nodes ? pool_.VisitHost(host) : pool_.VisitOwnHost();
      engines_.emplace_back(host, Must(Client::Connect(pool_.address(), options)), log_, coded);
      if (host < shape_.nodes) hosts_[pool_.AddressOf({Role::kNode, host})] = host;
    }
    if (routed) router_.emplace(shape_.nodes, shape_.node_bytes / kChatBlockBytes / 2);
    pool_.CapLinks();
  }
  ~ChatRun() {
    std::error_code ignored;
    for (uint32_t node = 0; node < shape_.nodes; ++node)
      std::filesystem::remove_all(pool_.DiskFolder(node), ignored);
  }

  std::vector<Served> Play(const ChatTrace& trace, double seconds, std::vector<Fault> faults, uint64_t seed) {
    std::vector<Served> served(trace.requests.size());
    std::mt19937_64 random(seed);
    TouchMemory(trace);
    AddCosts(-1);
    log_.Start();
    {
      Threads threads;
      // Servers die with the thread that started them, so this one inflicts the faults, and another
      // dispatches.
      const std::jthread dispatcher([&] {
        for (size_t i = 0; i < served.size(); ++i) {
          served[i].due = trace.requests[i].at * seconds;
          SleepUntil(log_.zero() + served[i].due);
          threads.Run(
              [&, i, host = random() % shape_.nodes] { Serve(trace.requests[i].blocks, host, served[i]); });
        }
      });
      const std::jthread observer(
          [&] { record_.usage["memory_use"] = MedianMemoryUse(seconds / 2, seconds); });
      for (Fault& fault : faults) {
        SleepUntil(log_.zero() + fault.t);
        fault.t = log_.Time();
        fault.action == Action::kKill ? pool_.Kill(fault.target) : pool_.Restart(fault.target);
        Progress(fmt::format("{} {}", ToString(fault.action), ToString(fault.target)));
      }
    }
    AddCosts(+1);
    record_.workload.faults = std::move(faults);
    record_.costs.seconds = record_.workload.end = seconds;
    record_.zero = UnixTimeOf(log_.zero());
    record_.crashes = pool_.Crashes();
    AddReplicaLogs(pool_.ReplicaLogs(), record_, log_.zero());
    return served;
  }

  // The kernel's counts and the nodes' both leave out what a node did before it was killed.
  Report DiskFields() {
    SleepFor(2);  // Until the nodes have reported.
    const PoolStatus status = Must(observer_->Describe(std::chrono::seconds(30)));
    const TierStatus &memory = status.tiers.at(0), &disk = status.tiers.at(1);
    double saved = disk.bytes;  // What has been written over is taken to be of the mean size.
    for (const NamespaceStatus& own : status.namespaces)
      saved += disk.evictions * Ratio(own.bytes, own.replicas);
    const uint64_t written = pool_.DiskTraffic().written;
    return {{"disk_bytes", shape_.disk_bytes},
            {"disk_written_bytes", written},
            {"disk_share", Ratio(disk.hits, disk.hits + memory.hits)},
            {"write_amplification", Ratio(written, saved)}};
  }

 private:
  // Readies buffers of every size that a request can need: one for each host, and more of the small ones.
  void TouchMemory(const ChatTrace& trace) {
    constexpr uint64_t kMinBytesOfEachSize = 32 << 20;
    uint64_t largest = 0;
    for (const ChatRequest& request : trace.requests)
      largest = std::max(largest, request.blocks.size() * kChatBlockBytes);
    for (uint64_t size = std::bit_ceil(kChatBlockBytes); size <= std::bit_ceil(largest); size *= 2) {
      std::vector<ChatLog::Memory> buffers(std::max<uint64_t>(shape_.nodes, kMinBytesOfEachSize / size));
      for (ChatLog::Memory& buffer : buffers) buffer = log_.Borrow(size);
    }
  }

  double MedianMemoryUse(double from, double to) {
    std::array<double, 11> uses;
    for (size_t i = 0; i < uses.size(); ++i) {
      SleepUntil(log_.zero() + from + (to - from) * i / uses.size());
      uses[i] = MemoryUse(*observer_, shape_);
    }
    std::ranges::sort(uses);
    return Ratio(uses[uses.size() / 2]);
  }

  void Serve(Blocks prompt, uint32_t host, Served& served) {
    served.lag = log_.Time() - served.due;
    served.calls.deadline = served.due + kRequestDeadline;
    if (router_) host = Route(prompt, served.calls);
    ChatEngine& engine = engines_[host];
    std::vector<ChatPiece> pieces = engine.Match(prompt, 0, served.calls);
    served.matched_after = log_.Time() - served.due;
    served.wait = engine.Load(prompt, pieces, served.calls) - served.due;
    served.blocks = prompt.size();
    served.objects = pieces.size();
    std::set<uint32_t> holders;
    for (const ChatPiece& piece : pieces) {
      const size_t blocks = piece.stop - piece.start;
      served.hit_blocks += blocks;
      served.single_copy_blocks += piece.object.holders.size() == 1 ? blocks : 0;
      for (const std::string& holder : piece.object.holders)
        served.local_blocks += hosts_.at(holder) == host ? blocks : 0;
      holders.insert(hosts_.at(piece.object.holders.at(0)));
    }
    served.holders = holders.size();
    engine.Save(prompt, pieces);
  }

  // The router has a host and a client of its own, and sees only metadata.
  uint32_t Route(Blocks prompt, ChatCalls& calls) {
    std::vector<size_t> held(shape_.nodes);
    size_t matched = 0;
    for (const ChatPiece& piece : engines_.back().Match(prompt, 0, calls)) {
      for (const std::string& holder : piece.object.holders)
        held[hosts_.at(holder)] += piece.stop - piece.start;
      matched = piece.stop;
    }
    return router_->Choose(held, prompt.size() - matched);
  }

  void AddCosts(int sign) {
    Costs& costs = record_.costs;
    costs.cpu_seconds += sign * (CpuSeconds() + pool_.CpuSeconds() - log_.own_cpu_seconds());
    costs.wire_bytes += sign * pool_.WireBytes();
    for (const ChatEngine& engine : engines_) {
      costs.wire_bytes += sign * SharedBytes(engine.counters());
      costs.lookups += sign * engine.counters().lookups;
      costs.requests += sign * engine.counters().requests;
    }
  }

  Record& record_;
  const PoolShape shape_;
  Pool pool_;
  ChatLog log_;
  const std::unique_ptr<Client> observer_;
  std::deque<ChatEngine> engines_;         // By host, and then the router's.
  std::map<std::string, uint32_t> hosts_;  // By their nodes' addresses.
  std::optional<ChatRouter> router_;
};

// "Unavailable" is no failure where a miss would have been fair: the key was absent, or its last copy had
// died.
std::vector<Verdict> ResponsesToUnanswered(Record record, Tolerances tolerances) {
  for (OpId id = 0; id < record.outcomes.size(); ++id) {
    Code& code = record.outcomes[id].code;
    if (code == Code::kUnavailable && record.workload.ops[id].kind != Kind::kPut) code = Code::kMiss;
  }
  return Judge(record, tolerances).verdicts;
}

void AddRequestFields(const std::vector<Served>& served, const Findings& findings, Tolerances tolerances,
                      Report& report) {
  const Record& record = findings.record();
  const std::vector<Verdict> verdicts = ResponsesToUnanswered(record, tolerances);
  const double link =
      Goodput(record.workload.pool.link_mbit > 0 ? record.workload.pool.link_mbit : kLinkMbit);
  std::vector<Sample> samples;
  std::vector<double> waits, match_waits, over_aim, lags;
  uint64_t unavailable = 0;
  for (const Served& request : served) {
    const auto any = [&](auto which) { return std::ranges::any_of(request.calls.unanswered, which); };
    const bool failed = any([&](OpId id) { return verdicts[id] != Verdict::kMiss; });
    unavailable += any([&](OpId id) { return record.outcomes[id].code == Code::kUnavailable; });
    const uint64_t bytes = request.hit_blocks * kChatBlockBytes;
    samples.push_back({.at = request.due,
                       .wait = request.wait,
                       .deadline = kRequestDeadline,
                       .bytes = bytes,
                       .verdict = failed      ? Verdict::kFailure
                                  : bytes > 0 ? Verdict::kHit
                                              : Verdict::kMiss});
    waits.push_back(failed ? std::max(request.wait, kRequestDeadline) : request.wait);
    lags.push_back(request.lag);
    match_waits.push_back(request.matched_after);
    over_aim.push_back(waits.back() / (0.010 + 5 * bytes / link));
  }
  const auto p99_over_aim = [&](Interval span) {
    std::vector<double> chosen;
    for (size_t i = 0; i < served.size(); ++i) {
      if (span.Contains(served[i].due)) chosen.push_back(over_aim[i]);
    }
    return Ratio(Waits(std::move(chosen)).PercentileMs(99), 1000);
  };
  const auto total = [&](auto field) {
    return std::transform_reduce(served.begin(), served.end(), 0.0, std::plus(), field);
  };

  // A request takes the place of a read in the usual fields, but the checker counts what was wrong or late.
  Report of_requests = Summarize(samples, record.costs);
  for (const char* field : {"wrong", "late", "cpu_s_per_gb", "wire_ratio"}) of_requests.erase(field);
  report.update(of_requests);
  const Waits all(std::move(waits));
  const double hit_blocks = total(std::mem_fn(&Served::hit_blocks)), hits = report["hits"];
  report.update({{"p50_ms", all.PercentileMs(50)},
                 {"p99_ms", all.PercentileMs(99)},
                 {"p999_ms", all.PercentileMs(99.9)},
                 {"p99_over_aim", p99_over_aim({0, kForever})},
                 {"match_p99_ms", Waits(std::move(match_waits)).PercentileMs(99)},
                 {"generator_lag_p99_ms", Waits(std::move(lags)).PercentileMs(99)},
                 {"unavailable", unavailable},
                 {"byte_hit_rate", Ratio(hit_blocks, total(std::mem_fn(&Served::blocks)))},
                 {"local_share", Ratio(total(std::mem_fn(&Served::local_blocks)), hit_blocks)},
                 {"single_copy_share", Ratio(total(std::mem_fn(&Served::single_copy_blocks)), hit_blocks)},
                 {"objects_per_hit", Ratio(total(std::mem_fn(&Served::objects)), hits)},
                 {"holders_per_hit", Ratio(total(std::mem_fn(&Served::holders)), hits)},
                 {"requests_per_hit", Ratio(record.costs.requests, hits)},
                 {"round_trips_per_match",
                  Ratio(total([](const Served& s) { return s.calls.round_trips; }), served.size())}});
  for (const Fault& fault : record.workload.faults) {
    if (fault.action != Action::kKill) continue;
    report["p99_over_aim_after_kill"][ToString(fault.target.role)] =
        p99_over_aim({fault.t, fault.t + kAfterKill});
  }
}

// What the killed node took with it: objects whose only replica it held, as a share of all in the pool.
double ShareLostWith(const Record& record, const Fault& kill) {
  std::map<Version, std::set<uint32_t>> holders;
  for (const ReplicaEvent& event : *record.replica_events) {
    if (event.t > kill.t) continue;
    event.kind == ReplicaEvent::kPublished ? void(holders[event.version].insert(event.node))
                                           : void(holders[event.version].erase(event.node));
  }
  std::erase_if(holders, [](const auto& version) { return version.second.empty(); });
  const auto lost = [&](const auto& version) { return version.second == std::set{kill.target.index}; };
  return Ratio(std::ranges::count_if(holders, lost), holders.size());
}

// `may_write` is the budget for wear of all the disks together, in bytes.
Report PlayOnce(const Options& options, const Tuning& tuning, const ChatOptions& chat, Tolerances tolerances,
                std::optional<double> may_write) {
  Record record{.workload = EmptyWorkload(options, tuning, {.nodes = 16, .metas = 4, .link_mbit = kLinkMbit}),
                .nonce = NewNonce()};
  record.workload.warm_up = 0;
  PoolShape& shape = record.workload.pool;
  const double node_blocks = tuning.node_bytes ? 1.0 * *tuning.node_bytes / kChatBlockBytes : kBlocksPerNode;
  const ChatTrace trace =
      ReadChatTrace(chat.trace, shape.nodes * node_blocks / chat.memory_share, options.seed);
  const auto memory_blocks = static_cast<uint64_t>(chat.memory_share * trace.distinct_blocks);
  shape.node_bytes = memory_blocks * kChatBlockBytes / shape.nodes;
  shape.disk_bytes = static_cast<uint64_t>(chat.disk * shape.node_bytes);
  if (chat.disk > 0 && shape.disk_bytes < kMinDiskBytes)
    throw std::invalid_argument("a disk has at least 16 MiB: raise --disk or --node-bytes");
  // A node starts with a day's budget, and gains next to nothing during a run.
  if (may_write) shape.disk_writes_per_day = std::max(0.001, *may_write / shape.nodes / shape.disk_bytes);
  shape.replica_logs = true;
  shape.hosts = EnterNewNetwork();
  if (!shape.hosts && shape.link_mbit > 0)
    throw std::runtime_error("capped links need network namespaces: run as root, or with --link-mbit 0");

  // A cache with one replica either reads or writes each block of each request.
  const double link = (shape.link_mbit > 0 ? shape.link_mbit : kLinkMbit) * 1e6 / 8;
  const double seconds =
      options.seconds.value_or(trace.total_blocks * kChatBlockBytes / (chat.link_share * shape.nodes * link));
  std::vector<Fault> faults;
  const double dead_for = std::min(kDeadFor, seconds / 5);
  for (const auto& [share, target] :
       {std::pair{kNodeDiesAt, Target{Role::kNode, static_cast<uint32_t>(options.seed % shape.nodes)}},
        {kMetaDiesAt, Target{Role::kMeta, static_cast<uint32_t>(options.seed % shape.metas)}}}) {
    if (tuning.no_faults) break;
    faults.push_back({share * seconds, Action::kKill, target});
    faults.push_back({share * seconds + dead_for, Action::kRestart, target});
  }

  const double lru_hit_rate = IdealLruHitRate(trace, memory_blocks / shape.replicas);
  Progress(fmt::format("{} requests in {:.0f} s, on {} nodes of {} MB", trace.requests.size(), seconds,
                       shape.nodes, shape.node_bytes / 1'000'000));
  std::optional<ChatRun> run(std::in_place, record, chat.routed, options.coded());
  const std::vector<Served> served = run->Play(trace, seconds, std::move(faults), options.seed);
  const Report of_disks = chat.disk > 0 ? run->DiskFields() : Report::object();
  run.reset();
  Progress("checking the record");
  const Findings findings(std::move(record), tolerances);
  const Workload& workload = findings.workload();
  Report report = {{"name", "chat"},
                   {"trace", chat.trace.filename()},
                   {"routed", chat.routed},
                   {"shedding", workload.pool.shedding},
                   {"nodes", workload.pool.nodes},
                   {"node_bytes", workload.pool.node_bytes},
                   {"link_mbit", workload.pool.link_mbit},
                   {"seconds", Ratio(seconds)}};
  report.update(findings.Summary());
  findings.KeepRecord(chat.record_to, report);
  AddRequestFields(served, findings, tolerances, report);
  report["lru_byte_hit_rate"] = Ratio(lru_hit_rate);
  report["hit_vs_lru"] = Ratio(report["byte_hit_rate"], lru_hit_rate);
  if (!workload.faults.empty())
    report["share_lost_with_node"] = ShareLostWith(findings.record(), workload.faults.front());
  report["hit_vs_unbounded"] = Ratio(report["byte_hit_rate"], IdealLruHitRate(trace, UINT64_MAX));
  report.update(of_disks);
  return report;
}

}  // namespace

Report Chat(const Options& options, const Tuning& tuning, const ChatOptions& chat, Tolerances tolerances) {
  Report report = PlayOnce(options, tuning, chat, tolerances, std::nullopt);
  if (chat.disk == 0) return report;
  ChatOptions again = chat;
  again.record_to.clear();
  for (const double budget : chat.budgets) {
    const double may_write = report["disk_written_bytes"].get<double>() * budget / kUnlimitedWritesPerDay;
    Report limited = PlayOnce(options, tuning, again, tolerances, may_write);
    if (!limited.value("passed", true)) return limited;
    for (const char* field : {"byte_hit_rate", "hit_vs_unbounded", "disk_written_bytes", "failures"})
      report["at_writes_per_day"][fmt::to_string(budget)][field] = limited[field];
  }
  return report;
}

}  // namespace rangewell::bench
