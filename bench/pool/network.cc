#include "pool/network.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <fstream>
#include <future>
#include <utility>

#include "common/usage.h"
#include "pool/processors.h"

namespace rangewell::bench {
namespace {

constexpr char kGateway[] = "10.200.255.254";
// Every link has just two ends, so all devices can share one hardware address and nobody needs to ask.
constexpr char kHardwareAddress[] = "02:00:00:00:00:01";
constexpr int kQueueMs = 50;      // A link drops what would wait longer than this.
constexpr int kLargeMtu = 65000;  // Like loopback's.
constexpr size_t kHostsPerSubnet = 200;

template <typename Work>
void InParallel(size_t count, Work work) {
  constexpr size_t kThreads = 8;
  std::vector<std::future<void>> threads;
  for (size_t first = 0; first < kThreads; ++first) {
    threads.push_back(std::async(std::launch::async, [=] {
      for (size_t i = first; i < count; i += kThreads) work(i);
    }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

std::string Neighbour(const std::string& address, const std::string& device) {
  return fmt::format("neigh add {} lladdr {} dev {} nud permanent\n", address, kHardwareAddress, device);
}

std::string Port(size_t host) { return fmt::format("port{}", host); }

// The inverse of Network::Address.
size_t HostAt(uint32_t address) { return (address >> 8 & 255) * kHostsPerSubnet + (address & 255) - 1; }

// 16 KB at 100 Mbit/s and as long a time at other speeds, but always room for two packets.
int BurstBytes(double mbit) { return std::clamp<double>(160 * mbit, 3200, 1 << 20); }

// tbf cuts a batch of segments that exceeds its burst into single packets, and then sets a timer for each.
int BatchBytes(double mbit) { return std::clamp(BurstBytes(mbit) / 2, 2048, 65536); }

std::string DeviceSettings(double cap_mbit, int mtu) {
  const std::string settings =
      fmt::format("address {} numtxqueues 1 numrxqueues 1 mtu {}", kHardwareAddress, mtu);
  if (cap_mbit == 0) return settings;
  return settings + fmt::format(" gso_max_size {}", BatchBytes(cap_mbit));
}

std::string SetRate(const std::string& device, double mbit) {
  if (mbit == 0) return fmt::format("qdisc delete dev {} root\n", device);
  return fmt::format("qdisc replace dev {} root tbf rate {:.0f}bit burst {} latency {}ms\n", device,
                     mbit * 1e6, BurstBytes(mbit), kQueueMs);
}

// As SetRate, but packets marked with DSCP CS1 wait in a queue of their own until the other is empty. Neither
// class has a rate to speak of, so both borrow from their parent, which lends in strict order of priority.
std::string SetRateWithPriority(const std::string& device, double mbit) {
  static constexpr char kClasses[] = R"(
    qdisc add dev {0} root handle 1: htb default 10
    class add dev {0} parent 1: classid 1:1 htb rate {1}bit burst {2} cburst {2} quantum 1514
    class add dev {0} parent 1:1 classid 1:10 htb prio 0 rate 1kbit burst 1 ceil {1}bit cburst {2} quantum 1514
    class add dev {0} parent 1:1 classid 1:20 htb prio 1 rate 1kbit burst 1 ceil {1}bit cburst {2} quantum 1514
    qdisc add dev {0} parent 1:10 bfifo limit {3}
    qdisc add dev {0} parent 1:20 bfifo limit {3}
    filter add dev {0} parent 1: protocol ip u32 match ip tos 0x20 0xfc flowid 1:20
)";
  const int64_t bits_per_s = std::llround(mbit * 1e6);
  // Unlike tbf, htb sends a batch as long as it has any tokens left, which adds one batch to its burst.
  return fmt::format(kClasses, device, bits_per_s, BurstBytes(mbit) - BatchBytes(mbit),
                     bits_per_s / 8 * kQueueMs / 1000 + BurstBytes(mbit));
}

// The kernel passes TCP segments around in batches, and a rule that drops one drops its whole batch.
std::string SetBatchLimit(const std::string& device, int segments) {
  return fmt::format("link set {} gso_max_segs {}\n", device, segments);
}

}  // namespace

Network::Network(const std::vector<double>& caps_mbit, Zones zones, bool link_faults, bool priority)
    : priority_(priority), hosts_(caps_mbit.size()) {
  const size_t hosts = hosts_.size();
  for (const double cap : caps_mbit) links_.push_back({.cap_mbit = cap});
  const int mtu = link_faults || std::ranges::max(caps_mbit) > 0 ? 1500 : kLargeMtu;
  {
    const NetworkNamespace::Visit visit(&switch_);
    std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1;
    // A packet that returns from the delay line comes in by another device than the one its answer leaves by.
    for (const std::string devices : {"all", "default"})
      std::ofstream("/proc/sys/net/ipv4/conf/" + devices + "/rp_filter") << 0;
    // Each host gets a table of connections to itself, as a real one has. Kernels before 6.1 share one.
    std::ofstream("/proc/sys/net/ipv4/tcp_child_ehash_entries")
        << std::bit_ceil(std::clamp<size_t>(8 * hosts, 1024, 16384));
    for (auto& host : hosts_) host = std::make_unique<NetworkNamespace>();
  }
  std::string ports = fmt::format("address add {}/32 dev lo\n", kGateway);
  for (size_t i = 0; i < hosts; ++i) {
    const std::string port = Port(i);
    ports += fmt::format("link add {0} {1} type veth peer name eth0 {1} netns {2}\n", port,
                         DeviceSettings(caps_mbit[i], mtu), hosts_[i]->path());
    ports += fmt::format("link set {0} up\nroute add {1}/32 dev {0}\n", port, Address(i));
    ports += Neighbour(Address(i), port);
  }
  switch_.RunScript("ip", "-batch", ports);
  InParallel(hosts, [this](size_t i) {
    hosts_[i]->RunScript("ip", "-batch",
                         fmt::format("address add {}/32 dev eth0\nlink set eth0 up\n"
                                     "route add default via {} dev eth0 onlink\n{}",
                                     Address(i), kGateway, Neighbour(kGateway, "eth0")));
  });
  if (zones.delayed()) RouteThroughDelayLine(zones);
}

std::string Network::Address(size_t host) {
  return fmt::format("10.200.{}.{}", host / kHostsPerSubnet, host % kHostsPerSubnet + 1);
}

// Distances hold from the start, unlike caps: a client that had once seen a shorter round trip would
// remember.
void Network::RouteThroughDelayLine(Zones zones) {
  const size_t devices = std::clamp<size_t>(AllowedCores().size() / 4, 1, hosts_.size());
  {
    const NetworkNamespace::Visit visit(&switch_);
    delay_line_.emplace(devices, [zones](uint32_t source, uint32_t destination) {
      const size_t from = HostAt(source), to = HostAt(destination);
      const double one_way = zones.RttMs(from, to) / 2000;
      return DelayLine::Path{one_way, one_way * zones.jitter, zones.Of(from) != zones.Of(to)};
    });
  }
  // What comes in from a host is routed by its zone's table. What comes back from the delay line, or is not
  // in that table, is routed by the main one.
  constexpr uint32_t kFirstTable = 1000;
  std::string script;
  for (size_t i = 0; i < devices; ++i)
    script += fmt::format("link set {} mtu {} txqueuelen 10000 up\n", DelayLine::DeviceName(i), kLargeMtu);
  for (size_t host = 0; host < hosts_.size(); ++host) {
    script += fmt::format("rule add iif {} table {} priority 1\n", Port(host), kFirstTable + zones.Of(host));
    for (uint32_t zone = 0; zone < zones.count; ++zone) {
      if (zones.RttMs(zone, host) == 0) continue;
      script += fmt::format("route add {}/32 dev {} table {}\n", Address(host),
                            DelayLine::DeviceName(host % devices), kFirstTable + zone);
    }
  }
  switch_.RunScript("ip", "-batch", script);
}

double Network::RateMbit(size_t host) const {
  const Link& link = links_[host];
  return link.throttle_mbit > 0 ? link.throttle_mbit : capped_ ? link.cap_mbit : 0;
}

void Network::CapLinks() {
  capped_ = true;
  const auto set_rate = priority_ ? SetRateWithPriority : SetRate;
  std::string ports;
  for (size_t i = 0; i < hosts_.size(); ++i) {
    if (RateMbit(i) > 0) ports += set_rate(Port(i), RateMbit(i));
  }
  if (!ports.empty()) switch_.RunScript("tc", "-batch", ports);
  InParallel(hosts_.size(), [&](size_t i) {
    if (RateMbit(i) > 0) hosts_[i]->RunScript("tc", "-batch", set_rate("eth0", RateMbit(i)));
  });
}

void Network::AtBothEnds(size_t host, const std::string& program,
                         const std::function<std::string(const std::string&)>& script) const {
  const char* option = program == "nft" ? "-f" : "-batch";
  switch_.RunScript(program, option, script(Port(host)));
  hosts_[host]->RunScript(program, option, script("eth0"));
}

void Network::Throttle(size_t host, double mbit) {
  links_[host].throttle_mbit = mbit;
  AtBothEnds(host, "tc", [&](const std::string& device) { return SetRate(device, mbit); });
}

void Network::Lose(size_t host, double percent) {
  // Packets are dropped as they arrive, since TCP is told of a drop on its own host and sends again at once.
  static constexpr char kRules[] = R"(
    add table ip lose_{0}
    flush table ip lose_{0}
    add chain ip lose_{0} in {{ type filter hook prerouting priority 0; }}
    add rule ip lose_{0} in iif {0} numgen random mod 1000000 <= {1} drop
  )";
  links_[host].lossy = true;
  AtBothEnds(host, "ip", [](const std::string& device) { return SetBatchLimit(device, 1); });
  const int64_t highest = std::max<int64_t>(std::llround(percent * 10'000) - 1, 0);
  AtBothEnds(host, "nft", [&](const std::string& device) { return fmt::format(kRules, device, highest); });
}

void Network::Cut(size_t host, gid_t group, uint16_t port) {
  // A socket loses its owner when it is closed, so each of the server's connections is also remembered.
  static constexpr char kRules[] = R"(
    table ip cut {{
      set connections {{ type ipv4_addr . inet_service . inet_service; flags dynamic; size 65535; }}
      chain out {{
        type filter hook output priority 0;
        tcp sport {1} drop
        meta skgid {0} add @connections {{ ip daddr . tcp dport . tcp sport }} drop
        ip daddr . tcp dport . tcp sport @connections drop
      }}
      chain in {{
        type filter hook input priority 0;
        tcp dport {1} drop
        meta skgid {0} add @connections {{ ip saddr . tcp sport . tcp dport }} drop
        ip saddr . tcp sport . tcp dport @connections drop
      }}
    }}
  )";
  if (std::exchange(links_[host].cut, true)) return;
  hosts_[host]->RunScript("nft", "-f", fmt::format(kRules, group, port));
}

void Network::Heal(size_t host) {
  Link& link = links_[host];
  if (std::exchange(link.cut, false)) hosts_[host]->RunScript("nft", "-f", "delete table ip cut\n");
  if (std::exchange(link.lossy, false)) {
    AtBothEnds(host, "nft",
               [](const std::string& device) { return "delete table ip lose_" + device + "\n"; });
    AtBothEnds(host, "ip", [](const std::string& device) { return SetBatchLimit(device, UINT16_MAX); });
  }
  if (std::exchange(link.throttle_mbit, 0) > 0)
    AtBothEnds(host, "tc", [&](const std::string& device) { return SetRate(device, RateMbit(host)); });
}

uint64_t Network::WireBytes() const {
  uint64_t total = 0;
  for (const auto& host : hosts_) {
    const NetworkNamespace::Visit visit(host.get());
    total += bench::WireBytes();
  }
  return total;
}

}  // namespace rangewell::bench
