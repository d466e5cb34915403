#include "closed/systems/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <chrono>
#include <climits>
#include <string_view>
#include <system_error>
#include <thread>

namespace rangewell::bench {
namespace {

constexpr int kPatienceSeconds = 30;

[[noreturn]] void Fail(const std::string& what) {
  throw std::system_error(errno, std::generic_category(), what);
}

Socket NewTcpSocket() {
  Socket socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  constexpr std::string_view kCubic = "cubic";
  setsockopt(socket.fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(socket.fd(), IPPROTO_TCP, TCP_CONGESTION, kCubic.data(), kCubic.size());
  socket.LimitUnsentBytes(true);
  return socket;
}

sockaddr_in AddressOf(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found) != 0)
    throw std::runtime_error("cannot find an IPv4 address for " + host);
  const sockaddr_in address = *reinterpret_cast<const sockaddr_in*>(found->ai_addr);
  freeaddrinfo(found);
  return address;
}

template <typename Address>
Socket Bind(Socket socket, const Address& address) {
  if (bind(socket.fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) Fail("bind");
  if (listen(socket.fd(), SOMAXCONN) != 0) Fail("listen");
  return socket;
}

}  // namespace

Socket& Socket::operator=(Socket&& other) noexcept {
  std::swap(fd_, other.fd_);
  return *this;
}

Socket::~Socket() {
  if (fd_ >= 0) close(fd_);
}

Socket Socket::Connect(uint16_t port, const std::string& host) {
  const sockaddr_in address = AddressOf(host, port);
  const auto give_up = std::chrono::steady_clock::now() + std::chrono::seconds(kPatienceSeconds);
  while (true) {
    Socket socket = NewTcpSocket();
    socket.SetTimeout(kPatienceSeconds);
    if (connect(socket.fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return socket;
    if (errno != ECONNREFUSED || std::chrono::steady_clock::now() > give_up) {
      Fail("connecting to " + host + ":" + std::to_string(port));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

Socket Socket::Listen(uint16_t port, const std::string& host) {
  Socket socket = NewTcpSocket();
  const int on = 1;
  setsockopt(socket.fd(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  return Bind(std::move(socket), AddressOf(host, port));
}

Socket Socket::ListenAt(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  Socket socket = Bind(Socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)), address);
  socket.SetTimeout(kPatienceSeconds);
  return socket;
}

Socket Socket::Accept() const {
  Socket accepted(accept4(fd_, nullptr, nullptr, SOCK_CLOEXEC));
  if (accepted.fd() < 0) Fail("waiting for a client");
  return accepted;
}

void Socket::SetTimeout(int seconds) const {
  const timeval timeout{.tv_sec = seconds};
  setsockopt(fd_, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  setsockopt(fd_, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
}

void Socket::LimitUnsentBytes(bool limited) const {
  const int bytes = limited ? 128 << 10 : 0;
  setsockopt(fd_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes, sizeof bytes);
}

bool Socket::Send(const void* data, size_t size) const {
  for (size_t sent = 0; sent < size;) {
    const ssize_t n = send(fd_, static_cast<const char*>(data) + sent, size - sent, MSG_NOSIGNAL);
    if (n <= 0) return false;
    sent += n;
  }
  return true;
}

bool Socket::Receive(void* into, size_t size) const {
  iovec buffer{into, size};
  return Receive({&buffer, 1});
}

bool Socket::Receive(std::span<iovec> into) const {
  while (!into.empty()) {
    msghdr message{.msg_iov = into.data(), .msg_iovlen = std::min<size_t>(into.size(), IOV_MAX)};
    const ssize_t n = recvmsg(fd_, &message, MSG_WAITALL);
    if (n <= 0) return false;
    into = Consume(into, n);
  }
  return true;
}

std::span<iovec> Consume(std::span<iovec> buffers, size_t bytes) {
  while (!buffers.empty() && bytes >= buffers[0].iov_len) {
    bytes -= buffers[0].iov_len;
    buffers = buffers.subspan(1);
  }
  if (bytes > 0) buffers[0] = {static_cast<char*>(buffers[0].iov_base) + bytes, buffers[0].iov_len - bytes};
  return buffers;
}

}  // namespace rangewell::bench
