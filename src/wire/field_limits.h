// Limits on the fields of a message, which are checked on its bytes, before it is parsed.
//
// A limit on the length alone would not do: two bytes on the wire can become a struct of 200 in memory.
#pragma once

#include <span>
#include <string_view>

namespace rangewell::wire {

// For one field that has a length: a string, a nested message or packed numbers. Any such field without a
// limit is refused. Single numbers need none, since a message may have only kMaxNumbers of them.
struct FieldLimit {
  int number = 0;
  size_t max_bytes = 0;
  size_t max_count = 1;
  bool is_message = false;
  std::span<const FieldLimit> fields = {};  // Of a nested message.
};
using FieldLimits = std::span<const FieldLimit>;

inline constexpr size_t kMaxNumbers = 64;

// The longest that a message within `limits` can be.
constexpr size_t MaxBytes(FieldLimits limits) {
  constexpr size_t kMaxTagAndNumberBytes = 15;
  size_t bytes = kMaxNumbers * kMaxTagAndNumberBytes;
  for (const FieldLimit& field : limits) bytes += field.max_count * (kMaxTagAndNumberBytes + field.max_bytes);
  return bytes;
}

constexpr FieldLimit Bytes(int number, size_t max_bytes) { return {number, max_bytes}; }

constexpr FieldLimit Nested(int number, FieldLimits fields = {}) {
  return {.number = number, .max_bytes = MaxBytes(fields), .is_message = true, .fields = fields};
}

constexpr FieldLimit Repeated(size_t max_count, FieldLimit field) {
  field.max_count = max_count;
  return field;
}

// Allocates nothing, and stops at the first field that is malformed or over its limit.
bool WithinLimits(std::string_view message, FieldLimits limits);

}  // namespace rangewell::wire
