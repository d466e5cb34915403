#include "base/ids.h"

#include <fmt/format.h>

#include <charconv>

#include "base/crc.h"
#include "base/digest.h"
#include "base/limits.h"

namespace rangewell {

std::string Version::ToString() const { return fmt::format("{:016x}{:016x}", high, low); }

std::optional<Version> Version::Parse(std::string_view text) {
  auto parse = [](std::string_view digits, uint64_t& value) {
    auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, 16);
    return error == std::errc() && end == digits.end();
  };
  Version version;
  if (text.size() == 32 && parse(text.substr(0, 16), version.high) && parse(text.substr(16), version.low)) {
    return version;
  }
  return std::nullopt;
}

Result<std::string> QualifiedKey(std::string_view name_space, std::string_view key) {
  if (name_space.empty() || name_space.size() > kMaxNamespaceBytes ||
      name_space.find('/') != std::string_view::npos) {
    return Status(Code::kInvalid,
                  fmt::format("a namespace must have 1 to {} bytes and no slash", kMaxNamespaceBytes));
  }
  if (key.empty() || key.size() > kMaxKeyBytes) {
    return Status(Code::kInvalid, fmt::format("a key must have 1 to {} bytes, and this one has {}",
                                              kMaxKeyBytes, key.size()));
  }
  std::string qualified;
  qualified.reserve(name_space.size() + 1 + key.size());
  qualified.append(name_space).append("/").append(key);
  return qualified;
}

bool IsQualifiedKey(std::string_view key) {
  size_t slash = key.find('/');
  if (slash == 0 || slash > kMaxNamespaceBytes) return false;
  size_t rest = key.size() - slash - 1;
  return rest > 0 && rest <= kMaxKeyBytes;
}

uint64_t MarkOfNamespace(std::string_view name_space) {
  const std::string digest = DigestOf(name_space);
  uint64_t mark = 0;
  for (int i = 0; i < 7; ++i) mark = mark << 8 | static_cast<unsigned char>(digest[i]);
  return mark;
}

uint64_t Scramble(uint64_t value) {
  constexpr uint64_t kOdd = 0xd6e8feb86659fd93;
  value = (value ^ (value >> 32)) * kOdd;
  value = (value ^ (value >> 32)) * kOdd;
  return value ^ (value >> 32);
}

uint64_t StableHash(std::string_view bytes) {
  return Scramble(uint64_t{bytes.size()} << 32 | crc::Extend(crc::kStart, std::as_bytes(std::span(bytes))));
}

std::string_view HostOf(std::string_view address) {
  std::string_view host = address.substr(0, address.rfind(':'));
  if (host.size() >= 2 && host.front() == '[') return host.substr(1, host.size() - 2);
  return host;
}

}  // namespace rangewell
