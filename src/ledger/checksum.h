// Most values end in a CRC32C of their key and themselves: see meta/log/cell_checksum.h.
#pragma once

#include <cstring>
#include <string_view>

#include "base/crc.h"
#include "ledger/ledger.h"

namespace rangewell::ledger {

inline constexpr size_t kChecksumBytes = sizeof(uint32_t);

inline uint32_t Checksum(std::string_view key, std::string_view bytes) {
  return ~crc::Extend(crc::Extend(crc::kStart, std::as_bytes(std::span(key))),
                      std::as_bytes(std::span(bytes)));
}

// The bits in which the checksum at the end of the value is wrong. None if there is no room for one.
inline std::optional<uint32_t> ChecksumError(const Cell& cell) {
  if (!cell.value || cell.value->size() <= kChecksumBytes) return std::nullopt;
  const std::string_view bytes(cell.value->data(), cell.value->size() - kChecksumBytes);
  uint32_t stored = 0;
  std::memcpy(&stored, cell.value->data() + bytes.size(), kChecksumBytes);
  return stored ^ Checksum(cell.key, bytes);
}

}  // namespace rangewell::ledger
