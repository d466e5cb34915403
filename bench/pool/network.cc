#include "pool/network.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <future>

#include "common/usage.h"

namespace rangewell::bench {
namespace {

constexpr char kGateway[] = "10.200.255.254";
// Every link has just two ends, so all devices can share one hardware address and nobody needs to ask.
constexpr char kHardwareAddress[] = "02:00:00:00:00:01";
constexpr int kQueueMs = 50;  // A link drops what would wait longer than this.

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

}  // namespace

Network::Network(size_t hosts, size_t capped_hosts, double link_mbit)
    : capped_hosts_(capped_hosts), link_mbit_(link_mbit), hosts_(hosts) {
  {
    const NetworkNamespace::Visit visit(&switch_);
    std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1;
    // Each host gets a table of connections to itself, as a real one has. Kernels before 6.1 share one.
    std::ofstream("/proc/sys/net/ipv4/tcp_child_ehash_entries")
        << std::bit_ceil(std::clamp<size_t>(8 * hosts, 1024, 16384));
    for (auto& host : hosts_) host = std::make_unique<NetworkNamespace>();
  }
  std::string ports = fmt::format("address add {}/32 dev lo\n", kGateway);
  for (size_t i = 0; i < hosts; ++i) {
    const std::string port = fmt::format("port{}", i);
    ports += fmt::format("link add {0} {1} type veth peer name eth0 {1} netns {2}\n", port, DeviceSettings(i),
                         hosts_[i]->path());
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
}

std::string Network::Address(size_t host) { return fmt::format("10.200.{}.{}", host / 200, host % 200 + 1); }

// 16 KB at 100 Mbit/s and as long a time at other speeds, but always room for two packets.
int Network::BurstBytes() const { return std::clamp<double>(160 * link_mbit_, 3200, 1 << 20); }

std::string Network::DeviceSettings(size_t host) const {
  const std::string settings = fmt::format("address {} numtxqueues 1 numrxqueues 1", kHardwareAddress);
  if (capped_hosts_ == 0) return settings + " mtu 65000";  // Like loopback.
  if (host >= capped_hosts_) return settings + " mtu 1500";
  // tbf cuts a batch of segments that exceeds its burst into single packets, and then sets a timer for each.
  return settings + fmt::format(" mtu 1500 gso_max_size {}", std::clamp(BurstBytes() / 2, 2048, 65536));
}

void Network::CapLinks() {
  const auto cap = [this](const std::string& device) {
    return fmt::format("qdisc add dev {} root tbf rate {:.0f}bit burst {} latency {}ms\n", device,
                       link_mbit_ * 1e6, BurstBytes(), kQueueMs);
  };
  std::string ports;
  for (size_t i = 0; i < capped_hosts_; ++i) ports += cap(fmt::format("port{}", i));
  if (!ports.empty()) switch_.RunScript("tc", "-batch", ports);
  InParallel(capped_hosts_, [&](size_t i) { hosts_[i]->RunScript("tc", "-batch", cap("eth0")); });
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
  hosts_[host]->RunScript("nft", "-f", fmt::format(kRules, group, port));
}

void Network::Heal(size_t host) { hosts_[host]->RunScript("nft", "-f", "flush ruleset\n"); }

uint64_t Network::WireBytes() const {
  uint64_t total = 0;
  for (const auto& host : hosts_) {
    const NetworkNamespace::Visit visit(host.get());
    total += bench::WireBytes();
  }
  return total;
}

}  // namespace rangewell::bench
