// A blocking socket, for the floor and the peers. They share no networking code with Rangewell.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <span>
#include <string>
#include <utility>

namespace rangewell::bench {

inline constexpr char kLoopback[] = "127.0.0.1";

class Socket {
 public:
  Socket() = default;
  explicit Socket(int fd) : fd_(fd) {}
  Socket(Socket&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Socket& operator=(Socket&& other) noexcept;
  ~Socket();

  // TCP over IPv4, with cubic and without Nagle's delay. Connect waits for a server that is starting.
  // These throw if they fail.
  static Socket Connect(uint16_t port, const std::string& host = kLoopback);
  static Socket Listen(uint16_t port, const std::string& host = kLoopback);
  static Socket ListenAt(const std::string& path);
  Socket Accept() const;

  // Calls that wait longer than this fail.
  void SetTimeout(int seconds) const;

  // Bytes that are copied long before they can leave have fallen out of the cache by then, so a new socket
  // queues only a few. For a sender that does not copy, that only means more calls.
  void LimitUnsentBytes(bool limited) const;

  // These move all the bytes, or return false.
  bool Send(const void* data, size_t size) const;
  bool Receive(void* into, size_t size) const;
  bool Receive(std::span<iovec> into) const;

  int fd() const { return fd_; }

 private:
  int fd_ = -1;
};

// Takes `bytes` off the front of `buffers`, and returns what is left.
std::span<iovec> Consume(std::span<iovec> buffers, size_t bytes);

}  // namespace rangewell::bench
