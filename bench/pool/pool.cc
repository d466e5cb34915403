#include "pool/pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <set>

#include "access/token.h"
#include "base/ids.h"
#include "base/values.h"
#include "common/clock.h"
#include "common/must.h"
#include "common/sandbox.h"
#include "common/usage.h"
#include "launch/etcd.h"

namespace rangewell::bench {
namespace {

namespace fs = std::filesystem;

constexpr uint16_t kServerPort = 7400;
constexpr uint16_t kEtcdPeerPort = 7401;
constexpr uint16_t kHttpPort = 7499;
// Servers run in this group, which is how a cut tells their sockets from those of the clients beside them.
constexpr gid_t kServerGroup = 7400;
constexpr double kStartSeconds = 120;

std::string RangewellProgram() {
  const fs::path beside = launch::ThisProgram().parent_path() / "rangewell";
  if (fs::exists(beside)) return beside;
  if (const auto found = launch::FindProgram("rangewell")) return *found;
  throw std::runtime_error("the rangewell program is neither beside this one nor in PATH; run `make`");
}

fs::path ReplicaLogOf(fs::path log) { return log.replace_extension("replicas"); }

}  // namespace

Pool::Pool(const PoolShape& shape, const std::string& name_space) : shape_(shape) {
  static int pools = 0;
  folder_ = ScratchFolder() / fmt::format("pool-{}", pools++);
  fs::create_directory(folder_);
  if (shape.hosts) {
    std::vector<double> caps_mbit(shape.nodes, shape.link_mbit);
    caps_mbit.resize(shape.nodes + shape.metas + shape.etcds + 1);  // The last is the benchmark's own.
    caps_mbit.push_back(shape.link_mbit);                           // The guest host.
    network_.emplace(caps_mbit, shape.zones, shape.link_faults, shape.priority);
  }
  for (const auto& [role, count] :
       {std::pair{Role::kNode, shape.nodes}, {Role::kMeta, shape.metas}, {Role::kEtcd, shape.etcds}}) {
    for (uint32_t i = 0; i < count; ++i) {
      servers_.push_back({.target = {role, i},
                          .listen = Listen(servers_.size(), kServerPort),
                          .log = folder_ / fmt::format("{}-{}.log", ToString(role), i)});
      if (role != Role::kMeta) continue;
      address_ += (i > 0 ? "," : "") + servers_.back().listen;
      for (uint32_t thread = 1; thread < shape.meta_threads && !network_; ++thread)
        Must(ports_.ReserveExactly(AddressOfThread(i, thread)));
    }
  }

  WriteKeys(name_space);
  const std::string program = RangewellProgram();
  const std::string ledger = PlanLedger();
  const std::string pool_id = access::RandomHex(sizeof(uint64_t));
  for (Server& server : servers_) {
    if (server.target.role == Role::kEtcd) continue;
    server.argv = {program, ToString(server.target.role), "--listen", server.listen, "--pool-id", pool_id};
    const auto add = [&](const launch::Argv& more) { std::ranges::copy(more, back_inserter(server.argv)); };
    if (shape.hosts && !security_.tokens) add({"--insecure"});
    add(keys_.ServerFlags());
    if (server.target.role == Role::kMeta) {
      server.http = Listen(IndexOf(server.target), kHttpPort);
      add({"--http", server.http, "--ledger", ledger, "--replicas", std::to_string(shape.replicas)});
      if (shape.meta_threads > 1) add({"--threads", std::to_string(shape.meta_threads)});
      if (!shape.shedding) add({"--shedding", "off"});
      if (shape.zones.are_domains)
        add({"--domain", fmt::format("zone:{}", shape.zones.Of(IndexOf(server.target)))});
    } else {
      add({"--pool", address_, "--memory", std::to_string(shape.node_bytes)});
      add({"--overcommit"});  // Or hundreds of nodes would be taking their memory while they are measured.
      add({"--domain", shape.zones.are_domains ? fmt::format("zone:{}", shape.zones.Of(server.target.index))
                                               : ToString(server.target)});
      if (shape.replica_logs) add({"--replica-log", ReplicaLogOf(server.log)});
      add({shape.sockets_only ? "--sockets-only" : "--share-memory"});
      if (shape.node_threads > 0) add({"--threads", std::to_string(shape.node_threads)});
      if (shape.disk_bytes > 0) {
        add({"--disk", DiskFolder(server.target.index), "--disk-size", std::to_string(shape.disk_bytes),
             "--disk-writes-per-day", std::to_string(shape.disk_writes_per_day)});
      }
      if (!shape.custodians) continue;
      add({"--custodian", server.listen});
      const auto visit = VisitHost(server.target.index);
      const fs::path log = fs::path(server.log).replace_extension("custodian");
      server.custodian = Must(launch::Process::Start({program, "custodian", server.listen}, {.log = log}));
    }
  }

  for (uint32_t i = 0; i < shape.etcds; ++i) Start(servers_[IndexOf({Role::kEtcd, i})]);
  {
    const auto visit = VisitOwnHost();
    launch::Argv argv = {program, "init", "--just-created", "--pool-id", pool_id, "--ledger", ledger};
    std::ranges::copy(keys_.TlsFlags(), back_inserter(argv));
    auto init = Must(launch::Process::Start(argv, {folder_ / "init.log"}));
    while (init.Running()) SleepFor(0.01);
  }
  for (uint32_t i = 0; i < shape.metas; ++i) Start(servers_[IndexOf({Role::kMeta, i})]);
  std::vector<double>& launched = start_seconds_.emplace_back("nodes launched", 0).second;
  for (uint32_t i = 0; i < shape.nodes; ++i) {
    Start(servers_[i]);
    launched.push_back(Now() - began_);
  }
}

std::string Pool::AddressOfThread(uint32_t meta, uint32_t thread) const {
  HostAndPort address = Must(ParseAddress(AddressOf({Role::kMeta, meta})));
  address.port += thread;
  return address.ToString();
}

std::vector<std::string> Pool::MetaSites() const {
  std::vector<std::string> sites;
  for (uint32_t i = 0; i < shape_.metas; ++i) sites.push_back(servers_[IndexOf({Role::kMeta, i})].http);
  return sites;
}

fs::path Pool::DiskFolder(uint32_t node) const { return folder_ / fmt::format("disk-{}", node); }

DiskBytes Pool::DiskTraffic() const {
  DiskBytes total;
  for (const pid_t node : Pids(Role::kNode)) {
    const DiskBytes bytes = DiskBytesOf(node);
    total.read += bytes.read;
    total.written += bytes.written;
  }
  return total;
}

void Pool::WriteKeys(const std::string& name_space) {
  std::set<std::string> hosts;
  for (const Server& server : servers_) {
    if (security_.tls) hosts.emplace(HostOf(server.listen));
  }
  // A token for one namespace, as a deployment's clients have, so that nodes do compare.
  keys_ = Must(
      launch::PoolKeys::Write(folder_, security_.tokens ? name_space : "", {hosts.begin(), hosts.end()}));
  if (security_.tokens) setenv("RANGEWELL_TOKEN_FILE", keys_.token.c_str(), 1);
  if (security_.tls) setenv("RANGEWELL_TLS_CA", keys_.tls.authority.c_str(), 1);
}

std::string Pool::Listen(size_t host, uint16_t port) {
  return network_ ? fmt::format("{}:{}", Network::Address(host), port) : Must(ports_.Reserve());
}

std::string Pool::PlanLedger() {
  if (shape_.etcds == 0) return "sqlite:" + (folder_ / "ledger.db").string();
  const size_t first = IndexOf({Role::kEtcd, 0});
  std::vector<launch::EtcdMember> members;
  for (uint32_t i = 0; i < shape_.etcds; ++i) {
    members.push_back({.name = fmt::format("etcd{}", i),
                       .client = servers_[first + i].listen,
                       .peer = Listen(first + i, kEtcdPeerPort),
                       .data_dir = EtcdData(i)});
  }
  const std::vector<launch::Argv> commands = Must(launch::EtcdCommands(members, keys_.tls));
  for (uint32_t i = 0; i < shape_.etcds; ++i) servers_[first + i].argv = commands[i];
  return launch::EtcdLedgerAddress(members);
}

void Pool::Start(Server& server) {
  launch::Argv argv = server.argv;
  if (network_) {
    argv.insert(argv.begin(), {launch::FindProgram("setpriv").value_or("setpriv"), "--keep-groups",
                               fmt::format("--regid={}", kServerGroup), "--pdeathsig=KILL"});
  }
  const auto visit = VisitHost(IndexOf(server.target));
  server.process = Must(launch::Process::Start(argv, {.log = server.log}));
  server.paused = false;
  UpdateCpuLimit(server);
}

void Pool::UpdateCpuLimit(Server& server) {
  server.cpu_limit.reset();
  if (server.cores > 0 && server.process && !server.paused)
    server.cpu_limit.emplace(server.process->pid(), server.cores);
}

std::unique_ptr<Client> Pool::AwaitServing() {
  const auto visit = VisitOwnHost();
  std::unique_ptr<Client> client;
  std::string state;
  std::map<std::string, double> up_after;
  for (const double limit = Now() + kStartSeconds; Now() < limit; SleepFor(0.05)) {
    if (!Crashes().empty()) throw std::runtime_error("the pool did not start: " + crashes_.front());
    if (!client) {
      auto connected = Client::Connect(address_, {.threads = 1});
      state = connected.status().ToString();
      if (!connected.ok()) continue;
      client = std::move(*connected);
    }
    const Result<PoolStatus> status = client->Describe();
    state = status.status().ToString();
    if (!status.ok()) continue;
    for (const NodeStatus& node : status->nodes) {
      if (node.up) up_after.try_emplace(node.address, Now() - began_);
    }
    const size_t nodes = std::ranges::count(status->nodes, true, &NodeStatus::up);
    const size_t metas = std::ranges::count_if(status->metas, [](auto& m) { return m.up && m.shards > 0; });
    if (status->serving && nodes == shape_.nodes && metas == size_t{shape_.metas} * shape_.meta_threads) {
      std::vector<double>& up = start_seconds_.emplace_back("nodes up", 0).second;
      for (uint32_t i = 0; i < shape_.nodes; ++i) up.push_back(up_after[servers_[i].listen]);
      start_seconds_.push_back({"pool serves", {Now() - began_}});
      return client;
    }
    state = fmt::format("{} nodes are up and {} meta servers own shards", nodes, metas);
  }
  throw std::runtime_error(fmt::format("the pool does not serve after {} s: {}\n{}", kStartSeconds, state,
                                       launch::LogTail(servers_[shape_.nodes].log)));
}

size_t Pool::IndexOf(Target target) const {
  if (target.role == Role::kNode) return target.index;
  return shape_.nodes + (target.role == Role::kEtcd ? shape_.metas : 0) + target.index;
}

NetworkNamespace::Visit Pool::VisitHost(uint32_t node) const {
  return NetworkNamespace::Visit(network_ ? &network_->host(node) : nullptr);
}

void Pool::CapLinks() {
  if (network_) network_->CapLinks();
}

void Pool::Kill(Target target, int signal) {
  Server& server = servers_[IndexOf(target)];
  NoteIfCrashed(server);
  if (!server.process) return;
  server.earlier_cpu_seconds += bench::CpuSeconds(server.process->pid());
  // Freeing a large arena takes a while, and the next fault may be due at the same moment.
  server.process->Signal(signal);
  server.dying = std::exchange(server.process, std::nullopt);
  UpdateCpuLimit(server);
}

void Pool::Restart(Target target) {
  Kill(target);
  Server& server = servers_[IndexOf(target)];
  server.dying.reset();
  Start(server);
}

void Pool::Pause(Target target) {
  Server& server = servers_[IndexOf(target)];
  server.paused = true;
  UpdateCpuLimit(server);
  if (server.process) server.process->Signal(SIGSTOP);
}

void Pool::Resume(Target target) {
  Server& server = servers_[IndexOf(target)];
  if (server.process) server.process->Signal(SIGCONT);
  server.paused = false;
  UpdateCpuLimit(server);
}

void Pool::Suspend(Target node) {
  Resume(node);
  Kill(node, SIGTERM);
}

void Pool::Return(Target node) {
  Server& server = servers_[IndexOf(node)];
  for (const double limit = Now() + kStartSeconds; server.dying && server.dying->Running() && Now() < limit;)
    SleepFor(0.001);
  if (!server.process) Restart(node);
}

void Pool::Cut(Target target) { network_.value().Cut(IndexOf(target), kServerGroup, kServerPort); }

void Pool::Throttle(Target target, double mbit) { network_.value().Throttle(IndexOf(target), mbit); }

void Pool::Lose(Target target, double percent) { network_.value().Lose(IndexOf(target), percent); }

void Pool::Starve(Target target, double cores) {
  Server& server = servers_[IndexOf(target)];
  server.cores = cores;
  UpdateCpuLimit(server);
}

void Pool::Heal(Target target) {
  if (network_) network_->Heal(IndexOf(target));
  Starve(target, 0);
}

double Pool::CpuSeconds(std::optional<Role> role) const {
  double total = 0;
  for (const Server& server : servers_) {
    if (role && server.target.role != role) continue;
    total += server.earlier_cpu_seconds + (server.process ? bench::CpuSeconds(server.process->pid()) : 0);
  }
  return total;
}

uint64_t Pool::WireBytes() const { return network_ ? network_->WireBytes() : bench::WireBytes(); }

std::vector<pid_t> Pool::Pids(std::optional<Role> role) const {
  std::vector<pid_t> pids;
  for (const Server& server : servers_) {
    if (server.process && (!role || server.target.role == role)) pids.push_back(server.process->pid());
  }
  return pids;
}

std::vector<uint64_t> Pool::ResidentBytes(Role role) const {
  std::vector<uint64_t> sizes;
  for (const pid_t pid : Pids(role)) sizes.push_back(bench::ResidentBytes(pid));
  return sizes;
}

void Pool::NoteIfCrashed(Server& server) {
  if (!server.process || server.process->Running()) return;
  server.process.reset();
  UpdateCpuLimit(server);
  if (std::exchange(server.may_end, false)) return;
  crashes_.push_back(ToString(server.target) + " ended by itself:\n" + launch::LogTail(server.log));
}

std::vector<std::string> Pool::Crashes() {
  for (Server& server : servers_) NoteIfCrashed(server);
  return crashes_;
}

std::vector<fs::path> Pool::ReplicaLogs() const {
  std::vector<fs::path> logs;
  for (uint32_t i = 0; shape_.replica_logs && i < shape_.nodes; ++i)
    logs.push_back(ReplicaLogOf(servers_[i].log));
  return logs;
}

void Pool::CopyLogs(const fs::path& folder) const {
  fs::create_directories(folder);
  for (const fs::path& log : ReplicaLogs())
    fs::copy_file(log, folder / log.filename(), fs::copy_options::overwrite_existing);
  for (const Server& server : servers_) {
    fs::copy_file(server.log, folder / server.log.filename(), fs::copy_options::overwrite_existing);
  }
}

}  // namespace rangewell::bench
