// Hosts on one machine: a network namespace each, linked by veth pairs to a switch in a namespace of its own.
// journal/capped-links.md says why the switch routes and how the queues were sized.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "pool/delay_line.h"
#include "pool/network_namespace.h"
#include "pool/shape.h"

namespace rangewell::bench {

class Network {
 public:
  // `caps_mbit` has an entry for each host: what its link is capped at once CapLinks is called, or 0. With
  // `link_faults`, Throttle and Lose may be used. With `priority`, both ends of a capped link serve unmarked
  // packets first, and Throttle may not be used. Call it while this process has no other thread.
  explicit Network(const std::vector<double>& caps_mbit, Zones zones = {}, bool link_faults = false,
                   bool priority = false);

  void CapLinks();

  static std::string Address(size_t host);
  const NetworkNamespace& host(size_t index) const { return *hosts_[index]; }

  // Silently drops what is sent by or to a server: the process on `host` that runs in `group` and listens on
  // `port`. Others on the host keep their connections to other hosts.
  void Cut(size_t host, gid_t group, uint16_t port);
  // These two act on the host's link, in both directions, and so on everything that runs there.
  void Throttle(size_t host, double mbit);
  void Lose(size_t host, double percent);
  void Heal(size_t host);  // Undoes all three.

  uint64_t WireBytes() const;  // Sent by all hosts, to others or to themselves.
  uint64_t BytesBetweenZones() const { return delay_line_ ? delay_line_->BytesBetweenZones() : 0; }

 private:
  struct Link {
    double cap_mbit = 0;
    double throttle_mbit = 0;
    bool lossy = false;
    bool cut = false;
  };

  void RouteThroughDelayLine(Zones zones);
  double RateMbit(size_t host) const;  // 0 if the link is not limited now.
  // Runs ip, tc or nft at each end of the host's link, with the script for that end's device.
  void AtBothEnds(size_t host, const std::string& program,
                  const std::function<std::string(const std::string& device)>& script) const;

  std::vector<Link> links_;
  const bool priority_;
  bool capped_ = false;
  NetworkNamespace switch_;
  std::vector<std::unique_ptr<NetworkNamespace>> hosts_;
  std::optional<DelayLine> delay_line_;
};

}  // namespace rangewell::bench
