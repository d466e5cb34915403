#include "wire/read_format.h"

#include <bit>

#include "base/crc.h"
#include "base/limits.h"

namespace rangewell::wire {

ReadHeader ReadHeader::Sealed() const {
  const std::array covered = {std::byte{answer}, std::byte{flags}};
  return {answer, flags, std::bit_cast<decltype(checksum)>(crc::Of(covered))};
}

void EncodeExtents(std::span<const Extent> extents, Read& read) {
  uint64_t end = 0;
  while (!extents.empty()) {
    const Extent& first = extents.front();
    uint64_t stride = extents.size() > 1 ? extents[1].offset - first.offset : 0;
    size_t count = 1;
    while (count < extents.size() && extents[count] == Extent{first.offset + count * stride, first.length}) {
      ++count;
    }
    for (uint64_t value : {first.offset - end, first.length, count > 1 ? stride : 0, uint64_t{count}}) {
      read.add_patterns(value);
    }
    end = extents[count - 1].end();
    extents = extents.subspan(count);
  }
}

std::optional<Extents> DecodeExtents(const Read& read, uint64_t object_size) {
  const auto& values = read.patterns();
  if (values.size() % 4 != 0) return std::nullopt;
  Extents extents;
  uint64_t end = 0;
  for (int i = 0; i < values.size(); i += 4) {
    uint64_t gap = values[i];
    uint64_t length = values[i + 1];
    uint64_t stride = values[i + 2];
    uint64_t count = values[i + 3];
    // With each number bounded like this, the sums below cannot overflow.
    if (std::max({gap, length, stride}) > object_size || length == 0 || count == 0 ||
        count > kMaxExtentsPerRequest - extents.size() || (count > 1 && stride < length)) {
      return std::nullopt;
    }
    if (extents.empty()) extents.reserve(count);
    for (uint64_t n = 0; n < count; ++n) extents.push_back({end + gap + n * stride, length});
    end = extents.back().end();
    if (end > object_size) return std::nullopt;
  }
  return extents;
}

}  // namespace rangewell::wire
