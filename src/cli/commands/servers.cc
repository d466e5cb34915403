// `rangewell node` and `rangewell meta`.

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <thread>

#include "base/ids.h"
#include "base/values.h"
#include "cli/commands.h"
#include "cli/pool_id.h"
#include "cli/settings/addresses.h"
#include "cli/settings/memory_limit.h"
#include "cli/settings/units.h"
#include "cli/stop_signals.h"
#include "io/host_limits.h"
#include "io/loop_threads.h"
#include "io/tls/own_certificate.h"
#include "launch/process.h"
#include "ledger/open.h"
#include "meta/server.h"
#include "monitor/replica_log.h"
#include "monitor/sites.h"
#include "node/node.h"
#include "storage/disk/file_drive.h"

namespace rangewell::cli {
namespace {

// A handover waits up to 2 s for its heirs to catch up, and then for the ledger.
constexpr Duration kHandoverLimit = 4500ms;
// Freeing millions of entries takes seconds, and is not worth breaking the promise to exit within five.
constexpr Duration kExitLimit = kHandoverLimit + 100ms;
// The same for a node whose successor is waiting for its port.
constexpr Duration kTidyingLimit = 50ms;
constexpr Duration kOpeningLimit = 30s;  // Of its drives.

// A thread that waits for a stalled drive keeps its process from ending, and so would keep its port and
// locks.
[[noreturn]] void ExitBesideStalledDrive(const Status& status) {
  if (!status.ok()) spdlog::error("{}", status.message());
  closefrom(STDERR_FILENO + 1);
  syscall(SYS_exit_group, status.ok() ? 0 : 3);
  std::abort();
}

void ExitAfter(Duration limit) {
  // Not by _exit, at which TSan takes a thread that was about to be joined for a leak.
  std::signal(SIGALRM, [](int) { syscall(SYS_exit_group, 0); });
  const itimerval timer{.it_value = {.tv_sec = limit / 1s, .tv_usec = limit % 1s / 1us}};
  setitimer(ITIMER_REAL, &timer, nullptr);
}

// What every server needs before it starts its threads.
struct ServerProcess {
  StopSignals stop;
  access::KeyWatcher keys;
  std::string host;  // As peers name it.
};

Result<ServerProcess> Prepare(const std::string& listen, const std::string& advertise,
                              const ServerOptions& options, std::initializer_list<int> more_signals = {}) {
  if (Status status = CheckAddresses(listen, advertise, options); !status.ok()) return status;
  const io::TlsFiles& tls = options.tls;
  if (!tls.empty() && (tls.authority.empty() || tls.certificate.empty() || tls.key.empty())) {
    return Status(Code::kInvalid, "TLS needs all of --tls-ca, --tls-cert and --tls-key");
  }
  const StopSignals stop(more_signals);
  launch::RaiseOpenFileLimit();
  const std::string host(HostOf(advertise.empty() ? listen : advertise));
  auto keys =
      access::KeyWatcher::Start({.secrets = SecretSource(options.secret_file),
                                 .tls = tls,
                                 .host = host,
                                 .only_user = options.insecure ? std::nullopt : std::optional(geteuid())});
  if (!keys.ok()) return keys.status();
  return ServerProcess{stop, std::move(*keys), host};
}

// A node shares its host with serving, and the small nodes of a local pool share theirs with each other.
int DefaultNodeThreads(uint64_t memory) {
  constexpr uint64_t kMemoryPerThread = uint64_t{128} << 20;
  const uint64_t cores = io::UsableCores();
  return static_cast<int>(std::clamp<uint64_t>(std::min(cores / 2, memory / kMemoryPerThread), 1, 8));
}

// Pods on one machine have addresses of their own, but fail with its kernel. Empty if that has no name.
std::string DefaultDomain() {
  constexpr size_t kShown = 13;  // 48 random bits.
  const std::string boot = io::BootId();
  return boot.empty() ? "" : "boot-" + boot.substr(0, kShown);
}

// Null if no address was given.
Result<std::unique_ptr<monitor::HttpServer>> ServeHttp(const std::string& address, monitor::Site site) {
  if (address.empty()) return std::unique_ptr<monitor::HttpServer>();
  return monitor::HttpServer::Start(address, std::move(site));
}

bool HasCustodian(const std::string& custodian) {
  const Status found = launch::FindCustodian(custodian);
  // It may only lack a descriptor to look with, and will have one later.
  if (found.ok() || found.code() == Code::kUnavailable) return true;
  spdlog::warn("without its custodian, this node stops for good: {}", found.message());
  return false;
}

// For a deposit, however many the node has used by then: its index, the parcel's two ends, and two sockets.
std::vector<io::Descriptor> ReserveDescriptors() {
  std::vector<io::Descriptor> reserved(5);
  for (io::Descriptor& each : reserved) each = io::Descriptor(eventfd(0, EFD_CLOEXEC));
  return reserved;
}

// Even a node without a custodian does this, so that no later one takes what has gone stale meanwhile.
Result<node::KeptMemory> ClaimMemory(const node::Node& node, const std::string& custodian,
                                     const StopSignals& stop) {
  Result<node::KeptMemory> memory =
      launch::ClaimDeposit(node.listen_address(), [&] { return stop.IsPending(); });
  if (memory.status().code() == Code::kTimeout) return memory;
  if (!memory.ok())
    spdlog::warn("starting empty, since memory that was kept for it cannot be had: {}",
                 memory.status().message());
  if (memory.ok() && !memory->empty()) return memory;
  if (const Status told = custodian.empty() ? Status() : launch::TellCustodianOfEmptyStart(custodian);
      !told.ok())
    spdlog::warn("run `rangewell custodian {}`, or a restart will lose this node's objects: {}", custodian,
                 told.message());
  return node::KeptMemory();
}

Status RefuseMemory(const node::Node& node, const node::KeptMemory& memory, const std::string& custodian,
                    const std::string& why) {
  const Result<std::string> keeper = launch::ReturnDeposit(custodian, node.listen_address(), memory);
  if (!keeper.ok())
    return {Code::kInvalid,
            fmt::format("{}, and no custodian takes it back: {}", why, keeper.status().message())};
  return {Code::kInvalid,
          fmt::format("{}. Mend its pool's id. Or, to give those objects up, restart the custodian {}, "
                      "which has them again",
                      why, *keeper)};
}

Status DepositMemory(node::Node& node, const std::string& custodian, std::vector<io::Descriptor> reserved) {
  const uint64_t replicas = node.stats().replicas;
  reserved.pop_back();
  const Result<node::KeptMemory> memory = node.Save();
  if (!memory.ok()) return memory.status();
  reserved.clear();
  const Status status = launch::DepositWithCustodian(custodian, node.listen_address(), *memory);
  if (status.ok()) spdlog::info("left {} replicas with the custodian {}", replicas, custodian);
  return status;
}

// False when it is over. Memory that no object needs yet is not worth making the host short of it.
bool WarmSome(node::Node& node) {
  constexpr double kShareToLeave = 0.1;
  if (io::AvailableShareOfMemory() < kShareToLeave) {
    spdlog::info("the host is short of memory, so this node takes the rest of its own only as it fills");
    return false;
  }
  if (node.Warm()) return true;
  spdlog::info("has taken its memory ahead of puts, as far as the kernel allows");
  return false;
}

// Gives the signal that stops the node.
int AwaitStop(node::Node& node, const StopSignals& stop, bool warms) {
  for (;;) {
    const bool thawed = node.Thaw();
    if (!thawed && warms) warms = WarmSome(node);
    const int signal = thawed || warms ? stop.WaitFor(0s) : stop.Wait();
    if (signal != 0 && signal != SIGUSR1) return signal;
    // For whoever is about to stop an empty node, and can't have a meta server drain it.
    if (signal == SIGUSR1 && node.store().DrainIfEmpty())
      spdlog::info("empty, and nothing new is taken until a restart");
  }
}

// An address that is empty, or that asks for any port, stays as it is.
Status AddToPort(std::string& address, size_t more) {
  if (address.empty() || more == 0) return {};
  Result<HostAndPort> parsed = ParseListeningAddress(address);
  if (!parsed.ok() || parsed->port == 0) return parsed.status();
  if (parsed->port + more > UINT16_MAX)
    return {Code::kInvalid, "too few ports follow that of " + address + " for so many --threads"};
  parsed->port += more;
  address = parsed->ToString();
  return {};
}

// Says whether the ledger has recorded it for them all in time.
bool LeaveTogether(const std::vector<monitor::MetaThread>& threads) {
  const auto limit = std::chrono::steady_clock::now() + kHandoverLimit;
  std::vector<std::future<void>> left;
  for (const monitor::MetaThread& thread : threads) {
    const auto done = std::make_shared<std::promise<void>>();
    left.push_back(done->get_future());
    thread.loop->Post([server = thread.server, done] { server->Leave([done] { done->set_value(); }); });
  }
  return std::ranges::all_of(
      left, [&](const auto& one) { return one.wait_until(limit) == std::future_status::ready; });
}

}  // namespace

Status RunNode(const NodeOptions& options) {
  node::Config config = options.config;
  if (Status fits = CheckMemoryFits(config.memory, 1, options.disks.size());
      !fits.ok() && !options.overcommit)
    return fits;
  if (!options.overcommit)
    config.may_grow_to = [disks = options.disks.size()](uint64_t size) {
      return CheckMemoryFits(size, 1, disks);
    };
  if (config.domain.empty()) config.domain = DefaultDomain();
  const auto process = Prepare(config.listen, config.advertise, options.server, {SIGUSR1});
  if (!process.ok()) return process.status();
  config.credentials = process->keys.credentials();
  const Result<uint64_t> pool_id =
      RequirePoolId(config.pool_id, options.pool.pool_id, *config.credentials->keys());
  if (!pool_id.ok()) return pool_id.status();
  config.pool_id = *pool_id;
  config.metas = options.pool.servers;
  config.max_connections = sysconf(_SC_OPEN_MAX);
  std::vector<io::Descriptor> reserved = ReserveDescriptors();
  if (!options.replica_log.empty()) {
    auto log = monitor::OpenReplicaLog(options.replica_log);
    if (!log.ok()) return log.status();
    config.observer = std::move(*log);
  }

  const auto disks = options.skip_missing_disks ? storage::WithoutMissing(options.disks) : options.disks;
  config.missing_drives = options.disks.size() - disks.size();
  for (auto& drive : storage::OpenDrives(disks, options.disk_size, kOpeningLimit)) {
    if (!drive.ok()) return drive.status();
    config.disks.drives.push_back(std::move(*drive));
  }

  const int thread_count = options.threads > 0 ? options.threads : DefaultNodeThreads(config.memory);
  io::LoopThreads threads(thread_count, "node");
  auto node = node::Node::Open(threads.loops(), config);
  if (!node.ok()) return node.status();
  auto http = ServeHttp(options.server.http, monitor::NodeSite(**node, threads.loops(), config.credentials));
  if (!http.ok()) return http.status();
  spdlog::info("node on {} with {} and {} threads", (*node)->address(), FormatSize(config.memory),
               thread_count);
  threads.Start();
  Result<node::KeptMemory> claimed = ClaimMemory(**node, options.custodian, process->stop);
  if (!claimed.ok()) {
    (*http).reset();
    threads.Stop();
    return claimed.status();
  }
  node::KeptMemory& memory = *claimed;
  if (const uint64_t owner = node::PoolOf(memory); owner != 0 && owner != config.pool_id) {
    (*http).reset();
    threads.Stop();
    reserved.clear();
    return RefuseMemory(
        **node, memory, options.custodian,
        fmt::format("the memory that was kept for this node has objects of the pool {}, and not of {}",
                    FormatPoolId(owner), FormatPoolId(config.pool_id)));
  }
  (*node)->Join(std::move(memory), [] { std::this_thread::sleep_for(1ms); });

  const bool may_restart = AwaitStop(**node, process->stop, /*warms=*/!options.overcommit) != SIGINT &&
                           !options.custodian.empty() && HasCustodian(options.custodian);
  std::promise<bool> said, closed;
  threads.loops().front()->Post([&] {
    if (!may_restart) (*node)->SayGoodbye();
    said.set_value(may_restart && (*node)->SayRestarting());
    (*node)->CloseDisks([&](bool answered) { closed.set_value(answered); });
  });
  const bool restarting = said.get_future().get();
  const bool drives_answered = closed.get_future().get();
  (*http).reset();
  threads.Stop();
  Status status = restarting ? DepositMemory(**node, options.custodian, std::move(reserved)) : Status();
  if (!status.ok()) status = {status.code(), "its objects are not kept: " + status.message()};
  if (!drives_answered) ExitBesideStalledDrive(status);
  if (restarting && status.ok()) ExitAfter(kTidyingLimit);
  return status;
}

Status RunCustodian(const launch::CustodianOptions& options) {
  const StopSignals stop;
  launch::RaiseOpenFileLimit();  // It also limits the descriptors that this user's sockets may hold.
  return launch::RunCustodian(options, [&] { return stop.WaitFor(0s) != 0; });
}

Status RunMeta(const MetaOptions& options) {
  meta::Config config = options.config;
  config.ledger = options.ledger;
  if (config.domain.empty()) config.domain = DefaultDomain();
  const auto process = Prepare(config.listen, config.advertise, options.server);
  if (!process.ok()) return process.status();
  config.credentials = process->keys.credentials();
  const Result<uint64_t> pool_id = RequirePoolId(config.pool_id, 0, *config.credentials->keys());
  if (!pool_id.ok()) return pool_id.status();
  config.pool_id = *pool_id;
  config.max_connections = sysconf(_SC_OPEN_MAX) / options.threads;
  access::KeySources for_ledger{.tls = options.ledger_tls, .for_etcd = true};
  if (for_ledger.tls.empty() && options.ledger.starts_with("etcd:")) {
    for_ledger.tls = options.server.tls;
    for_ledger.host = process->host;
  }
  const auto ledger_keys = access::KeyWatcher::Start(for_ledger);
  if (!ledger_keys.ok()) return ledger_keys.status();

  config.certificate_expired = [credentials = config.credentials] {
    const io::TlsContext::Ptr tls = credentials->keys()->tls;
    return tls && io::OwnCertificateHasExpired(*tls);
  };

  io::LoopThreads threads(options.threads, "meta");
  if (options.threads > 1) config.process = threads.loops().front()->Random() | 1;
  std::vector<std::unique_ptr<ledger::Ledger>> ledgers;
  std::vector<std::unique_ptr<meta::Server>> servers;
  std::vector<monitor::MetaThread> started;
  for (io::Loop* loop : threads.loops()) {
    meta::Config own = config;
    for (std::string* address : {&own.listen, &own.advertise}) {
      if (Status status = AddToPort(*address, started.size()); !status.ok()) return status;
    }
    // The etcd member that takes a call has twice the work of the others, so the servers spread over them.
    auto ledger =
        ledger::Open(*loop, options.ledger, ledger_keys->credentials(), /*first_member=*/loop->Random());
    if (!ledger.ok()) return ledger.status();
    auto server = meta::Server::Start(*loop, *ledgers.emplace_back(std::move(*ledger)), std::move(own));
    if (!server.ok()) return server.status();
    started.push_back({servers.emplace_back(std::move(*server)).get(), loop});
  }
  auto http = ServeHttp(options.server.http, monitor::MetaSite(started, config.credentials));
  if (!http.ok()) return http.status();
  for (const auto& server : servers) {
    spdlog::info("meta server on {} with ledger {}, for the pool {}", server->address(), options.ledger,
                 FormatPoolId(config.pool_id));
  }
  threads.Start();
  process->stop.Wait();

  ExitAfter(kExitLimit);
  if (LeaveTogether(started)) {
    spdlog::info("this server has left the pool, and owns no shard");
  } else {
    spdlog::warn(
        "the ledger did not record a handover, so the other meta servers will take over by themselves");
  }
  (*http).reset();
  threads.Stop();
  return {};
}

}  // namespace rangewell::cli
