#include "cli/settings/units.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <ranges>
#include <vector>

#include "base/text.h"

namespace rangewell::cli {
namespace {

constexpr std::string_view kPrefixes = "KMGTP";

std::optional<uint64_t> UnitSize(std::string unit) {
  std::ranges::transform(unit, unit.begin(), [](unsigned char c) { return std::toupper(c); });
  if (unit.empty() || unit == "B") return 1;
  const size_t prefix = kPrefixes.find(unit[0]);
  const std::string rest = unit.substr(1);
  // Kubernetes prints 129e6 as it was given.
  if (unsigned power = 0;
      unit[0] == 'E' && !rest.empty() && rest.size() <= 2 &&
      std::from_chars(rest.data(), rest.data() + rest.size(), power).ptr == rest.data() + rest.size() &&
      power <= 18)
    return static_cast<uint64_t>(std::pow(10.0, power));
  if (prefix == std::string_view::npos || (!rest.empty() && rest != "B" && rest != "I" && rest != "IB"))
    return std::nullopt;
  uint64_t size = 1;
  for (size_t i = 0; i <= prefix; ++i) size *= rest == "B" ? 1000 : 1024;
  return size;
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view written) {
  const std::string text = Unwrapped(written);
  const Status bad(Code::kInvalid, fmt::format("'{}' is not a size such as 4096, 256MiB or 200GB", text));
  const size_t digits = std::min(text.find_first_not_of("0123456789."), text.size());
  const std::optional<uint64_t> unit = UnitSize(std::string(Trimmed(text.substr(digits))));
  const char* const end = text.data() + digits;
  uint64_t whole = 0;
  const auto [point, error] = std::from_chars(text.data(), end, whole);
  if (!unit || error == std::errc::invalid_argument) return bad;

  double fraction = 0;
  if (point != end && (*unit == 1 || std::from_chars(point, end, fraction).ptr != end)) return bad;
  const __uint128_t size = __uint128_t{whole} * *unit + std::llround(fraction * static_cast<double>(*unit));
  if (error != std::errc() || size > UINT64_MAX) {
    return Status(Code::kInvalid, fmt::format("'{}' does not fit in 64 bits", text));
  }
  return static_cast<uint64_t>(size);
}

Result<double> ParseNumber(std::string_view text) {
  if (double number = 0; absl::SimpleAtod(Unwrapped(text), &number) && std::isfinite(number)) return number;
  return Status(Code::kInvalid, fmt::format("'{}' is not a number such as 3 or 0.5", Trimmed(text)));
}

Result<Range> ParseRange(const std::string& text) {
  const auto bad = [&](const std::string& why) {
    return Status(Code::kInvalid, fmt::format("bad range '{}': {}", text, why));
  };
  std::vector<uint64_t> fields;
  for (const auto field : std::views::split(text, ':')) {
    const Result<uint64_t> size = ParseSize(std::string(field.begin(), field.end()));
    if (!size.ok()) return bad(size.status().message());
    fields.push_back(*size);
  }
  if (fields.size() == 2) return Range{fields[0], fields[1]};
  if (fields.size() == 4) return Range{fields[0], fields[1], fields[2], fields[3]};
  return bad("write OFFSET:LENGTH or OFFSET:LENGTH:STRIDE:COUNT");
}

std::string FormatSize(uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  double scaled = static_cast<double>(bytes) / 1024;
  size_t prefix = 0;
  for (; scaled >= 1024 && prefix + 1 < kPrefixes.size(); ++prefix) scaled /= 1024;
  return fmt::format("{:.1f} {}iB", scaled, kPrefixes[prefix]);
}

}  // namespace rangewell::cli
