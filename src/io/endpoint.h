// Socket addresses, and finding one from a name.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "rangewell/status.h"

namespace rangewell::io {

class Endpoint {
 public:
  // `address` is HOST:PORT. The first takes only a numeric host, and never blocks. The second gives at least
  // one, and IPv4 first, since servers listen on that unless they are told otherwise.
  static std::optional<Endpoint> Parse(const std::string& address);
  static Result<std::vector<Endpoint>> Resolve(const std::string& address);

  static std::optional<Endpoint> LocalOf(int socket) { return Ask(getsockname, socket); }
  static std::optional<Endpoint> PeerOf(int socket) { return Ask(getpeername, socket); }

  const sockaddr* data() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t size() const { return size_; }
  int family() const { return storage_.ss_family; }

  std::string host() const;
  uint16_t port() const;
  bool IsOfThisHost() const;
  bool IsLoopback() const;
  bool IsWildcard() const;
  // Dialing a wildcard reaches loopback too.
  bool LeadsToLoopback() const { return IsLoopback() || IsWildcard(); }
  std::string ToString() const;

 private:
  static Result<std::vector<Endpoint>> Find(const std::string& address, int flags);
  static std::optional<Endpoint> Ask(int (*question)(int, sockaddr*, socklen_t*), int socket);

  sockaddr_storage storage_{};
  socklen_t size_ = sizeof storage_;
};

}  // namespace rangewell::io
