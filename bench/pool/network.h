// Hosts on one machine: a network namespace each, linked by veth pairs to a switch in a namespace of its own.
// journal/capped-links.md says why the switch routes and how the queues were sized.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "pool/network_namespace.h"

namespace rangewell::bench {

class Network {
 public:
  // The first `capped_hosts` of `hosts` will have their links capped at `link_mbit`, once CapLinks is called.
  Network(size_t hosts, size_t capped_hosts, double link_mbit);

  void CapLinks();

  static std::string Address(size_t host);
  const NetworkNamespace& host(size_t index) const { return *hosts_[index]; }

  // Silently drops what is sent by or to a server: the process on `host` that runs in `group` and listens on
  // `port`. Others on the host keep their connections to other hosts.
  void Cut(size_t host, gid_t group, uint16_t port);
  void Heal(size_t host);

  uint64_t WireBytes() const;  // Sent by all hosts, to others or to themselves.

 private:
  int BurstBytes() const;
  std::string DeviceSettings(size_t host) const;

  size_t capped_hosts_;
  double link_mbit_;
  NetworkNamespace switch_;
  std::vector<std::unique_ptr<NetworkNamespace>> hosts_;
};

}  // namespace rangewell::bench
