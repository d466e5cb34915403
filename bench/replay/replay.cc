#include "replay/replay.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <numeric>

#include "common/clock.h"
#include "common/contents.h"
#include "common/sandbox.h"
#include "common/usage.h"
#include "pool/processors.h"
#include "pool/warnings.h"
#include "replay/confinement.h"
#include "replay/faults.h"
#include "replay/message_watch.h"
#include "replay/monitor.h"
#include "replay/sleeper.h"
#include "replay/worker.h"
#include "workload/lines.h"
#include "workload/replica_logs.h"

namespace rangewell::bench {
namespace {

constexpr size_t kMaxClientsPerWorker = 20;
constexpr size_t kMaxPairsPerWorker =
    6000;                            // Of a client and a node. Each may take a few of 20,000 open files.
constexpr double kGiveUpAfter = 10;  // Past its deadline, a call is taken never to return.
// How long before an agreed start the last of the set-up is issued. A generator that aims looks up what the
// others stored, so it leaves time both for their puts to end and for its lookups.
constexpr double kSetUpMargin = 5;
constexpr double kSetUpMarginToAim = 25;
constexpr double kAimMargin = 12;
constexpr std::array kRoles = {Role::kNode, Role::kMeta, Role::kEtcd};

size_t Cores() { return AllowedCores().size(); }

std::vector<std::vector<uint32_t>> ClientsByWorker(const Workload& workload, Share share) {
  const size_t most = std::clamp<size_t>(kMaxPairsPerWorker / workload.pool.nodes, 1, kMaxClientsPerWorker);
  const size_t count = (workload.clients + share.count - 1 - share.index) / share.count;
  std::vector<std::vector<uint32_t>> workers(
      std::max({(count + most - 1) / most, std::min(count, Cores() / 2), size_t{1}}));
  for (size_t i = 0; i < count; ++i) workers[i % workers.size()].push_back(share.index + i * share.count);
  return workers;
}

class Driver {
 public:
  Driver(Workload workload, const ReplayOptions& options)
      : options_(options),
        running_(options.running.value_or(RunningPool{})),
        record_{.workload = std::move(workload)},
        faults_(std::exchange(record_.workload.faults, {})),
        clients_(ClientsByWorker(workload_, running_.share)),
        schedule_(workload_, running_.share),
        shared_(workload_, clients_.size(), options.phases) {
    record_.nonce = running_.start_at ? static_cast<uint64_t>(*running_.start_at * 1000) : NewNonce();
    client_options_.name_space = NamespaceOfRun(record_.nonce);
    if (running_.start_at) agreed_zero_ = *running_.start_at - unix_offset_;
    if (options.running) faults_.clear(), record_.workload.confinement.reset();
  }

  Record Run() {
    if (!options_.running) StartPool();
    ForkWorkers();
    client_ = Connect(std::nullopt, 1);
    std::optional<Monitor> monitor;
    if (running_.share.index == 0)
      monitor.emplace(*client_, workload_.pool.nodes <= 32 ? 0.25 : 1, SickNodes());
    SetUp();
    RunTimed();
    if (monitor) monitor->Finish(control_.zero, record_);
    if (pool_) AddReplicaLogs(pool_->ReplicaLogs(), record_, control_.zero.load());
    if (pool_) record_.crashes = pool_->Crashes();
    if (pool_ && !options_.logs.empty()) pool_->CopyLogs(options_.logs);
    CollectOutcomes();
    return std::move(record_);
  }

 private:
  void StartPool() {
    PoolShape& shape = record_.workload.pool;
    shape.replica_logs = true;
    shape.hosts = EnterNewNetwork() && !options_.loopback;
    const auto planned = [&](Action action) {
      return std::ranges::count(faults_, action, &Fault::action) > 0;
    };
    shape.sockets_only = planned(Action::kCut) && !workload_.cuts_spare_shared_memory;
    shape.custodians = planned(Action::kSuspend);
    shape.link_faults = planned(Action::kThrottle) || planned(Action::kLose);
    if (!shape.hosts &&
        (shape.link_mbit > 0 || shape.zones.delayed() || shape.link_faults || planned(Action::kCut))) {
      throw std::runtime_error(
          "capped links, delays and faults of the network need network namespaces: run as root (in a "
          "container, with CAP_SYS_ADMIN and CAP_NET_ADMIN), and without --loopback");
    }
    Progress(fmt::format("starting {} nodes, {} meta servers and {} etcd members", shape.nodes, shape.metas,
                         shape.etcds));
    pool_.emplace(shape, client_options_.name_space);
    pool_->AwaitServing();
    record_.start_seconds = pool_->start_seconds();
  }

  std::map<std::string, uint32_t> SickNodes() const {
    std::map<std::string, uint32_t> numbers;
    for (const Fault& fault : faults_) {
      if (fault.is_sickness() && fault.target.role == Role::kNode)
        numbers[pool_->AddressOf(fault.target)] = fault.target.index;
    }
    return numbers;
  }

  // On the host of a client's node, or else on the driver's own.
  std::unique_ptr<Client> Connect(std::optional<uint32_t> client, int threads) {
    ClientOptions options = client_options_;
    options.threads = threads;
    options.connect_timeout = std::chrono::seconds(30);
    if (!pool_) return Must(Client::Connect(running_.address, options));
    // On loopback every node would seem to be on the client's own host.
    options.shared_memory = record_.workload.pool.hosts;
    const auto visit = client ? pool_->VisitHost(*client % workload_.pool.nodes) : pool_->VisitOwnHost();
    return Must(Client::Connect(pool_->address(), options));
  }

  void ForkWorkers() {
    const uint64_t memory = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
    Worker::Job job{workload_,
                    schedule_,
                    shared_,
                    record_.nonce,
                    memory / 4 / clients_.size(),
                    std::clamp<size_t>(Cores() / 2 / clients_.size(), 1, WorkerState::kMaxCheckers)};
    if (agreed_zero_) {
      const double last = *agreed_zero_ - (options_.aim ? kSetUpMarginToAim : kSetUpMargin);
      job.set_up_pace = {last - running_.set_up_seconds, last};
    }
    if (pool_) job.directory.emplace(*pool_, workload_.pool);
    // A client's default suits one that has a machine to itself.
    const int threads = workload_.clients / running_.share.count > Cores() / 2 ? 1 : 0;

    for (size_t i = 0; i < clients_.size(); ++i) {
      workers_.push_back(MustCall(fork(), "start a worker"));
      if (workers_.back() != 0) continue;
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      setsid();  // As each server does. The scheduler may share the processors out by session.
      try {
        std::map<uint32_t, std::unique_ptr<Client>> clients;
        for (const uint32_t number : clients_[i]) clients[number] = Connect(number, threads);
        shared_.workers[i].connected = true;
        Worker(job, shared_.workers[i], std::move(clients)).Run();
      } catch (const std::exception& error) {
        fmt::print(stderr, "rangewell-bench: {}\n", error.what());
        _exit(1);  // Unwinding would stop the pool, which is the driver's.
      }
    }
  }

  template <typename Condition>
  void Await(Condition condition) {
    for (; !condition(); SleepFor(0.005)) CheckWorkers();
  }

  void CheckWorkers() {
    for (const pid_t worker : workers_) {
      int status = 0;
      if (waitpid(worker, &status, WNOHANG) == 0) continue;
      throw std::runtime_error(fmt::format("a process of clients ended early ({})",
                                           WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "see above"));
    }
  }

  // Until the share's operations before `limit` have finished, or the rest are long overdue.
  void AwaitOps(OpId limit) {
    uint32_t count = 0;
    double patience = kGiveUpAfter;
    for (OpId id = 0; id < limit; ++id) {
      count += running_.share.Has(workload_.ops[id].client);
      if (!shared_.slot(id).finished)
        patience = std::max(patience, workload_.ops[id].deadline + kGiveUpAfter);
    }
    uint32_t finished = 0;
    double progressed = std::max(Now(), agreed_zero_.value_or(0));
    Await([&] {
      if (std::exchange(finished, control_.finished) != control_.finished)
        progressed = std::max(progressed, Now());
      return finished >= count || Now() > progressed + patience;
    });
  }

  void SetUp() {
    Await([&] { return std::ranges::all_of(shared_.workers, [](auto& w) { return w.connected.load(); }); });
    const OpId count = workload_.SetUpCount();
    Progress(fmt::format("setting up: {} operations", count));
    control_.phase = Phase::kSetUp;
    for (const Fault& fault : faults_) {
      if (fault.t != kSetUp) break;
      AwaitOps(control_.set_up_limit = fault.after_ops);
      CarryOut(fault);
    }
    AwaitOps(control_.set_up_limit = count);
    if (pool_) pool_->CapLinks();
    if (agreed_zero_) SleepUntil(*agreed_zero_ - (options_.aim ? kAimMargin : 3));
    if (options_.aim) options_.aim(workload_, *client_, shared_.ops.subspan(count));
    control_.phase = Phase::kTimed;
    Await([&] { return std::ranges::all_of(shared_.workers, [](auto& w) { return w.primed.load(); }); });
    if (agreed_zero_ && Now() > *agreed_zero_) {
      throw std::runtime_error("the set-up ran past --start-at; start later, or give more --set-up-seconds");
    }
  }

  void RunTimed() {
    // Without a warm-up, the load must not begin before the counters are read, however late this thread runs.
    const bool count_from_now = workload_.warm_up == 0 && !agreed_zero_;
    if (count_from_now) AddUsage(-1);
    control_.zero = agreed_zero_.value_or(Now() + 0.05);
    record_.zero = control_.zero + unix_offset_;
    Progress(
        fmt::format("running for {:.1f} s, of which {:.1f} s are warm-up", workload_.end, workload_.warm_up));
    const auto pass_time = [&](double until) {
      for (const Fault& fault : faults_) {
        if (fault.t == kSetUp || fault.t > until || &fault - faults_.data() < std::ssize(workload_.faults))
          continue;
        AwaitTime(fault.t);
        CarryOut(fault);
      }
      AwaitTime(until);
    };
    std::optional<MessageWatch> messages;
    if (pool_) {
      const auto visit = pool_->VisitOwnHost();
      messages.emplace(pool_->MetaSites(), control_.zero + workload_.warm_up,
                       workload_.end - workload_.warm_up);
    }
    const Sleeper sleeper;
    std::future<Confinement> confined;
    if (workload_.confinement)
      confined = std::async(std::launch::async, Confine, *workload_.confinement, control_.zero.load(),
                            Threads(sleeper));
    pass_time(workload_.warm_up);
    if (!count_from_now) AddUsage(-1);
    pass_time(workload_.end);
    if (confined.valid()) record_.workload.confinement = confined.get();
    AwaitOps(workload_.ops.size());
    control_.phase = Phase::kOver;
    // If everything was due at once, the time that counts is the time it took.
    record_.costs.seconds =
        (workload_.end > workload_.warm_up ? workload_.end : Now() - control_.zero) - workload_.warm_up;
    AddUsage(+1);
    record_.usage["sleeper_worst_late_ms"] = 1000 * sleeper.worst_lateness();
    record_.usage["warnings"] = MachineWarnings(control_.zero, "the load");
    if (messages) record_.usage["control_by_second"] = messages->BySecond();
    NoteMemory();
    for (const pid_t worker : workers_) waitpid(worker, nullptr, 0);
  }

  PoolThreads Threads(const Sleeper& sleeper) const {
    PoolThreads threads{.processes = pool_->Pids(), .sleeper = sleeper.id()};
    std::ranges::copy(workers_, back_inserter(threads.processes));
    for (const WorkerState& worker : shared_.workers) {
      for (const pid_t thread : worker.own_threads) {
        if (thread != 0) threads.spared.push_back(thread);
      }
    }
    return threads;
  }

  void AwaitTime(double t) {
    for (const double at = control_.zero + t; Now() < at; SleepFor(std::min(at - Now(), 0.2))) CheckWorkers();
  }

  void CarryOut(Fault fault) {
    fault.target = ChooseTarget(fault, workload_.faults, workload_, *pool_, *client_);
    fault.pick = Fault::Pick::kNamed;
    if (fault.t > workload_.warm_up && workload_.faults.empty()) NoteCoresBeforeFaults();
    if (fault.t != kSetUp) fault.t = Now() - control_.zero;
    Inflict(fault, *pool_);
    Progress(fmt::format("{} {}", ToString(fault.action), ToString(fault.target)));
    record_.workload.faults.push_back(fault);
  }

  void AddUsage(int sign) {
    for (size_t i = 0; pool_ && i < kRoles.size(); ++i)
      cpu_by_role_[i] += sign * pool_->CpuSeconds(kRoles[i]);
    record_.costs.wire_bytes += sign * (pool_ ? pool_->WireBytes() : WireBytes());
    if (pool_ && workload_.pool.zones.delayed()) {
      record_.usage["bytes_between_zones"] =
          record_.usage.value("bytes_between_zones", uint64_t{0}) + sign * pool_->BytesBetweenZones();
    }
  }

  void NoteCoresBeforeFaults() {
    const double seconds = Now() - control_.zero - workload_.warm_up;
    for (size_t i = 0; i < kRoles.size(); ++i) {
      record_.usage["cores_before_faults"][ToString(kRoles[i])] =
          Ratio(cpu_by_role_[i] + pool_->CpuSeconds(kRoles[i]), seconds);
    }
  }

  void NoteMemory() {
    if (!pool_) return;
    for (const Role role : kRoles) {
      const std::vector<uint64_t> sizes = pool_->ResidentBytes(role);
      if (sizes.empty()) continue;
      record_.usage["largest_resident_mb"][ToString(role)] = Ratio(std::ranges::max(sizes), 1e6);
      record_.usage["resident_mb"][ToString(role)] = Ratio(std::reduce(sizes.begin(), sizes.end()), 1e6);
    }
    const Result<PoolStatus> status = client_->Describe();
    if (!status.ok()) return;
    uint64_t objects = 0, bytes = 0;
    for (const MetaStatus& meta : status->metas) objects += meta.objects;
    for (const NodeStatus& node : status->nodes) bytes += node.up ? node.object_bytes : 0;
    record_.usage.update({{"objects_held", objects}, {"replicas_mb", Ratio(bytes, 1e6)}});
  }

  void CollectOutcomes() {
    std::ranges::copy(shared_.ops, record_.workload.ops.begin());
    for (OpId id = 0; id < shared_.ops.size(); ++id) {
      Outcome& outcome = record_.outcomes.emplace_back(shared_.slot(id).outcome);
      outcome.start -= control_.zero;
      outcome.end = shared_.slot(id).finished ? outcome.end - control_.zero : kForever;
      if (const ReadTimes* times = shared_.times(id)) record_.read_times.push_back(*times);
    }
    for (size_t i = 1; i < std::min<size_t>(control_.messages, shared_.messages.size()); ++i) {
      record_.messages.emplace_back(shared_.messages[i].data());
    }

    Costs& costs = record_.costs;
    double own_cpu_seconds = 0;
    uint64_t retries = 0, resident_bytes = 0;
    for (const WorkerState& worker : shared_.workers) {
      costs.cpu_seconds += worker.cpu_seconds - worker.own_cpu_seconds;
      costs.wire_bytes += worker.shared_bytes;
      costs.local_bytes += worker.local_bytes;
      costs.lookups += worker.lookups;
      costs.requests += worker.requests;
      own_cpu_seconds += worker.own_cpu_seconds;
      retries += worker.retries;
      resident_bytes = std::max(resident_bytes, worker.resident_bytes);
    }
    record_.usage["largest_resident_mb"]["process_of_clients"] = Ratio(resident_bytes, 1e6);
    record_.usage["retries"] = retries;
    Report& cores = record_.usage["cores_used"];
    cores["client"] = Ratio(costs.cpu_seconds, costs.seconds);
    for (size_t i = 0; pool_ && i < kRoles.size(); ++i) {
      cores[ToString(kRoles[i])] = Ratio(cpu_by_role_[i], costs.seconds);
      costs.cpu_seconds += cpu_by_role_[i];
    }
    cores["benchmark"] = Ratio(own_cpu_seconds, costs.seconds);
  }

  const ReplayOptions& options_;
  const RunningPool running_;
  Record record_;
  const Workload& workload_ = record_.workload;
  std::vector<Fault> faults_;  // As planned.
  const std::vector<std::vector<uint32_t>> clients_;
  const Schedule schedule_;
  SharedState shared_;
  Control& control_ = shared_.control();
  ClientOptions client_options_;
  const double unix_offset_ = UnixTimeOf(0);  // Taken once, since Unix time can step.
  std::optional<double> agreed_zero_;
  std::optional<Pool> pool_;
  std::vector<pid_t> workers_;
  std::unique_ptr<Client> client_;
  std::array<double, kRoles.size()> cpu_by_role_ = {};
};

}  // namespace

Record Replay(Workload workload, const ReplayOptions& options) {
  return Driver(std::move(workload), options).Run();
}

}  // namespace rangewell::bench
