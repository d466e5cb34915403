// The parts of a read that are not plain protobuf: its extents, and the header of its answer.
#pragma once

#include <optional>
#include <vector>

#include "base/parts.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

// Of a fixed size, so that a reader can take it and the first bytes, into their places, in one call.
// If the answer is OK, the body follows, laid out as SpanWalk says.
struct ReadHeader {
  // The reader sends a receipt when it has the whole body. Until then the node counts it as in flight.
  static constexpr uint8_t kWantsReceipt = 1;
  // The version takes much of the node's link, so the reader should ask its owner to spread it.
  static constexpr uint8_t kHot = 2;

  uint8_t answer = RETRY;
  uint8_t flags = 0;
  // From a relay that is still filling: how much longer than usual it may be silent. It grows with the
  // relay's depth, so that those just below a stalled relay turn elsewhere before the rest lose patience.
  uint16_t extra_patience_ms = 0;
  uint32_t backlog_us = 0;  // How long the node needs for what it had taken on before this read.

  bool wants_receipt() const { return (flags & kWantsReceipt) != 0; }
  bool hot() const { return (flags & kHot) != 0; }
};
static_assert(sizeof(ReadHeader) == 8);

// `extents` are sorted, not empty, and don't overlap.
void EncodeExtents(std::span<const Extent> extents, Read& read);

// Gives nothing unless there are at most kMaxExtentsPerRequest, as above, and all inside the object.
std::optional<std::vector<Extent>> DecodeExtents(const Read& read, uint64_t object_size);

}  // namespace rangewell::wire
