// Connections to servers, made when first needed and then reused.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "closed/systems/socket.h"

namespace rangewell::bench {

class Connections {
 public:
  void AddServer(uint16_t port, const std::string& host = kLoopback) {
    Server& server = servers_.emplace_back();
    server.port = port;
    server.host = host;
  }
  size_t servers() const { return servers_.size(); }

  // Lends `exchange` a connection that nobody else is using. One on which it fails is closed.
  template <typename Exchange>
  bool With(size_t index, Exchange exchange) {
    Server& server = servers_[index];
    Socket socket;
    if (const std::lock_guard lock(server.mutex); !server.idle.empty()) {
      socket = std::move(server.idle.back());
      server.idle.pop_back();
    }
    if (socket.fd() < 0) socket = Socket::Connect(server.port, server.host);
    if (!exchange(socket)) return false;
    const std::lock_guard lock(server.mutex);
    server.idle.push_back(std::move(socket));
    return true;
  }

 private:
  struct Server {
    uint16_t port = 0;
    std::string host;
    std::mutex mutex;
    std::vector<Socket> idle;
  };
  std::deque<Server> servers_;
};

}  // namespace rangewell::bench
