#include "cli/settings/addresses.h"

#include <fmt/core.h>

#include <algorithm>

#include "io/endpoint.h"

namespace rangewell::cli {
namespace {

enum class Reach { kLoopback, kOneInterface, kAllInterfaces };

Result<Reach> ReachOf(const std::string& address) {
  const auto found = io::Endpoint::Resolve(address);
  if (!found.ok()) {
    // The name may be right, and its name server not yet up.
    return Status(Code::kUnavailable,
                  fmt::format("cannot listen on '{}': {}", address, found.status().message()));
  }
  Reach reach = Reach::kLoopback;
  for (const io::Endpoint& endpoint : *found) {
    if (endpoint.IsLoopback()) continue;
    reach = std::max(reach, endpoint.IsWildcard() ? Reach::kAllInterfaces : Reach::kOneInterface);
  }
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
