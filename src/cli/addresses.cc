#include "cli/addresses.h"

#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>

#include "base/ids.h"

namespace rangewell::cli {
namespace {

enum class Reach { kLoopback, kOneInterface, kAllInterfaces };

Result<Reach> ReachOf(const std::string& address) {
  const std::string host(HostOf(address));
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    // The name may be right, and its name server not yet up.
    return Status(Code::kUnavailable, fmt::format("cannot listen on '{}': {}", address, gai_strerror(error)));
  }
  Reach reach = Reach::kLoopback;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next) {
    char digits[NI_MAXHOST] = {};
    getnameinfo(entry->ai_addr, entry->ai_addrlen, digits, sizeof(digits), nullptr, 0, NI_NUMERICHOST);
    const std::string_view ip = digits;
    if (ip.starts_with("127.") || ip == "::1") continue;
    reach = std::max(reach, ip == "0.0.0.0" || ip == "::" ? Reach::kAllInterfaces : Reach::kOneInterface);
  }
  freeaddrinfo(found);
  return reach;
}

}  // namespace

Status CheckAddresses(const std::string& listen, const std::string& advertise, const ServerOptions& options) {
  for (const std::string& address : {listen, options.http.empty() ? listen : options.http}) {
    const Result<Reach> reach = ReachOf(address);
    if (!reach.ok()) return reach.status();
    if (*reach != Reach::kLoopback && !options.insecure && SecretSource(options.secret_file).empty()) {
      return {
          Code::kInvalid,
          fmt::format(
              "{} is beyond loopback, so whoever reaches it could read and remove "
              "every object; give the pool a secret (--secret-file or RANGEWELL_SECRET), or add --insecure",
              address)};
    }
    if (*reach == Reach::kAllInterfaces && address == listen && advertise.empty()) {
      return {Code::kInvalid, fmt::format("others cannot connect to {}; add --advertise HOST:PORT", address)};
    }
  }
  return {};
}

}  // namespace rangewell::cli
