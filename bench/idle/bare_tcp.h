// What plain TCP does on a path, with no Rangewell involved: the yardstick for idle reads and puts.
#pragma once

#include <list>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "closed/systems/socket.h"
#include "rangewell/types.h"

namespace rangewell::bench {

inline constexpr uint16_t kBareTcpPort = 7399;

// While this lives, it sends zeros to whoever asks, and discards what it is sent.
class BareTcpServer {
 public:
  BareTcpServer(const std::string& host, uint16_t port);
  ~BareTcpServer();

 private:
  struct Connection {
    Socket socket;
    std::jthread thread;
  };

  void AcceptAll();

  const Socket listener_;
  std::list<Connection> connections_;
  std::thread acceptor_;
};

// Times transfers to and from such servers, in seconds. It keeps one connection to each host. Only a read
// counts the time to make it, so that a new client's first read can be timed.
class BareTcpClient {
 public:
  explicit BareTcpClient(uint16_t port) : port_(port) {}

  double RoundTrip(const std::string& host);  // The median of several.
  double Read(const std::string& host, Buffer into);
  double Put(const std::vector<std::string>& hosts, ConstBuffer bytes);  // To all of them at once.

 private:
  const Socket& ConnectionTo(const std::string& host);

  const uint16_t port_;
  std::map<std::string, Socket> connections_;
};

}  // namespace rangewell::bench
