#include "base/values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/ids.h"
#include "base/limits.h"
#include "base/text.h"

namespace rangewell {
namespace {

Status NotA(std::string_view kind, std::string_view text, std::string_view why) {
  return {Code::kInvalid, fmt::format("'{}' is not {}: {}", Trimmed(text), kind, why)};
}

Status NotAnAddress(std::string_view text, std::string_view why) { return NotA("HOST:PORT", text, why); }

bool IsIp(int family, const std::string& host) {
  in6_addr unused{};
  return inet_pton(family, host.c_str(), &unused) == 1;
}

// Empty if there is none.
std::string_view FaultInHost(const std::string& host) {
  if (host.empty()) return "it has no host";
  if (absl::StrContains(host, ':')) {
    return IsIp(AF_INET6, host.substr(0, host.find('%')))
               ? ""
               : "put commas between addresses, and write IPv6 like [::1]:7400";
  }
  // The resolver would take 10.0.1 for 10.0.0.1, and 010.0.0.1 for 8.0.0.1.
  if (host.find_first_not_of("0123456789.") == std::string::npos)
    return IsIp(AF_INET, host) ? "" : "an IPv4 address has four numbers up to 255, without leading zeros";
  const auto allowed = [](char c) { return absl::ascii_isalnum(c) || absl::StrContains(".-_", c); };
  if (!std::ranges::all_of(host, allowed) || absl::StrContains("." + host, ".."))
    return "a host name has only letters, digits, dashes and underscores, with single dots between them";
  return "";
}

}  // namespace

Result<bool> ParseSwitch(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(Unwrapped(text));
  if (word == "on" || word == "off") return word == "on";
  if (bool value = false; absl::SimpleAtob(word, &value)) return value;
  return NotA("a switch", text, "write on or off, true or false, yes or no, or 1 or 0");
}

Result<uint32_t> ParseCount(std::string_view text) {
  if (uint32_t count = 0; absl::SimpleAtoi(Unwrapped(text), &count)) return count;
  return NotA("a count", text, "write a whole number such as 3");
}

Result<double> ParseSeconds(std::string_view text) {
  std::string number = Unwrapped(text);
  if (number.ends_with('s')) number.pop_back();
  if (double seconds = 0; absl::SimpleAtod(number, &seconds) && std::isfinite(seconds)) return seconds;
  return NotA("a number of seconds", text, "write it like 30 or 0.25");
}

Result<std::string> ParseDomain(std::string_view text) {
  std::string name = absl::AsciiStrToLower(Unwrapped(text));
  absl::RemoveExtraAsciiWhitespace(&name);
  // Beyond ASCII, names that look the same can differ in their bytes.
  if (std::ranges::all_of(name, absl::ascii_isprint) && name.find_first_of("\"'") == std::string::npos)
    return name;
  return NotA("a failure domain", text, "use only ASCII, with no stray quote");
}

Status CheckClearedPrefix(std::string_view prefix) {
  if (!prefix.empty() && prefix.size() <= kMaxClearedPrefixBytes) return {};
  return {Code::kInvalid,
          fmt::format("a prefix to clear has 1 to {} bytes. To clear the whole namespace, give none",
                      kMaxClearedPrefixBytes)};
}

Status CheckNamespace(std::string_view name) {
  if (Unwrapped(name) != name)
    return {Code::kInvalid,
            fmt::format("the namespace '{}' has whitespace or quotes around it; take them off", name)};
  return QualifiedKey(name, "key").status();
}

Status CheckQuota(std::string_view name_space, std::optional<uint64_t> bytes) {
  if (name_space == "*") return {Code::kInvalid, "a quota is for one namespace: name it"};
  if (bytes && *bytes < kMinQuota) {
    return {
        Code::kInvalid,
        fmt::format("a quota of {} bytes is too small: the least is {}. Give a unit, or none for no limit",
                    *bytes, kMinQuota)};
  }
  return CheckNamespace(name_space);
}

std::string HostAndPort::ToString() const {
  return absl::StrContains(host, ':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Result<HostAndPort> ParseListeningAddress(std::string_view text) {
  const std::string address = Unwrapped(text);
  if (const size_t scheme = address.find("://"); scheme != std::string::npos)
    return NotAnAddress(text, fmt::format("write it without {}://", address.substr(0, scheme)));
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos || address.ends_with(']'))
    return NotAnAddress(text, "it needs a port, as in 10.0.0.1:7400");
  std::string host(Trimmed(address.substr(0, colon)));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (const std::string_view fault = FaultInHost(host); !fault.empty()) return NotAnAddress(text, fault);
  const Result<uint32_t> port = ParseCount(address.substr(colon + 1));
  if (!port.ok() || *port > UINT16_MAX) return NotAnAddress(text, "a port is a number up to 65535");
  return HostAndPort{host, static_cast<uint16_t>(*port)};
}

Result<HostAndPort> ParseAddress(std::string_view text) {
  Result<HostAndPort> address = ParseListeningAddress(text);
  if (address.ok() && address->port == 0) return NotAnAddress(text, "nothing can be reached at port 0");
  return address;
}

Result<std::vector<std::string>> ParseAddresses(std::string_view text) {
  // Quotes may be around the list or around each address, and no address has any.
  std::string list(text);
  std::erase_if(list, [](char c) { return c == '"' || c == '\''; });
  const std::vector<std::string> items = absl::StrSplit(Unwrapped(list), ',');
  std::vector<std::string> addresses;
  for (const std::string& item : items) {
    // It may stand for a variable that was not set.
    if (Trimmed(item).empty())
      return NotA("HOST:PORT,...", text, "an address is missing, or there is a stray comma");
    const Result<HostAndPort> address = ParseAddress(item);
    if (!address.ok()) return address.status();
    addresses.push_back(address->ToString());
  }
  return addresses;
}

}  // namespace rangewell
