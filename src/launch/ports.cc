#include "launch/ports.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <random>

namespace rangewell::launch {
namespace {

constexpr uint16_t kLowestPort = 10000;
constexpr uint16_t kHighestPort = 32767;
constexpr int kAttempts = 1000;

}  // namespace

PortReservations::~PortReservations() {
  for (const int fd : sockets_) close(fd);
}

Result<std::string> PortReservations::Reserve(const std::string& host, uint16_t preferred) {
  sockaddr_in address{.sin_family = AF_INET};
  if (inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) {
    return Status(Code::kInvalid, host + " is not an IPv4 address");
  }
  const int fd = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) return Status(Code::kUnavailable, std::string("cannot open a socket: ") + std::strerror(errno));
  sockets_.push_back(fd);

  std::random_device random;
  std::uniform_int_distribution<uint16_t> any_port(kLowestPort, kHighestPort);
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const uint16_t port = attempt == 0 && preferred != 0 ? preferred : any_port(random);
    address.sin_port = htons(port);
    if (bind(fd, reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0) {
      // Only now: with it set beforehand, the bind would succeed on a port that another launcher holds.
      const int on = 1;
      setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on));
      return host + ":" + std::to_string(port);
    }
    if (errno != EADDRINUSE) break;
  }
  return Status(Code::kUnavailable, "found no free port on " + host + ": " + std::strerror(errno));
}

}  // namespace rangewell::launch
