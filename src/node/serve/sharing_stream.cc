#include "node/serve/sharing_stream.h"

namespace rangewell::node {
namespace {

using transport::StreamRecord;

// Small enough to stay in the processors' caches, so that of a put's two copies only one goes to memory.
constexpr size_t kRingBytes = 1 * kMiB;

}  // namespace

// The peer may keep the ring's descriptor, and its pages would then stay charged to this process.
SharingStream::~SharingStream() {
  if (ring_) io::DiscardSharedMemory(ring_->bytes());
}

bool SharingStream::HasSentAll() {
  if (!MayWrite()) return false;
  unsent_descriptors_.Release();
  return true;
}

// A copy stays open here until the socket takes it, which a peer that does not read can put off.
bool SharingStream::ChargeForDescriptor() {
  if (unsent_descriptors_.amount() == 0) unsent_descriptors_ = peer_.Descriptors();
  return unsent_descriptors_.Grow(1);
}

io::Moved SharingStream::Write(std::span<const iovec> from) {
  if (!HasSentAll()) return Wrote(0);
  Credit();  // It wakes nobody, and a client that has all the ring again starts from its beginning.
  return Wrote(QueueInline(from, kMaxInlinePerWrite));
}

// Lending costs an acknowledgement, and a record for each run.
io::Lending SharingStream::HowToLend(uint64_t bytes, size_t runs) const {
  constexpr uint64_t kMinBytes = 16 * kKiB;
  constexpr uint64_t kMinBytesPerRun = 128;
  return bytes >= std::max(kMinBytes, runs * kMinBytesPerRun) ? io::Lending::kSharedMemory
                                                              : io::Lending::kNone;
}

io::Moved SharingStream::Lend(std::span<const iovec> from) {
  if (!HasSentAll()) return Wrote(0);
  size_t referenced = 0;
  size_t copied = 0;
  attached_ = 0;
  for (const iovec& buffer : from) {
    ConstBuffer left(static_cast<const std::byte*>(buffer.iov_base), buffer.iov_len);
    // One descriptor is left for a ring.
    while (!left.empty() && copied < kMaxInlinePerWrite && attached_ + 1 < io::SocketStream::kMaxAttached) {
      const std::optional<Arena::SharedSlab> slab = sharing_.arena().SharedSlabAt(left.data(), peer_.grant);
      size_t length = 0;
      if (slab && HandOver(*slab)) {
        const auto offset = static_cast<size_t>(left.data() - slab->bytes.data());
        referenced += length = std::min(left.size(), slab->bytes.size() - offset);
        Queue({StreamRecord::kReference, static_cast<uint32_t>(length), sharing_.IdOf(slab->serial), offset});
      } else {
        const iovec rest{const_cast<std::byte*>(left.data()), left.size()};
        copied += length = QueueInline({&rest, 1}, kMaxInlinePerWrite - copied);
      }
      left = left.subspan(length);
    }
    if (!left.empty()) break;
  }
  sharing_.bytes_lent += referenced;
  const io::Moved moved = Wrote(referenced + copied);
  HasSentAll();
  return moved;
}

// False if this process, or the peer, has no descriptor to spare.
bool SharingStream::HandOver(const Arena::SharedSlab& slab) {
  uint64_t& handed = handed_over_[slab.index];
  if (handed == slab.serial) return true;
  io::Descriptor copy = ChargeForDescriptor() ? slab.descriptor->Duplicate() : io::Descriptor();
  if (!copy) return false;
  handed = slab.serial;
  socket().Attach(std::move(copy));
  ++attached_;
  Queue({.kind = StreamRecord::kSlab, .slab = sharing_.IdOf(slab.serial)});
  return true;
}

// The client can change the ring at any moment. That is harmless, since Read copies each byte out just once,
// and everything is checked in the copy.
ConstBuffer SharingStream::Handle(const StreamRecord& record) {
  if (record.kind == StreamRecord::kWantRing && !std::exchange(ring_asked_for_, true)) {
    OfferRing();
  } else if (record.kind == StreamRecord::kReference && ring_ && record.offset <= kRingBytes &&
             record.length <= kRingBytes - record.offset) {
    return ring_->bytes().subspan(record.offset, record.length);
  } else {
    FailOn("it sent a malformed record");
  }
  return {};
}

// The node makes the ring, so that it never has to touch a descriptor of a client's choosing.
void SharingStream::OfferRing() {
  ring_reservation_ = {sharing_.rings(), peer_.tenant};
  if (ring_reservation_.Grow(1) && ChargeForDescriptor()) ring_ = io::MappedRange::Reserve(kRingBytes);
  io::Descriptor memory;
  if (ring_)
    memory = io::PlaceSharedMemory(ring_->bytes(), "rangewell-ring", io::MappedRange::Access::kWrite);
  if (memory) {
    socket().Attach(std::move(memory));
  } else {
    ring_.reset();
    ring_reservation_.Release();
  }
  Queue({.kind = StreamRecord::kRing, .length = ring_ ? static_cast<uint32_t>(kRingBytes) : 0});
}

void SharingStream::Consumed(size_t bytes) {
  if (unsent_descriptors_.amount() > 0) HasSentAll();
  sharing_.bytes_from_rings += bytes;
  uncredited_ += bytes;
  // Each credit may wake the client, so it gets half the ring at a time.
  if (uncredited_ >= kRingBytes / 2) Credit();
}

void SharingStream::Credit() {
  if (uncredited_ > 0)
    Queue({.kind = StreamRecord::kCredit, .length = static_cast<uint32_t>(std::exchange(uncredited_, 0))});
}

}  // namespace rangewell::node
