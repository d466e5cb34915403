#include "launch/ports.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstddef>
#include <cstring>
#include <random>

namespace rangewell::launch {
namespace {

constexpr uint16_t kLowestPort = 10000;
constexpr uint16_t kHighestPort = 32767;
constexpr int kAttempts = 1000;

// Closes a socket and returns -1, keeping the errno that says why.
int Abandon(int fd) {
  const int error = errno;
  close(fd);
  errno = error;
  return -1;
}

// Keeps other launchers away, which a bind with SO_REUSEADDR cannot. An abstract socket's name belongs to the
// network namespace, like a port, and goes with its process.
int Claim(const std::string& address) {
  const int fd = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) return -1;
  sockaddr_un name{.sun_family = AF_UNIX};
  const size_t length = ("rangewell-port " + address).copy(name.sun_path + 1, sizeof(name.sun_path) - 1);
  const socklen_t size = offsetof(sockaddr_un, sun_path) + 1 + length;
  return bind(fd, reinterpret_cast<sockaddr*>(&name), size) == 0 ? fd : Abandon(fd);
}

// For a minute after a server ends, the connections that it closed refuse a bind without SO_REUSEADDR.
int Bind(const sockaddr_in& address, bool despite_old_connections) {
  const int fd = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) return -1;
  const int on = 1;
  if (despite_old_connections) setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on));
  if (bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return Abandon(fd);
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on));  // Lets the server in.
  return fd;
}

}  // namespace

PortReservations::~PortReservations() {
  for (const int fd : sockets_) close(fd);
}

Status PortReservations::ReserveExactly(const std::string& address) {
  const size_t colon = address.rfind(':');
  const auto port = static_cast<uint16_t>(std::atoi(address.c_str() + colon + 1));
  const Result<std::string> reserved = Reserve(address.substr(0, colon), port);
  if (!reserved.ok()) return reserved.status();
  return *reserved == address ? Status() : Status(Code::kUnavailable, address + " is in use");
}

Result<std::string> PortReservations::Reserve(const std::string& host, uint16_t preferred) {
  sockaddr_in address{.sin_family = AF_INET};
  if (inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) {
    return Status(Code::kInvalid, host + " is not an IPv4 address");
  }
  std::random_device random;
  std::uniform_int_distribution<uint16_t> any_port(kLowestPort, kHighestPort);
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const bool is_preferred = attempt == 0 && preferred != 0;
    const uint16_t port = is_preferred ? preferred : any_port(random);
    address.sin_port = htons(port);
    const std::string name = host + ":" + std::to_string(port);
    const int claim = Claim(name);
    const int fd = claim < 0 ? -1 : Bind(address, /*despite_old_connections=*/is_preferred);
    if (fd >= 0) {
      sockets_.insert(sockets_.end(), {claim, fd});
      return name;
    }
    if (claim >= 0) Abandon(claim);
    if (errno != EADDRINUSE) break;
  }
  return Status(Code::kUnavailable, "found no free port on " + host + ": " + std::strerror(errno));
}

}  // namespace rangewell::launch
