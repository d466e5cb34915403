// The reader's half of verification. storage/memory/stored_object.h has the sender's half, which makes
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
    const Parts& parts = manifest_.parts();
    auto start = static_cast<uint32_t>(span.offset - parts.Begin(span.part));
    state_ = crc::Extend(crc::Skip(state_, start - position_), {bytes, span.length});
    position_ = start + span.length;
    if (!span.ends_part) return true;

    auto unsent_tail = static_cast<uint32_t>(parts.End(span.part) - span.offset - span.length);
    uint32_t checksum = ~(crc::Skip(state_, unsent_tail) ^ residue);
    state_ = crc::kStart;
    position_ = 0;
    return checksum == manifest_.checksum(span.part);
  }

 private:
  const Manifest& manifest_;
  uint32_t state_ = crc::kStart;
  uint32_t position_ = 0;  // Within the current part.
};

}  // namespace rangewell
