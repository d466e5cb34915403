#include "base/pool_address.h"

#include <fmt/format.h>

#include <charconv>

#include "base/text.h"
#include "base/values.h"

namespace rangewell {
namespace {

constexpr size_t kIdDigits = 16;

}  // namespace

std::string FormatPoolId(uint64_t id) { return fmt::format("{:016x}", id); }

Result<uint64_t> ParsePoolId(std::string_view text) {
  const std::string digits = Unwrapped(text);
  const char* const end = std::to_address(digits.end());
  uint64_t id = 0;
  if (digits.size() == kIdDigits && std::from_chars(digits.data(), end, id, 16).ptr == end && id != 0)
    return id;
  return Status(
      Code::kInvalid,
      fmt::format("'{}' is not a pool's id: write the 16 hexadecimal digits that `rangewell status` shows",
                  digits));
}

std::string PoolAddress::ToString() const {
  return fmt::format("{}{}", pool_id != 0 ? FormatPoolId(pool_id) + "@" : "", fmt::join(servers, ","));
}

Result<PoolAddress> ParsePoolAddress(std::string_view text) {
  PoolAddress address;
  std::string rest(text);
  if (rest.find('@') != std::string::npos) {
    std::erase_if(rest, [](char c) { return c == '"' || c == '\''; });  // They may span the @.
    rest = Unwrapped(rest);
    const Result<uint64_t> id = ParsePoolId(rest.substr(0, rest.find('@')));
    if (!id.ok()) return id.status();
    address.pool_id = *id;
    rest.erase(0, rest.find('@') + 1);
    if (rest.find('@') != std::string::npos)
      return Status(Code::kInvalid, "write a pool's id only once, as in ID@HOST:PORT,HOST:PORT");
  }
  Result<std::vector<std::string>> servers = ParseAddresses(rest);
  if (!servers.ok()) return servers.status();
  address.servers = std::move(*servers);
  return address;
}

}  // namespace rangewell
