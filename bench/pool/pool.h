// A pool of real processes on this machine, which lasts as long as this object.
#pragma once

#include <csignal>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/usage.h"
#include "launch/keys.h"
#include "launch/ports.h"
#include "launch/process.h"
#include "pool/network.h"
#include "pool/processors.h"
#include "pool/shape.h"
#include "rangewell/client.h"

namespace rangewell::bench {

// Use it from one thread: the servers die when the thread that started them ends.
class Pool {
 public:
  // For every pool that this process starts from now on. Clients, whatever their language, find the latest
  // pool's token and certificate in the environment.
  struct Security {
    bool tokens;
    bool tls;
  };
  static void SecureAll(Security security) { security_ = security; }

  // Starts the processes and returns. It starts no lasting thread, so the caller may still fork.
  explicit Pool(const PoolShape& shape, const std::string& name_space = ClientOptions().name_space);

  // Returns a client, on an uncapped host of its own, once the pool serves with all its nodes.
  std::unique_ptr<Client> AwaitServing();

  // For each step of the start, how long it took each node to get that far. Whether a node is up is asked
  // only once all have been launched.
  const auto& start_seconds() const { return start_seconds_; }

  std::vector<std::string> MetaSites() const;  // The meta servers' --http addresses.
  const std::string& address() const { return address_; }
  const std::string& AddressOf(Target target) const { return servers_[IndexOf(target)].listen; }
  std::string AddressOfThread(uint32_t meta, uint32_t thread) const;

  // Where the clients that share `node`'s host connect from.
  NetworkNamespace::Visit VisitHost(uint32_t node) const;
  NetworkNamespace::Visit VisitOwnHost() const { return VisitHost(servers_.size()); }  // An uncapped one.
  // A host that has no server, and a link like those of the nodes.
  uint32_t guest_host() const { return servers_.size() + 1; }

  // Links run at full speed until this is called, so that filling the pool is quick.
  void CapLinks();

  // Each does nothing if the server is already in that state, except that Restart first kills a live one.
  void Kill(Target target, int signal = SIGKILL);
  void Restart(Target target);
  void Pause(Target target);
  void Resume(Target target);
  void Suspend(Target node);
  void Return(Target node);
  void Cut(Target target);

  // These make a server sick. The first two act on its host's link, and so on the clients there too.
  void Throttle(Target target, double mbit);
  void Lose(Target target, double percent);
  void Starve(Target target, double cores);
  void Heal(Target target);  // Ends a cut and every sickness.

  // Copies an etcd member's data directory aside; restarts the member with that copy; and takes the member
  // out of its cluster and brings it back as a new one with no data.
  void BackUpEtcd(uint32_t member);
  void RestoreEtcd(uint32_t member);
  void ReplaceEtcd(uint32_t member);
  uint32_t EtcdLeader();

  // Totals since the start. Those who were killed count too.
  double CpuSeconds(std::optional<Role> role = {}) const;
  uint64_t WireBytes() const;
  uint64_t BytesBetweenZones() const { return network_ ? network_->BytesBetweenZones() : 0; }
  std::vector<pid_t> Pids(std::optional<Role> role = {}) const;  // Of the live servers.
  std::vector<uint64_t> ResidentBytes(Role role) const;          // Of each live server.

  // Servers that ended though nobody killed them, each with the end of its log.
  std::vector<std::string> Crashes();

  std::vector<std::filesystem::path> ReplicaLogs() const;  // By node.
  std::filesystem::path DiskFolder(uint32_t node) const;
  DiskBytes DiskTraffic() const;  // Of the live nodes.

  void CopyLogs(const std::filesystem::path& folder) const;

 private:
  struct Server {
    Target target;
    std::string listen;
    std::string http;  // Only of a meta server.
    launch::Argv argv;
    std::filesystem::path log;
    std::optional<launch::Process> process;
    std::optional<launch::Process> dying;
    std::optional<launch::Process> custodian;
    double earlier_cpu_seconds = 0;
    bool paused = false;
    double cores = 0;                   // If it is starved.
    std::optional<CpuLimit> cpu_limit;  // Only while it is starved, alive and not paused.
    bool may_end = false;               // etcd stops itself when it finds that it has lost part of its log.
  };

  size_t IndexOf(Target target) const;  // In servers_, and also the number of its host.
  std::string Listen(size_t host, uint16_t port);
  void WriteKeys(const std::string& name_space);
  std::string PlanLedger();
  void Start(Server& server);
  static void UpdateCpuLimit(Server& server);
  void NoteIfCrashed(Server& server);
  std::filesystem::path EtcdData(uint32_t member) const;
  std::optional<std::string> Etcdctl(uint32_t member, const launch::Argv& arguments);

  static inline Security security_{};
  PoolShape shape_;
  const double began_ = Now();
  std::vector<std::pair<std::string, std::vector<double>>> start_seconds_;
  launch::PoolKeys keys_;
  std::filesystem::path folder_;
  std::optional<Network> network_;
  launch::PortReservations ports_;
  std::vector<Server> servers_;  // Nodes, then meta servers, then etcd members.
  std::string address_;
  std::vector<std::string> crashes_;
};

}  // namespace rangewell::bench
