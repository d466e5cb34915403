#include "meta/cell_checksum.h"

#include <bit>
#include <cstring>

#include "base/crc.h"

namespace rangewell::meta {
namespace {

constexpr char kTag = 15 << 3 | 5;  // Field 15, of 32 bits.
constexpr size_t kSumBytes = sizeof(uint32_t);
constexpr uint32_t kPolynomial = 0x82f63b78;

uint32_t Sum(std::string_view key, std::string_view bytes) {
  return ~crc::Extend(crc::Extend(crc::kStart, std::as_bytes(std::span(key))),
                      std::as_bytes(std::span(bytes)));
}

// A CRC is linear, so a flipped bit changes it by an amount that depends only on how far from the end it is.
bool MendOneBit(std::string& bytes, uint32_t difference) {
  if (std::has_single_bit(difference)) return true;  // It is in the checksum itself.
  uint32_t effect = kPolynomial;
  for (size_t bit = 8 * bytes.size(); bit-- > 0; effect = (effect >> 1) ^ (effect & 1 ? kPolynomial : 0)) {
    if (effect != difference) continue;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    return true;
  }
  return false;
}

}  // namespace

ledger::Cell CheckedCell(std::string key, const google::protobuf::MessageLite& message) {
  std::string value = message.SerializeAsString() + kTag;
  const uint32_t sum = Sum(key, value);
  value.append(reinterpret_cast<const char*>(&sum), kSumBytes);
  return {std::move(key), std::move(value)};
}

bool ParseChecked(const ledger::Cell& cell, google::protobuf::MessageLite& message) {
  if (!cell.value || cell.value->size() <= kSumBytes) return false;
  std::string bytes = cell.value->substr(0, cell.value->size() - kSumBytes);
  uint32_t stored = 0;
  std::memcpy(&stored, cell.value->data() + bytes.size(), kSumBytes);
  const uint32_t difference = stored ^ Sum(cell.key, bytes);
  if (difference != 0 && !MendOneBit(bytes, difference)) return false;
  bytes.pop_back();
  return message.ParseFromString(bytes);
}

}  // namespace rangewell::meta
