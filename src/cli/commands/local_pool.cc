// `rangewell up` and `rangewell down`.

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/time.h"
#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "cli/commands/init.h"
#include "cli/pool_plan.h"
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

// By command line, not by recorded pid: a process may have been restarted, and its old pid reused.
std::vector<pid_t> Running(const Cluster& cluster, bool etcd) {
  std::vector<launch::Argv> command_lines;
  for (const Member& member : cluster.processes) {
    if (IsEtcd(member) != etcd) continue;
    command_lines.push_back(member.argv);
    // A guard turns into the command that it was given.
    const auto dashes = std::ranges::find(member.argv, "--");
    if (dashes != member.argv.end()) command_lines.emplace_back(dashes + 1, member.argv.end());
  }
  return launch::FindProcesses(command_lines);
}

// Only those that `up` made. A folder stays if it holds anything else.
void RemoveDisks(const fs::path& folder, const Cluster& cluster) {
  for (const Member& member : cluster.processes) {
    const fs::path disk = DiskFolder(folder, member);
    if (std::ranges::count(member.argv, disk.string()) == 0) continue;
    unlink((disk / "rangewell.disk").c_str());
    rmdir(disk.c_str());
  }
}

// The ledger goes too: what it names was in the nodes' memory. No other pool would believe the disks.
Status Dismantle(const fs::path& folder, const Cluster& cluster) {
  // First, so that the nodes stop for good.
  Status custodian = launch::StopProcesses(launch::FindProcesses({cluster.custodian.argv}), /*grace=*/0s);
  Status servers = launch::StopProcesses(Running(cluster, /*etcd=*/false));
  // Asked politely, each etcd member would spend seconds handing over to others that are leaving too.
  Status etcd = launch::StopProcesses(Running(cluster, /*etcd=*/true), /*grace=*/0s);
  if (!custodian.ok()) return custodian;
  if (!servers.ok()) return servers;
  if (!etcd.ok()) return etcd;
  RemoveDisks(folder, cluster);
  fs::remove_all(LedgerFolder(folder));
  fs::remove_all(LedgerTlsFolder(folder));
  fs::remove(ClusterFile(folder));
  return {};
}

// Owns the processes it starts, until Detach.
class LocalPool {
 public:
  LocalPool(const UpOptions& options, fs::path folder) : options_(options), folder_(std::move(folder)) {}

  Status Start() {
    const FolderLock lock(folder_);
    if (Status status = ClearFolder(); !status.ok()) return status;
    const auto keys = launch::PoolKeys::Write(
        folder_, std::string(options_.secure ? access::kEveryNamespace : ""),
        options_.tls ? std::vector<std::string>{"127.0.0.1", "localhost"} : std::vector<std::string>{});
    if (!keys.ok()) return keys.status();
    keys_ = *keys;
    auto plan = PlanPool(options_, folder_, keys_, ports_);
    if (!plan.ok()) return plan.status();
    cluster_ = plan->cluster;
    absl::Cleanup on_failure = [this] {
      children_.clear();
      RemoveDisks(folder_, cluster_);
    };

    if (Status status = Launch("etcd:"); !status.ok()) return status;
    const InitOptions init{.ledger = plan->ledger,
                           .just_created = true,
                           .timeout = Seconds(kStartLimit),
                           .tls = plan->ledger_tls};
    if (Status status = FoundPool(init, [this] { return CheckStartup(); }); !status.ok()) return status;
    if (Status status = Launch(cluster_.custodian); !status.ok()) return status;
    if (Status status = Launch("meta:"); !status.ok()) return status;
    if (Status status = Launch("node:"); !status.ok()) return status;
    if (Status status = AwaitServing(); !status.ok()) return status;
    if (Status status = WriteCluster(folder_, cluster_); !status.ok()) return status;
    std::move(on_failure).Cancel();
    return {};
  }

  const std::string& address() const { return cluster_.address; }
  const launch::PoolKeys& keys() const { return keys_; }

  void Detach() {
    for (Child& child : children_) child.process.Release();
  }

  // Returns after a stop signal, or after `rangewell down`.
  Status Watch() {
    while (!stop_.WaitFor(100ms)) {
      const FolderLock lock(folder_);
      if (!StillOurs()) return {};
      std::erase_if(children_, [](Child& child) {
        if (child.process.Running()) return false;
        Remark("{} has ended; see {}\n", child.member->name, child.member->log);
        return true;
      });
    }
    const FolderLock lock(folder_);
    return StillOurs() ? Dismantle(folder_, cluster_) : Status();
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

  Status ClearFolder() {
    const Result<Cluster> old = ReadCluster(folder_);
    if (!old.ok() && old.status().code() != Code::kMiss) return old.status();
    if (old.ok() && !(Running(*old, /*etcd=*/false).empty() && Running(*old, /*etcd=*/true).empty())) {
      return {Code::kInvalid,
              fmt::format("a pool is already running in {}; stop it with `rangewell down`, or "
                          "choose another --dir",
                          folder_.string())};
    }
    if (Status status = Dismantle(folder_, old.ok() ? *old : Cluster()); !status.ok()) return status;
    fs::create_directory(LedgerFolder(folder_));
    return {};
  }

  Status Launch(std::string_view role) {
    for (Member& member : cluster_.processes) {
      if (!member.name.starts_with(role)) continue;
      if (Status status = Launch(member); !status.ok()) return status;
    }
    return {};
  }

  Status Launch(Member& member) {
    fs::remove(member.log);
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
    }
    return {Code::kTimeout, fmt::format("the pool does not serve after {} s; see the logs in {}",
                                        Seconds(kStartLimit), folder_.string())};
  }

  const StopSignals stop_;
  const UpOptions& options_;
  const fs::path folder_;
  launch::PortReservations ports_;
  launch::PoolKeys keys_;
  Cluster cluster_;
  std::vector<Child> children_;
};

}  // namespace

Status Up(const UpOptions& options) {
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
  const std::string down = options.dir.empty() ? "rangewell down" : "rangewell down --dir " + options.dir;
  fmt::print(
      "Serving at {}\n  nodes: {} of {}   replicas: {}   meta servers: {}   ledger: {}\n"
      "  cluster.json and the logs are in {}\n  Stop it with {}`{}`\n",
      pool.address(), options.nodes, FormatSize(options.memory), options.replicas, options.metas,
      options.ledger, folder->string(), options.detach ? "" : "Ctrl-C or ", down);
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
  const Status status = Dismantle(*folder, *cluster);
  if (status.ok()) fmt::print("Stopped the pool at {}\n", cluster->address);
  return status;
}

}  // namespace rangewell::cli
