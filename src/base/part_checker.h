// The reader's half of verification. storage/residues.h has the sender's half, which makes
// residues.
#pragma once

#include "base/crc.h"
#include "base/manifest.h"
#include "base/parts.h"

namespace rangewell {

// Is given the spans of a SpanWalk in order, as their bytes arrive.
class PartChecker {
 public:
  explicit PartChecker(const Manifest& manifest) : manifest_(manifest) {}

  // False if `span` ends a part whose bytes are not as written. `residue` is 0 unless the span needs one.
  bool Check(const Span& span, const std::byte* bytes, uint32_t residue) {
    Add(span, {bytes, span.length});
    return !span.ends_part || EndPart(span.part, residue);
  }

  // The same in steps. `bytes` are the first of `span`.
  void Add(const Span& span, ConstBuffer bytes) { state_ = crc::Extend(Advance(span, bytes.size()), bytes); }
  void CopyAndAdd(const Span& span, ConstBuffer bytes, std::byte* into, crc::Stores stores) {
    state_ = crc::CopyAndExtend(Advance(span, bytes.size()), bytes, into, stores);
  }
  bool EndPart(size_t part, uint32_t residue) {
    const Parts& parts = manifest_.parts();
    const auto unsent_tail = static_cast<uint32_t>(parts.End(part) - parts.Begin(part) - position_);
    const uint32_t checksum = ~(crc::Skip(state_, unsent_tail) ^ residue);
    state_ = crc::kStart;
    position_ = 0;
    return checksum == manifest_.checksum(part);
  }

 private:
  // Gives the state at the start of `span`.
  uint32_t Advance(const Span& span, size_t length) {
    const auto start = static_cast<uint32_t>(span.offset - manifest_.parts().Begin(span.part));
    const uint32_t state = crc::Skip(state_, start - position_);
    position_ = start + static_cast<uint32_t>(length);
    return state;
  }

  const Manifest& manifest_;
  uint32_t state_ = crc::kStart;
  uint32_t position_ = 0;  // Within the current part.
};

}  // namespace rangewell
