#include "node/incoming_write.h"

#include "base/limits.h"

namespace rangewell::node {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;  // Small enough to be checksummed from the processor's cache.
constexpr size_t kBytesPerTurn = 512 * kKiB;

}  // namespace

wire::Progress IncomingWrite::Receive(wire::FrameReader& reader, io::Stream& stream) {
  const Parts& parts = object_->parts();
  for (uint64_t turn_end = received_ + kBytesPerTurn; !complete();) {
    if (received_ >= turn_end && !reader.has_buffered()) return wire::Progress::kWait;
    if (buffers_.empty()) {
      object_->ForEachBuffer(received_, std::min(object_->size(), received_ + kBatchBytes),
                             [&](Buffer room) { buffers_.Add(room.data(), room.size()); });
    }
    io::Moved moved = reader.ReadRaw(stream, buffers_.next());
    if (moved.bytes == 0) return moved.closed ? wire::Progress::kFailed : wire::Progress::kWait;
    buffers_.Consume(moved.bytes);
    received_ += moved.bytes;
    while (checksums_.size() < parts.count() && parts.End(checksums_.size()) <= received_) {
      checksums_.push_back(object_->Mark(checksums_.size()));
    }
  }
  return wire::Progress::kDone;
}

bool IncomingWrite::Matches(const Manifest& manifest) const {
  if (manifest.size() != object_->size()) return false;
  for (size_t part = 0; part < checksums_.size(); ++part) {
    if (checksums_[part] != manifest.checksum(part)) return false;
  }
  return true;
}

}  // namespace rangewell::node
