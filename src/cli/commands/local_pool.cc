// `rangewell up` and `rangewell down`.

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <thread>

#include "access/cryptography.h"
#include "base/time.h"
#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "cli/pool_folder.h"
#include "cli/pool_plan.h"
#include "cli/recovery_run.h"
#include "cli/remark.h"
#include "cli/settings/memory_limit.h"
#include "cli/settings/settings.h"
#include "cli/settings/units.h"
#include "cli/stop_signals.h"
#include "rangewell/client.h"

namespace rangewell::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartLimit = 60s;
// A pool that is resumed has this long to serve, before `up` looks for a lost ledger or unproved replicas.
constexpr Duration kLookIntoItAfter = 8s;

// Held while a pool starts or stops, so that `up`s and `down`s of one folder take turns.
class FolderLock {
 public:
  explicit FolderLock(const fs::path& folder) : fd_(open(folder.c_str(), O_RDONLY | O_CLOEXEC)) {
    flock(fd_, LOCK_EX);
  }
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  ~FolderLock() { close(fd_); }

 private:
  int fd_;
};

// Owns the processes it starts, until Detach.
class LocalPool {
 public:
  LocalPool(const UpOptions& options, fs::path folder) : options_(options), folder_(std::move(folder)) {}

  Status Start() {
    const FolderLock lock(folder_);
    const Result<Cluster> earlier = ReadCluster(folder_);
    if (!earlier.ok() && earlier.status().code() != Code::kMiss) return earlier.status();
    resumed_ = earlier.ok();
    if (Status status = resumed_ ? CheckResumable(folder_, *earlier, options_) : CheckUnused(folder_);
        !status.ok())
      return status;
    const auto keys = launch::PoolKeys::Write(
        folder_, std::string(options_.secure ? access::kEveryNamespace : ""),
        options_.tls ? std::vector<std::string>{"127.0.0.1", "localhost"} : std::vector<std::string>{});
    if (!keys.ok()) return keys.status();
    keys_ = *keys;
    return resumed_ ? Resume(*earlier) : Found();
  }

  bool resumed() const { return resumed_; }
  // What to tell the user, if the pool runs but cannot serve all that it has until they decide.
  const std::string& needs_order() const { return needs_order_; }
  std::string address() const { return cluster_.AddressForClients(); }
  const launch::PoolKeys& keys() const { return keys_; }

  void Detach() {
    for (Child& child : children_) child.process.Release();
  }

  // Returns after a stop signal, or after `rangewell down`.
  Status Watch() {
    int signal = 0;
    while ((signal = stop_.WaitFor(100ms)) == 0) {
      const FolderLock lock(folder_);
      if (!StillOurs()) return {};
      std::erase_if(children_, [](Child& child) {
        if (child.process.Running()) return false;
        Remark("{} has ended; see {}\n", child.member->name, child.member->log);
        return true;
      });
    }
    const FolderLock lock(folder_);
    if (!StillOurs()) return {};
    // Only Ctrl-C is the user's own word. The other signals also come at a reboot, which disks outlive.
    if (signal == SIGINT || options_.disk_size == 0) return Dismantle(folder_, cluster_);
    Remark("The pool's disks stay in {}. The same `up` resumes it, and `down` deletes them\n",
           folder_.string());
    return StopPool(cluster_);
  }

 private:
  struct Child {
    const Member* member;
    launch::Process process;
  };

  bool StillOurs() const {
    const Result<Cluster> recorded = ReadCluster(folder_);
    return recorded.ok() && recorded->address == cluster_.address;
  }

  Status Found() {
    absl::Cleanup on_failure = [this] {
      children_.clear();
      DeleteFiles(folder_, cluster_);
    };
    fs::create_directory(LedgerFolder(folder_));
    auto plan = PlanPool(options_, folder_, keys_, ports_);
    if (!plan.ok()) return plan.status();
    cluster_ = *plan;
    if (Status status = WritePlan(folder_, cluster_); !status.ok()) return status;
    if (Status status = Launch("etcd:"); !status.ok()) return status;
    const Result<uint64_t> id = [&]() -> Result<uint64_t> {
      const auto session = OpenLedger();
      return session.ok() ? (*session)->Found({}, WhileStarting()) : session.status();
    }();
    if (!id.ok()) return id.status();
    SetPoolId(cluster_, *id);
    if (Status status = WritePlan(folder_, cluster_); !status.ok()) return status;
    if (Status status = Launch(cluster_.custodian); !status.ok()) return status;
    if (Status status = LaunchServers(); !status.ok()) return status;
    std::move(on_failure).Cancel();
    return {};
  }

  Status Resume(const Cluster& earlier) {
    cluster_ = earlier;
    for (Member& member : cluster_.processes) {
      for (const std::string& address : std::set{member.listen, member.http}) {
        if (Status status = ports_.ReserveExactly(address); !status.ok()) {
          return {status.code(),
                  fmt::format("cannot resume the pool in {}: {}. Free that port, or delete the "
                              "pool with `rangewell down`",
                              folder_.string(), status.message())};
        }
      }
      member.argv.at(0) = launch::ThisProgram();
    }
    // One that has outlived its nodes may have their memory.
    if (Member& custodian = cluster_.custodian;
        !custodian.argv.empty() && launch::FindProcesses({custodian.argv}).empty()) {
      custodian.argv[0] = launch::ThisProgram();
      if (Status status = Launch(custodian); !status.ok()) return status;
    }
    if (Status status = Launch("etcd:"); !status.ok()) return status;
    if (cluster_.pool_id == 0) {
      const auto session = OpenLedger();
      const Result<wire::PoolMap> map =
          session.ok() ? (*session)->ReadMap(WhileStarting()) : session.status();
      if (!map.ok()) {
        return {
            map.status().code(),
            fmt::format("cannot learn the id of the pool in {}: {}. To delete the pool, run `rangewell down`",
                        folder_.string(), map.status().message())};
      }
      SetPoolId(cluster_, map->pool_id());
    }
    return LaunchServers();
  }

  Result<std::unique_ptr<LedgerSession>> OpenLedger() const {
    const LocalLedger ledger = LedgerOf(cluster_);
    return LedgerSession::Open(ledger.address, ledger.tls);
  }

  KeepTrying WhileStarting() {
    return [this, in_time = ForAtMost(Seconds(kStartLimit))] {
      const Status status = CheckStartup();
      return status.ok() ? in_time() : status;
    };
  }

  // Does what needs no order. It has started every process of the pool, so no other nodes have served.
  Status Recover() {
    const auto session = OpenLedger();
    if (!session.ok()) return session.status();
    const auto keys = access::LoadKeys(
        {.token = {.file = keys_.token}, .tls = {keys_.tls.authority}, .only_user = geteuid()});
    if (!keys.ok()) return keys.status();
    RecoveryRun run(**session, {.pool_id = cluster_.pool_id,
                                .servers = ParsePoolAddress(cluster_.address)->servers,
                                .credentials = std::make_shared<access::Credentials>(*keys)});
    const Result<meta::RecoveryPlan> plan = run.Plan();
    if (!plan.ok() || plan->step == meta::RecoveryPlan::kNothingToDo) return plan.status();
    if (plan->step == meta::RecoveryPlan::kReady) {
      Remark("Recovering the pool.\n{}", plan->text);
      return run.CarryOut(*plan);
    }
    needs_order_ =
        fmt::format("{}The pool is left running for that:\n  {}", plan->text, RecoverCommandFor(cluster_));
    return {};
  }

  Status LaunchServers() {
    if (Status status = Launch("meta:"); !status.ok()) return status;
    if (Status status = Launch("node:"); !status.ok()) return status;
    if (Status status = AwaitServing(); !status.ok()) return status;
    return WriteCluster(folder_, cluster_);
  }

  Status Launch(std::string_view role) {
    for (Member& member : cluster_.processes) {
      if (!member.name.starts_with(role)) continue;
      if (Status status = Launch(member); !status.ok()) return status;
    }
    return {};
  }

  Status Launch(Member& member) {
    if (!resumed_) fs::remove(member.log);
    auto process =
        launch::Process::Start(member.argv, {.log = member.log, .die_with_parent = !options_.detach});
    if (!process.ok()) return process.status();
    member.pid = process->pid();
    children_.push_back({&member, std::move(*process)});
    return {};
  }

  Status CheckStartup() {
    if (stop_.WaitFor(0s)) return {Code::kUnavailable, "interrupted before the pool served"};
    for (Child& child : children_) {
      if (child.process.Running()) continue;
      return {Code::kUnavailable, fmt::format("{} ended while starting. {} says:\n{}", child.member->name,
                                              child.member->log, launch::LogTail(child.member->log))};
    }
    return {};
  }

  bool Complete(const PoolStatus& pool) const {
    return pool.serving && std::ranges::count_if(pool.nodes, &NodeStatus::up) == options_.nodes &&
           std::ranges::count_if(pool.metas, &MetaStatus::up) == options_.metas;
  }

  Status AwaitServing() {
    const auto deadline = std::chrono::steady_clock::now() + kStartLimit;
    auto look_into_it = std::chrono::steady_clock::now() + kLookIntoItAfter;
    std::string obstacle;
    std::unique_ptr<Client> client;
    while (std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(10ms);
      if (Status status = CheckStartup(); !status.ok()) return status;
      if (!client) {
        auto connected = Client::Connect(cluster_.address, {.threads = 1,
                                                            .connect_timeout = 1s,
                                                            .token_file = keys_.token,
                                                            .tls_ca_file = keys_.tls.authority});
        if (!connected.ok()) continue;
        client = std::move(*connected);
      }
      if (const auto pool = client->Describe(); pool.ok() && Complete(*pool)) return {};
      if (!resumed_ || std::chrono::steady_clock::now() < look_into_it) continue;
      const Status recovered = Recover();
      if (!needs_order_.empty()) return {};
      obstacle = recovered.ok() ? "" : " (" + recovered.message() + ")";
      look_into_it = std::chrono::steady_clock::now() + kLookIntoItAfter;
    }
    return {Code::kTimeout, fmt::format("the pool does not serve after {} s{}; see the logs in {}",
                                        Seconds(kStartLimit), obstacle, folder_.string())};
  }

  const StopSignals stop_;
  const UpOptions& options_;
  const fs::path folder_;
  launch::PortReservations ports_;
  launch::PoolKeys keys_;
  Cluster cluster_;
  bool resumed_ = false;
  std::string needs_order_;
  std::vector<Child> children_;
};

}  // namespace

Status Up(const UpOptions& options) {
  if (Status status = access::CheckCryptography(); !status.ok()) return status;
  if (options.replicas > options.nodes) {
    return {Code::kInvalid, fmt::format("{} replicas need as many nodes; raise --nodes, or add --replicas {}",
                                        options.replicas, options.nodes)};
  }
  if (Status fits = CheckMemoryFits(options.memory, options.nodes, options.disk_size > 0 ? 1 : 0);
      !fits.ok() && !options.overcommit)
    return fits;
  const Result<fs::path> folder = PoolFolder(options.dir);
  if (!folder.ok()) return folder.status();
  if (std::error_code error; fs::create_directories(*folder, error), error) {
    return {Code::kInvalid, fmt::format("cannot create {}: {}", folder->string(), error.message())};
  }

  spdlog::set_level(spdlog::level::err);  // That etcd does not answer while it starts is no news.
  // The command lines in cluster.json say all there is to say, whatever was set for some other pool.
  for (const std::string& variable : VariablesOtherThan({})) unsetenv(variable.c_str());
  LocalPool pool(options, *folder);
  if (Status status = pool.Start(); !status.ok()) return status;
  if (!pool.needs_order().empty()) {
    if (options.detach) {
      pool.Detach();
      return {Code::kUnavailable, pool.needs_order()};
    }
    fmt::print("{}\n", pool.needs_order());
    std::fflush(stdout);
    return pool.Watch();
  }
  const std::string down = options.dir.empty() ? "rangewell down" : "rangewell down --dir " + options.dir;
  fmt::print(
      "Serving at {}\n  nodes: {} of {}   replicas: {}   meta servers: {}   ledger: {}\n"
      "  cluster.json and the logs are in {}\n  Stop it with {}`{}`\n",
      pool.address(), options.nodes, FormatSize(options.memory), options.replicas, options.metas,
      options.ledger, folder->string(), options.detach ? "" : "Ctrl-C or ", down);
  if (pool.resumed()) fmt::print("  This resumes the pool that was in that folder\n");
  if (options.secure)
    fmt::print("  Clients need a token: export RANGEWELL_TOKEN_FILE={}\n", pool.keys().token);
  if (options.tls) fmt::print("  Clients need TLS: export RANGEWELL_TLS_CA={}\n", pool.keys().tls.authority);
  std::fflush(stdout);
  if (!options.detach) return pool.Watch();
  pool.Detach();
  return {};
}

Status Down(const std::string& dir) {
  const Result<fs::path> folder = PoolFolder(dir);
  if (!folder.ok()) return folder.status();
  const FolderLock lock(*folder);
  const Result<Cluster> cluster = ReadCluster(*folder);
  if (cluster.status().code() == Code::kMiss) {
    fmt::print("No pool is running in {}\n", folder->string());
    return {};
  }
  if (!cluster.ok()) return cluster.status();
  if (Status status = CheckNoCopy(*folder, *cluster); !status.ok()) return status;
  const Status status = Dismantle(*folder, *cluster);
  if (status.ok()) fmt::print("Stopped the pool at {}\n", cluster->address);
  return status;
}

}  // namespace rangewell::cli
