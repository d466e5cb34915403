#include "world/network.h"

#include <algorithm>
#include <cmath>

#include "world/socket.h"

namespace rangewell::sim {
namespace {

constexpr Duration kLongestRetransmission = 400ms;
constexpr Duration kLongestQueue = 250ms;
constexpr size_t kHeaderBytes = 66;
constexpr Duration kBurst = 1280us;  // As the benchmarks' links have.

bool InTheWay(const Obstacle& obstacle, int from, int to) {
  return (obstacle.from == from || obstacle.from == Obstacle::kAnywhere) &&
         (obstacle.to == to || obstacle.to == Obstacle::kAnywhere);
}

}  // namespace

class Network::Listener final : public io::Listener {
 public:
  Listener(Port& port, std::string address) : port_(port), address_(std::move(address)) {}
  ~Listener() override { port_.on_accept = nullptr; }
  std::string address() const override { return address_; }

 private:
  Port& port_;
  std::string address_;
};

Result<std::unique_ptr<io::Listener>> Network::Listen(Process& process, const std::string& address,
                                                      size_t workers, io::Loop::AcceptCallback on_accept) {
  constexpr std::string_view kWildcard = "0.0.0.0";
  Port& port = ports_[address.starts_with(kWildcard)
                          ? HostAddress(process.place().host) + address.substr(kWildcard.size())
                          : address];
  if (port.on_accept) return Status(Code::kUnavailable, address + " is in use");
  port = {&process, std::make_shared<io::Loop::AcceptCallback>(std::move(on_accept)), workers};
  return std::unique_ptr<io::Listener>(std::make_unique<Listener>(port, address));
}

std::unique_ptr<io::Stream> Network::Connect(Process& process, const std::string& address) {
  auto socket = std::make_shared<Socket>(process, *this);
  if (blackholed.contains(address)) return MakeStream(socket);
  if (const auto port = ports_.find(rerouted.contains(address) ? rerouted.at(address) : address);
      port != ports_.end() && !firewalled.contains(address)) {
    Send(process.place(), port->second.process->place(), 0, [=, this] { Accept(socket, port->second); });
  } else {
    scheduler_.After(options_.latency, [socket] { socket->Break("connection refused"); });
  }
  return MakeStream(socket);
}

std::unique_ptr<io::Stream> Network::ConnectLocally(Process& process, const std::string& address) {
  const auto port = ports_.find(LocalName(address));
  if (port == ports_.end() || !port->second.on_accept || port->second.process->unstarted() ||
      port->second.process->place().host != process.place().host)
    return nullptr;
  return Connect(process, port->first);
}

// The kernel accepts for a paused process too.
void Network::Accept(const std::shared_ptr<Socket>& caller, Port& port) {
  Process& process = *port.process;
  if (process.lost_power()) return;
  if (!port.on_accept || process.unstarted()) {
    Send(process.place(), caller->place(), 0, [caller] { caller->Break("connection refused"); });
    return;
  }
  auto callee = std::make_shared<Socket>(process, *this);
  Socket::Join(caller, callee);
  sockets_.insert(sockets_.end(), {caller, callee});
  auto stream = std::make_shared<std::unique_ptr<io::Stream>>(MakeStream(callee));
  process.After(10us,
                [stream, worker = port.accepted++ % port.workers, listener = std::weak_ptr(port.on_accept)] {
                  if (const auto on_accept = listener.lock()) (*on_accept)(worker, std::move(*stream));
                });
}

Network::ObstacleId Network::Add(Obstacle obstacle) {
  obstacles_[next_obstacle_] = obstacle;
  return next_obstacle_++;
}

void Network::Remove(ObstacleId id) {
  obstacles_.erase(id);
  for (Held& held : std::exchange(held_, {})) {
    scheduler_.After(scheduler_.dice().Magnitude(1ms, kLongestRetransmission),
                     [this, held = std::move(held)] { Arrive(held.from, held.to, held.arrive); });
  }
}

bool Network::IsCut(int from, int to) const {
  return std::ranges::any_of(obstacles_, [&](const auto& entry) {
    return entry.second.delay == kForever && InTheWay(entry.second, from, to);
  });
}

bool Network::IsObstructed(int from, int to) const {
  return std::ranges::any_of(obstacles_, [&](const auto& entry) { return InTheWay(entry.second, from, to); });
}

bool Network::IsCutOff(int place, int other) const {
  return std::ranges::any_of(obstacles_, [&](const auto& entry) {
    const Obstacle& obstacle = entry.second;
    return (obstacle.from == place && InTheWay(obstacle, place, other)) ||
           (obstacle.to == place && InTheWay(obstacle, other, place));
  });
}

Duration Network::ExtraDelay(int from, int to) {
  Duration delay = 0s;
  for (const auto& [id, obstacle] : obstacles_) {
    if (obstacle.delay == kForever || !InTheWay(obstacle, from, to)) continue;
    delay = obstacle.steady ? delay + obstacle.delay
                            : std::max(delay, scheduler_.dice().Between(obstacle.delay / 2, obstacle.delay));
  }
  return delay;
}

Sickness Network::SicknessOf(int host) const {
  const auto found = sicknesses_.find(host);
  return found != sicknesses_.end() ? found->second : Sickness();
}

bool Network::Loses(Place from, Place to, size_t bytes) {
  const uint64_t percent = SicknessOf(from.host).loss_percent + SicknessOf(to.host).loss_percent;
  if (percent == 0 || from.host == to.host) return false;
  const double packets = std::ceil(static_cast<double>(bytes) / kPacketBytes);
  const double intact = std::pow(1 - static_cast<double>(percent) / 100, packets);
  return static_cast<double>(scheduler_.dice().Below(1'000'000)) >= intact * 1e6;
}

Duration Network::Latency(Place from, Place to) const {
  const bool same_zone = from.host % options_.zones == to.host % options_.zones;
  return options_.latency * 3 / 2 + (same_zone ? 0s : options_.zone_latency);
}

// Jitter keeps the packets between two hosts in order, as a real path does.
Instant Network::Propagate(Place from, Place to, Instant sent) {
  const Duration latency = Latency(from, to);
  if (options_.jitter == 0 || from.host == to.host) return sent + latency;
  const Duration jitter = scheduler_.dice().Between(0ns, FromSeconds(Seconds(latency) * options_.jitter));
  Instant& last = last_arrivals_[{from.host, to.host}];
  return last = std::max(last, sent + latency + jitter);
}

size_t Network::OpenConnections(int place) const {
  return std::ranges::count_if(sockets_, [&](const auto& entry) {
    const auto socket = entry.lock();
    return socket && socket->place().id == place && !socket->closed();
  });
}

void Network::ResetConnections(int place, uint64_t percent) {
  std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  for (const auto& entry : sockets_) {
    const auto socket = entry.lock();
    if (socket && socket->place().id == place && scheduler_.dice().Percent(percent)) socket->Reset();
  }
}

Instant Network::Send(Place from, Place to, size_t bytes, Scheduler::Event arrive) {
  if (on_send) on_send(from, to, bytes);
  if (Shaped(from, to)) return SendShaped(from, to, bytes, std::move(arrive));
  Instant sent = scheduler_.now();
  if (from.host != to.host) sent = uplinks_[from.host].Carry(sent, bytes, RateOf(from.host), 0s);
  const Duration scatter = scheduler_.dice().Between(0ns, options_.latency) - options_.latency / 2;
  const Duration resending =
      Loses(from, to, bytes) ? scheduler_.dice().Magnitude(1ms, kLongestRetransmission) : 0s;
  scheduler_.At(
      Propagate(from, to, sent) + scatter + resending + ExtraDelay(from.id, to.id),
      [this, from, to, arrive = std::move(arrive)]() mutable { Arrive(from, to, std::move(arrive)); });
  return sent;
}

size_t Network::RoomOnLink(Place from, Place to) {
  if (from.host == to.host) return SIZE_MAX;
  const Duration left =
      kLongestQueue - std::min(kLongestQueue, uplinks_[from.host].Backlog(scheduler_.now()));
  return static_cast<size_t>(Seconds(left) * static_cast<double>(RateOf(from.host)));
}

void Network::ShapeLinks(size_t hosts, uint64_t bytes_per_second) {
  shaped_.resize(hosts);
  shaped_rate_ = bytes_per_second;
}

uint64_t Network::ShapedBytes() const {
  uint64_t bytes = 0;
  for (const Duplex& link : shaped_) bytes += link.out.carried();
  return bytes;
}

Instant Network::Carry(Place place, Link Duplex::*direction, size_t bytes) {
  if (place.host >= std::ssize(shaped_)) return scheduler_.now();
  const uint64_t rate = shaped_rate_ / SicknessOf(place.host).slowdown;
  return (shaped_[place.host].*direction).Carry(scheduler_.now(), bytes, rate, kBurst);
}

Instant Network::SendShaped(Place from, Place to, size_t bytes, Scheduler::Event arrive) {
  bytes += kHeaderBytes * std::max<size_t>(1, (bytes + kPacketBytes - 1) / kPacketBytes);
  const Instant sent = Carry(from, &Duplex::out, bytes);
  scheduler_.At(Propagate(from, to, sent), [this, to, bytes, arrive = std::move(arrive)]() mutable {
    scheduler_.At(Carry(to, &Duplex::in, bytes), std::move(arrive));
  });
  return sent;
}

void Network::Arrive(Place from, Place to, Scheduler::Event arrive) {
  if (IsCut(from.id, to.id)) return held_.push_back({from, to, std::move(arrive)});
  arrive();
}

}  // namespace rangewell::sim
