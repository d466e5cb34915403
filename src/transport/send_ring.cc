#include "transport/send_ring.h"

#include <algorithm>
#include <bit>

namespace rangewell::transport {
namespace {

constexpr uint64_t kMinLength = 16 * kKiB;
// As much as Linux lets a socket hold by default.
const uint64_t kMaxLength = (getenv("RW_RING") ? atoi(getenv("RW_RING")) : 4) * kMiB;

}  // namespace

SendRing::SendRing(uint64_t object_size)
    : length_(std::clamp(std::bit_floor(object_size / 8), kMinLength, kMaxLength)),
      block_(std::min(length_ / 4, 512 * kKiB)) {}

size_t SendRing::Room() const {
  uint64_t oldest = filled_;
  for (const Reader* reader : readers_) {
    if (!reader->left_ || reader->acknowledged_ < reader->lent_)
      oldest = std::min(oldest, reader->acknowledged_);
  }
  return length_ - (filled_ - oldest);
}

void SendRing::WakeReaders() {
  const bool may_go_on = closed_ || Room() >= block_;
  for (Reader* reader : readers_) {
    if (reader->wake_ && (may_go_on || reader->lent_ < filled_)) std::exchange(reader->wake_, nullptr)();
  }
}

// With neither bytes nor an obstacle, there is room for a block.
SendRing::Reader::Bytes SendRing::Find(Reader& reader, const io::Callback& wake) {
  using Bytes = Reader::Bytes;
  const std::lock_guard lock(mutex_);
  if (!reader.left_ && reader.lent_ < filled_) {
    const ConstBuffer rest = memory_->bytes().subspan(reader.lent_ % length_);
    return {rest.first(std::min<uint64_t>({rest.size(), filled_ - reader.lent_, block_}))};
  }
  reader.left_ |= closed_;
  if (reader.left_) return {.obstacle = Bytes::kLeft};
  if (Room() >= block_) return {};
  if (reader.lent_ - reader.acknowledged_ >= length_ / 2) return {.obstacle = Bytes::kOwnNode};
  reader.wake_ = wake;
  return {.obstacle = Bytes::kOtherUpload};
}

SendRing::Reader::Reader(std::shared_ptr<SendRing> ring) : ring_(std::move(ring)) {
  const std::lock_guard lock(ring_->mutex_);
  left_ = ring_->filled_ >= ring_->length_;
  ring_->readers_.push_back(this);
}

SendRing::Reader::~Reader() {
  const std::lock_guard lock(ring_->mutex_);
  ring_->closed_ |= acknowledged_ < lent_;
  std::erase(ring_->readers_, this);
  ring_->WakeReaders();
}

SendRing::Reader::Bytes SendRing::Reader::Next(absl::FunctionRef<size_t(Buffer)> fill,
                                               const io::Callback& wake) {
  SendRing& ring = *ring_;
  const auto settled = [](const Bytes& found) {
    return !found.bytes.empty() || found.obstacle != Bytes::kNone;
  };
  if (const Bytes found = ring.Find(*this, wake); settled(found)) return found;
  const std::lock_guard filling(ring.filling_);
  if (const Bytes found = ring.Find(*this, wake); settled(found)) return found;

  if (!ring.memory_) {
    ring.memory_ = io::MappedRange::Reserve(ring.length_);
    if (!ring.memory_) return Leave(), Bytes{.obstacle = Bytes::kLeft};
    io::PlacePrivateMemory(ring.memory_->bytes());
  }
  const Buffer room = ring.memory_->bytes().subspan(lent_ % ring.length_, ring.block_ - lent_ % ring.block_);
  room[0] = {};  // A huge page takes long to fault in, which no call should have to wait for.
  const size_t copied = fill(room);
  const std::lock_guard lock(ring.mutex_);
  ring.filled_ += copied;
  ring.WakeReaders();
  return {room.first(copied)};
}

void SendRing::Reader::Lent(uint64_t end) {
  const std::lock_guard lock(ring_->mutex_);
  lent_ = end;
}

void SendRing::Reader::Acknowledged(uint64_t end) {
  const std::lock_guard lock(ring_->mutex_);
  acknowledged_ = std::min(end, lent_);
  ring_->WakeReaders();
}

void SendRing::Reader::Leave() {
  const std::lock_guard lock(ring_->mutex_);
  left_ = true;
  wake_ = nullptr;
  ring_->WakeReaders();
}

}  // namespace rangewell::transport
