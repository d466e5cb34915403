// The sender's half of verification: see PartChecker for the reader's.
//
// A residue is the CRC state of the bytes of a part that are not sent. One worked out from the bytes that are
// sent would make every check pass, whatever those were. To spare it reading them all, a sender has *marks*:
// for every block of a part, the state from the start of the part to the end of that block.
//
// `Marked` has parts(), mark_shift(), which is the logarithm of a block's size, mark(block), and
// Extend(state, begin, end), which carries a state over some of its bytes.
#pragma once

#include <utility>

#include "base/crc.h"
#include "base/parts.h"

namespace rangewell::storage {

// Carries a CRC state over the bytes from `begin` to `end` of one part. It reads only blocks that they cover
// in part.
template <typename Marked>
uint32_t Fold(const Marked& bytes, uint32_t state, uint64_t begin, uint64_t end) {
  const int shift = bytes.mark_shift();
  const uint64_t first = (begin + (uint64_t{1} << shift) - 1) >> shift << shift;
  const uint64_t last = end == bytes.parts().object_size() ? end : end >> shift << shift;
  if (first >= last) return bytes.Extend(state, begin, end);

  // The marks at `first` and `last` differ by just what the bytes between them add.
  const uint32_t at_first =
      first % bytes.parts().part_size() == 0 ? crc::kStart : bytes.mark((first >> shift) - 1);
  state = bytes.Extend(state, begin, first);
  state = crc::Skip(state ^ at_first, static_cast<uint32_t>(last - first)) ^ bytes.mark((last - 1) >> shift);
  return bytes.Extend(state, last, end);
}

// It is given the spans of a SpanWalk in order, and looks only at the bytes between them.
template <typename Marked>
class ResiduesOf {
 public:
  // NOLINTNEXTLINE(modernize-pass-by-value): it is a reference, or no more than a few.
  explicit ResiduesOf(Marked object) : object_(object) {}

  // The result means something if the span needs a residue.
  uint32_t Add(const Span& span) {
    if (span.ends_part && !span.needs_residue) {
      state_ = 0;
      return 0;
    }
    const Parts& parts = object_.parts();
    state_ = Fold(object_, state_, std::max(position_, parts.Begin(span.part)), span.offset);
    state_ = crc::Skip(state_, span.length);
    position_ = span.offset + span.length;
    if (!span.ends_part) return 0;
    return Fold(object_, std::exchange(state_, 0), position_, parts.End(span.part));
  }

 private:
  Marked object_;
  uint32_t state_ = 0;
  uint64_t position_ = 0;
};

}  // namespace rangewell::storage
