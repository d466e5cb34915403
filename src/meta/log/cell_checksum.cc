#include "meta/log/cell_checksum.h"

#include <bit>

#include "ledger/checksum.h"

namespace rangewell::meta {
namespace {

constexpr char kTag = 15 << 3 | 5;  // Field 15, of 32 bits.
constexpr uint32_t kPolynomial = 0x82f63b78;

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
  const uint32_t sum = ledger::Checksum(key, value);
  value.append(reinterpret_cast<const char*>(&sum), ledger::kChecksumBytes);
  return {std::move(key), std::move(value)};
}

bool ParseChecked(const ledger::Cell& cell, google::protobuf::MessageLite& message) {
  const std::optional<uint32_t> error = ledger::ChecksumError(cell);
  if (!error) return false;
  std::string bytes = cell.value->substr(0, cell.value->size() - ledger::kChecksumBytes);
  if (*error != 0 && !MendOneBit(bytes, *error)) return false;
  bytes.pop_back();
  return message.ParseFromString(bytes);
}

}  // namespace rangewell::meta
