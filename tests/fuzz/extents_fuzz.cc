// The patterns of a read request: whatever a node accepts is sorted, inside the object, and encodes back.
#include "base/limits.h"
#include "fuzzing.h"
#include "wire/read_format.h"

namespace rangewell::fuzz {

void Fuzz(Input input) {
  const uint64_t size = input.UpTo(kMaxObjectBytes);
  wire::Read read;
  while (!input.empty()) read.add_patterns(input.UpTo(UINT64_MAX >> input.UpTo(63)));
  const auto extents = wire::DecodeExtents(read, size);
  if (!extents) return;

  RW_CHECK(extents->size() <= kMaxExtentsPerRequest);
  uint64_t end = 0;
  for (const Extent& extent : *extents) {
    RW_CHECK(extent.offset >= end && extent.offset < size && extent.length > 0 &&
             extent.length <= size - extent.offset);
    end = extent.end();
  }
  wire::Read again;
  wire::EncodeExtents(*extents, again);
  RW_CHECK(wire::DecodeExtents(again, size) == extents);
}

}  // namespace rangewell::fuzz
