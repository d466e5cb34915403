// The servers and clients of `fleet`'s floor. They block in every call.
#pragma once

#include <cstddef>
#include <random>
#include <vector>

#include "closed/systems/socket.h"

namespace rangewell::bench {

// A node or a meta server.
[[noreturn]] void ServeBarely(const Socket& listener);

class BareClient {
 public:
  static constexpr uint16_t kPort = 7400;

  // Connects to every server. The meta servers' hosts follow the nodes'.
  BareClient(uint32_t host, uint32_t nodes, uint32_t metas);

  // One read, with its share of lookups and of puts.
  void Read(double puts_per_read);

 private:
  bool Chance(double share) { return std::bernoulli_distribution(share)(random_); }
  const Socket& OtherNode() { return servers_[(host_ + 1 + random_() % (nodes_ - 1)) % nodes_]; }
  const Socket& Meta() { return servers_[nodes_ + random_() % (servers_.size() - nodes_)]; }
  void Ask(const Socket& server, uint32_t kind);
  void Await(size_t bytes);
  void Put();

  const uint32_t host_;
  const uint32_t nodes_;
  std::minstd_rand random_;
  Socket answers_;  // An epoll instance.
  std::vector<Socket> servers_;
  std::vector<unsigned char> buffers_;
};

}  // namespace rangewell::bench
