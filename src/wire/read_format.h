// The parts of a read that are not plain protobuf: its extents, and the header of its answer.
#pragma once

#include <array>
#include <optional>

#include "base/parts.h"
#include "base/recycling.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

// Of a fixed size, so that a reader can take it and the first bytes, into their places, in one call.
// If the answer is OK, the body follows, laid out as SpanWalk says.
struct ReadHeader {
  // The reader sends an acknowledgement when it has the whole body. Until then the node counts it as in
  // flight.
  static constexpr uint8_t kWantsAck = 1;
  // The version takes much of the node's link, so the reader should ask its owner to spread it.
  static constexpr uint8_t kHot = 2;
  // The node keeps the object for a long read until an EndRead. No other node may be sent one.
  static constexpr uint8_t kAwaitsEnd = 4;
  // The node has yet to get some of the parts, as a relay or from a drive, so its pace says nothing about the
  // path.
  static constexpr uint8_t kFilling = 8;
  // The body refers to shared memory, which the node may reuse once it has the acknowledgement or has hung
  // up.
  static constexpr uint8_t kLent = 32;
  // The node does not time the acknowledgement, so it may leave with the reader's next request.
  static constexpr uint8_t kAckMayWait = 64;
  // The kernel was lent the node's pages, which the node may reuse once it has hung up. So the body counts
  // only when the node has responded to the acknowledgement with OK, which shows that it kept them until
  // then.
  static constexpr uint8_t kToBeConfirmed = 128;

  uint8_t answer = RETRY;
  uint8_t flags = 0;
  std::array<uint8_t, 4> checksum{};  // Of the two above. The body's parts have their own.

  ReadHeader Sealed() const;  // With its checksum.
  bool sound() const { return checksum == Sealed().checksum; }
  bool wants_ack() const { return (flags & kWantsAck) != 0; }
  bool filling() const { return (flags & kFilling) != 0; }
  bool lent() const { return (flags & kLent) != 0; }
  bool ack_may_wait() const { return (flags & kAckMayWait) != 0; }
  bool to_be_confirmed() const { return (flags & kToBeConfirmed) != 0; }
  bool awaits_end() const { return (flags & kAwaitsEnd) != 0; }
  bool hot() const { return (flags & kHot) != 0; }
};
static_assert(sizeof(ReadHeader) == 6);

using Extents = RecycledVector<Extent>;

// `extents` are sorted, not empty, and don't overlap.
void EncodeExtents(std::span<const Extent> extents, Read& read);

// Gives nothing unless there are at most kMaxExtentsPerRequest, as above, and all inside the object.
std::optional<Extents> DecodeExtents(const Read& read, uint64_t object_size);

}  // namespace rangewell::wire
