#include "io/endpoint.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include <array>
#include <charconv>
#include <cstring>

#include "base/ids.h"

namespace rangewell::io {

std::optional<Endpoint> Endpoint::Parse(const std::string& address) {
  const Result<Endpoint> found = Find(address, AI_NUMERICHOST);
  return found.ok() ? std::optional(*found) : std::nullopt;
}

Result<Endpoint> Endpoint::Resolve(const std::string& address) { return Find(address, 0); }

Result<Endpoint> Endpoint::Find(const std::string& address, int flags) {
  const size_t colon = address.rfind(':');
  const std::string_view digits = std::string_view(address).substr(colon + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (colon == std::string::npos || error != std::errc() || end != digits.end()) {
    return Status(Code::kInvalid, "the address is not HOST:PORT");
  }
  const std::string host(HostOf(address));
  const addrinfo wanted{.ai_flags = flags | AI_NUMERICSERV | AI_PASSIVE, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int failure =
          getaddrinfo(host.empty() ? nullptr : host.c_str(), std::string(digits).c_str(), &wanted, &found)) {
    return Status(Code::kUnavailable, gai_strerror(failure));
  }
  // Servers listen on IPv4 unless they are told otherwise.
  const addrinfo* best = found;
  while (best != nullptr && best->ai_family != AF_INET) best = best->ai_next;
  if (best == nullptr) best = found;
  Endpoint endpoint;
  std::memcpy(&endpoint.storage_, best->ai_addr, endpoint.size_ = best->ai_addrlen);
  freeaddrinfo(found);
  return endpoint;
}

std::optional<Endpoint> Endpoint::Ask(int (*question)(int, sockaddr*, socklen_t*), int socket) {
  Endpoint endpoint;
  if (question(socket, reinterpret_cast<sockaddr*>(&endpoint.storage_), &endpoint.size_) != 0) return {};
  return endpoint;
}

std::string Endpoint::host() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(data(), size_, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

uint16_t Endpoint::port() const {
  return ntohs(family() == AF_INET6 ? reinterpret_cast<const sockaddr_in6*>(&storage_)->sin6_port
                                    : reinterpret_cast<const sockaddr_in*>(&storage_)->sin_port);
}

std::string Endpoint::ToString() const {
  return family() == AF_INET6 ? fmt::format("[{}]:{}", host(), port()) : fmt::format("{}:{}", host(), port());
}

}  // namespace rangewell::io
