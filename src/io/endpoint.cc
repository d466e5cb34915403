#include "io/endpoint.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/values.h"
#include "io/descriptor.h"

namespace rangewell::io {

std::optional<Endpoint> Endpoint::Parse(const std::string& address) {
  const auto found = Find(address, AI_NUMERICHOST);
  return found.ok() ? std::optional(found->front()) : std::nullopt;
}

Result<std::vector<Endpoint>> Endpoint::Resolve(const std::string& address) { return Find(address, 0); }

Result<std::vector<Endpoint>> Endpoint::Find(const std::string& address, int flags) {
  const Result<HostAndPort> parsed = ParseListeningAddress(address);
  if (!parsed.ok()) return parsed.status();
  const addrinfo wanted{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int failure =
          getaddrinfo(parsed->host.c_str(), std::to_string(parsed->port).c_str(), &wanted, &found)) {
    return Status(Code::kUnavailable, gai_strerror(failure));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back();
    std::memcpy(&endpoint.storage_, entry->ai_addr, endpoint.size_ = entry->ai_addrlen);
  }
  freeaddrinfo(found);
  std::ranges::stable_partition(endpoints, [](const Endpoint& one) { return one.family() == AF_INET; });
  return endpoints;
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

bool Endpoint::IsOfThisHost() const {
  sockaddr_storage any_port{};
  std::memcpy(&any_port, data(), size());
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in*>(&any_port)->sin_port = 0;
  const Descriptor probe(socket(family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return probe && bind(probe.number(), reinterpret_cast<sockaddr*>(&any_port), size()) == 0;
}

bool Endpoint::IsLoopback() const {
  const std::string ip = host();
  return ip.starts_with("127.") || ip.starts_with("::ffff:127.") || ip == "::1";
}

bool Endpoint::IsWildcard() const {
  const std::string ip = host();
  return ip == "0.0.0.0" || ip == "::ffff:0.0.0.0" || ip == "::";
}

std::string Endpoint::ToString() const {
  return family() == AF_INET6 ? fmt::format("[{}]:{}", host(), port()) : fmt::format("{}:{}", host(), port());
}

}  // namespace rangewell::io
