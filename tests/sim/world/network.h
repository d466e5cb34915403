// Who listens where, who can reach whom, and how long bytes take. world/socket.h has the connections.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "io/loop.h"
#include "world/link.h"
#include "world/process.h"

namespace rangewell::sim {

class Socket;

inline constexpr size_t kPacketBytes = 1448;  // Without headers.

struct NetworkOptions {
  Duration latency = 100us;                        // One way. Each segment adds up to as much again.
  uint64_t link_bytes_per_second = 1'000'000'000;  // What one host can send.
  size_t socket_buffer = 64 << 10;                 // Bytes written and not yet read, each way.
  uint64_t short_percent = 0;                      // Reads and writes that move less than they could.
  uint64_t lend_from = 512 << 10;                  // Shorter answers are copied into their sockets.
  int zones = 1;                                   // Host h is in zone h mod zones.
  Duration zone_latency{};                         // Added one way, between hosts in different zones.
  double jitter = 0;  // Between hosts, each segment is later by up to this share of its latency.
  // Each host has an address on each. Two hosts always use the same one, so peers see a host differently.
  int networks = 1;
};

// What is wrong with the link of a host that is sick, but alive.
struct Sickness {
  uint64_t slowdown = 1;      // The link carries this many times fewer bytes.
  uint64_t loss_percent = 0;  // Of the packets, each way.
};

// Trouble on the way from one place to another. kAnywhere matches every place.
struct Obstacle {
  static constexpr int kAnywhere = -1;
  int from = kAnywhere;
  int to = kAnywhere;
  Duration delay = kForever;  // Each segment is up to this much later. Forever is a cut.
  bool steady = false;        // It is exactly that much later.
};

class Network {
 public:
  Network(Scheduler& scheduler, NetworkOptions options) : scheduler_(scheduler), options_(options) {}

  const NetworkOptions& options() const { return options_; }

  std::unique_ptr<io::Stream> Connect(Process& process, const std::string& address);
  Result<std::unique_ptr<io::Listener>> Listen(Process& process, const std::string& address, size_t workers,
                                               io::Loop::AcceptCallback on_accept);

  // Connections within a host are like any other, faults included, but only that host can open them.
  static std::string LocalName(const std::string& address) { return "@" + address; }
  std::unique_ptr<io::Stream> ConnectLocally(Process& process, const std::string& address);

  // As in TCP, a cut loses nothing: what it held back arrives soon after it is removed.
  using ObstacleId = uint64_t;
  ObstacleId Add(Obstacle obstacle);
  void Remove(ObstacleId id);
  bool IsCut(int from, int to) const;
  bool IsObstructed(int from, int to) const;
  // Whether an obstacle that names `place` lies between it and `other`, either way.
  bool IsCutOff(int place, int other) const;

  // Addresses to which new connections are refused. Those that are open go on.
  std::set<std::string> firewalled;
  std::map<std::string, std::string> rerouted;  // New connections to one address reach the other.
  std::set<std::string> blackholed;             // The same, but they get no answer.
  // From one place to another, a segment of more than a packet is lost for good, and so is all that follows
  // it.
  std::set<std::pair<int, int>> narrow;

  // A default Sickness heals the host.
  void SetSickness(int host, Sickness sickness) { sicknesses_[host] = sickness; }
  // Draws whether a segment of `bytes` loses a packet on its way.
  bool Loses(Place from, Place to, size_t bytes);
  Duration Latency(Place from, Place to) const;

  size_t OpenConnections(int place) const;

  // Resets each connection of `place` with the given chance.
  void ResetConnections(int place, uint64_t percent);

  // Runs `arrive` when `bytes` sent now have crossed the network, and any cut in their way is gone. Returns
  // when they will have left the sender's host.
  Instant Send(Place from, Place to, size_t bytes, Scheduler::Event arrive);

  // How many more bytes fit in the queue of the sender's link. A socket keeps the rest for itself.
  size_t RoomOnLink(Place from, Place to);

  // For timing, as opposed to faults. From now on the first `hosts` hosts have a queue each way, in which
  // packets' headers count, and connections between hosts grow a window as TCP does.
  void ShapeLinks(size_t hosts, uint64_t bytes_per_second);
  bool Shaped(Place from, Place to) const { return !shaped_.empty() && from.host != to.host; }
  uint64_t ShapedBytes() const;  // That have been sent.

  uint64_t background_bytes = 0;  // That were written to streams while they were marked as background.

  // Sees every buffer as it is written: where it came from, and the copy that will travel, which it may
  // damage.
  std::function<void(Place from, const void* source, std::span<char> copy)> tap;

  std::function<void(Place from, Place to, size_t bytes)> on_send;

  // Sees every read from a socket.
  struct Read {
    Place from, to;
    std::optional<Instant> complete_up_to;  // The time of the last write that they complete, if any.
  };
  std::function<void(const Read&)> on_read = [](const Read&) {};

 private:
  class Listener;
  struct Port {
    Process* process = nullptr;  // The last to listen here.
    std::shared_ptr<io::Loop::AcceptCallback> on_accept;
    size_t workers = 0;
    size_t accepted = 0;
  };
  struct Held {
    Place from, to;
    Scheduler::Event arrive;
  };

  struct Duplex {
    Link out, in;
  };

  Instant SendShaped(Place from, Place to, size_t bytes, Scheduler::Event arrive);
  Instant Carry(Place place, Link Duplex::*direction, size_t bytes);
  Sickness SicknessOf(int host) const;
  uint64_t RateOf(int host) const { return options_.link_bytes_per_second / SicknessOf(host).slowdown; }
  Instant Propagate(Place from, Place to, Instant sent);
  Duration ExtraDelay(int from, int to);
  void Arrive(Place from, Place to, Scheduler::Event arrive);
  void Accept(const std::shared_ptr<Socket>& caller, Port& port);

  Scheduler& scheduler_;
  NetworkOptions options_;
  std::map<std::string, Port> ports_;
  std::map<ObstacleId, Obstacle> obstacles_;
  ObstacleId next_obstacle_ = 0;
  std::vector<Held> held_;
  std::map<int, Link> uplinks_;
  std::map<int, Sickness> sicknesses_;
  std::map<std::pair<int, int>, Instant> last_arrivals_;  // By the hosts at the two ends.
  std::vector<Duplex> shaped_;
  uint64_t shaped_rate_ = 0;
  std::vector<std::weak_ptr<Socket>> sockets_;
};

}  // namespace rangewell::sim
