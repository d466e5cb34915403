// Each kind of setting has one parser, whether it comes from a flag, a file, a variable or a program.
// Blanks and quotes around a value are no part of it. Sizes are in cli/settings/units.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rangewell/status.h"

namespace rangewell {

Result<bool> ParseSwitch(std::string_view text);
Result<uint32_t> ParseCount(std::string_view text);
Result<double> ParseSeconds(std::string_view text);

// All ways to write one failure domain give the same name.
Result<std::string> ParseDomain(std::string_view text);

// A namespace is refused and not tidied, since that could merge two tenants.
Status CheckNamespace(std::string_view name);
Status CheckQuota(std::string_view name_space, std::optional<uint64_t> bytes);
// An empty one is more likely a mistake than a wish to lose everything.
Status CheckClearedPrefix(std::string_view prefix);

struct HostAndPort {
  std::string host;  // Without brackets.
  uint16_t port = 0;

  std::string ToString() const;
};

// HOST:PORT. Only the first takes port 0, which asks for any.
Result<HostAndPort> ParseListeningAddress(std::string_view text);
Result<HostAndPort> ParseAddress(std::string_view text);
// HOST:PORT,...
Result<std::vector<std::string>> ParseAddresses(std::string_view text);

}  // namespace rangewell
