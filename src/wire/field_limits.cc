#include "wire/field_limits.h"

#include <absl/container/inlined_vector.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

namespace rangewell::wire {

bool WithinLimits(std::string_view message, FieldLimits limits) {
  using Format = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                               static_cast<int>(message.size()));
  absl::InlinedVector<size_t, 16> counts(limits.size());
  size_t numbers = 0;
  while (static_cast<size_t>(input.CurrentPosition()) < message.size()) {
    const uint32_t tag = input.ReadTag();
    const Format::WireType type = Format::GetTagWireType(tag);
    if (type != Format::WIRETYPE_LENGTH_DELIMITED) {
      if (type == Format::WIRETYPE_START_GROUP || ++numbers > kMaxNumbers || !Format::SkipField(&input, tag))
        return false;
      continue;
    }
    const auto limit = std::ranges::find(limits, Format::GetTagFieldNumber(tag), &FieldLimit::number);
    uint64_t length = 0;
    if (limit == limits.end() || ++counts[limit - limits.begin()] > limit->max_count ||
        !input.ReadVarint64(&length) || length > limit->max_bytes) {
      return false;
    }
    const std::string_view value = message.substr(input.CurrentPosition(), length);
    if (!input.Skip(static_cast<int>(length))) return false;
    if (limit->is_message && !WithinLimits(value, limit->fields)) return false;
  }
  return true;
}

}  // namespace rangewell::wire
