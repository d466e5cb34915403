#include "transport/shm/mapping_stream.h"

#include <atomic>
#include <cstring>

namespace rangewell::transport {
namespace {

// For less, the socket's copies cost no more than the ring's bookkeeping.
constexpr size_t kMinBytesForRing = 16 * kKiB;

}  // namespace

io::Moved MappingStream::Write(std::span<const iovec> from) {
  // Failing before a request is sent lets the caller try a new connection, as for any that went stale.
  if (slabs_->closed()) FailOn("its memory has been unmapped");
  if (AwaitsRecord()) Receive();
  if (!MayWrite() || AwaitsRecord()) return Wrote(0);
  size_t offered = 0;
  for (const iovec& buffer : from) offered += buffer.iov_len;
  if (offered < kMinBytesForRing || ring_state_ == Ring::kRefused)
    return Wrote(QueueInline(from, kMaxInlinePerWrite));
  if (ring_state_ == Ring::kOpen) return Wrote(QueueInRing(from, offered));
  ring_state_ = Ring::kAskedFor;
  Queue({.kind = StreamRecord::kWantRing});
  return Wrote(0);
}

bool MappingStream::AwaitsRecord() const {
  return ring_state_ == Ring::kAskedFor || (ring_state_ == Ring::kOpen && ring_room_ == 0);
}

size_t MappingStream::QueueInRing(std::span<const iovec> from, size_t offered) {
  const Buffer ring = ring_->bytes();
  // So that short puts, of which many run at once, touch only a part of each ring, which stays in the caches.
  if (ring_room_ == ring.size()) ring_position_ = 0;
  const size_t total = std::min({offered, ring_room_, ring.size() - ring_position_});
  Buffer room = ring.subspan(ring_position_, total);
  for (const iovec* buffer = from.data(); !room.empty(); ++buffer) {
    const size_t length = std::min(room.size(), buffer->iov_len);
    if (length > 0) std::memcpy(room.data(), buffer->iov_base, length);
    room = room.subspan(length);
  }
  Queue({.kind = StreamRecord::kReference, .length = static_cast<uint32_t>(total), .offset = ring_position_});
  ring_position_ = (ring_position_ + total) % ring.size();
  ring_room_ -= total;
  nodes_.bytes_sent += total;
  return total;
}

ConstBuffer MappingStream::Handle(const StreamRecord& record) {
  if (record.kind == StreamRecord::kReference) return Locate(record);
  if (record.kind == StreamRecord::kSlab) {
    if (slabs_->Add(record.slab, socket().TakeAttached())) return {};
    if (!slabs_->closed()) nodes_.MappingFailed();
    FailOn("this process could not map its memory");
  } else if (record.kind == StreamRecord::kRing && ring_state_ == Ring::kAskedFor) {
    OpenRing(record.length);
  } else if (record.kind == StreamRecord::kCredit && ring_ &&
             record.length <= ring_->bytes().size() - ring_room_) {
    ring_room_ += record.length;
  } else {
    FailOn("it sent a malformed record");
  }
  return {};
}

ConstBuffer MappingStream::Locate(const StreamRecord& reference) {
  reading_from_ = slabs_->Find(reference.slab);
  const ConstBuffer slab = reading_from_ ? reading_from_->bytes() : ConstBuffer();
  if (reference.offset > slab.size() || reference.length > slab.size() - reference.offset) {
    FailOn("it referred to memory that it no longer has");
    return {};
  }
  unread_ = reference.length;
  return slab.subspan(reference.offset, reference.length);
}

void MappingStream::OpenRing(size_t bytes) {
  if (bytes > 0) ring_ = io::MappedRange::Map(socket().TakeAttached(), io::MappedRange::Access::kWrite);
  ring_state_ = ring_ ? Ring::kOpen : Ring::kRefused;
  if (ring_) ring_room_ = ring_->bytes().size();
}

void MappingStream::Consumed(size_t bytes) {
  nodes_.bytes_received += bytes;
  unread_ -= bytes;
  if (unread_ == 0) reading_from_.reset();  // An idle connection must not keep a slab mapped.
}

bool MappingStream::ReferencesEnded() {
#ifndef __SANITIZE_THREAD__  // It supports no fences.
  std::atomic_thread_fence(std::memory_order_acquire);
#endif
  return socket().closed_by_peer();
}

MappingStream::InPlace MappingStream::ReadInPlace(size_t most) {
  if (!Receive()) return {};
  const auto [bytes, referenced] = Take(most);
  if (!referenced) return {bytes};
  InPlace result{bytes, reading_from_};
  Consumed(bytes.size());
  return result;
}

}  // namespace rangewell::transport
