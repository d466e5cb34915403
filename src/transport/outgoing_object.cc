#include "transport/outgoing_object.h"

#include <cstring>

namespace rangewell::transport {
namespace {

// Checksummed and then sent while still in the processor's cache. Other transfers get a turn in between.
constexpr size_t kBatchBytes = 512 * kKiB;
constexpr size_t kCopiedBatchBytes = 128 * kKiB;  // Each upload keeps one in memory.

}  // namespace

void OutgoingObject::UseRing(std::shared_ptr<SendRing::Reader> ring, io::Callback wake) {
  ring_ = std::move(ring);
  wake_ = std::move(wake);
}

void OutgoingObject::LeaveRing() {
  if (std::exchange(wake_, nullptr)) ring_->Leave();
}

void OutgoingObject::Acknowledged(uint64_t end) {
  if (ring_) ring_->Acknowledged(end);
}

void OutgoingObject::TakeBatch(size_t most) {
  copy_.clear();
  checksummed_ = manifest_ == nullptr;
  while (!data_.empty() && batch_.bytes() < most && batch_.count() < io::Stream::kMaxBuffers) {
    const ConstBuffer rest = data_.front().subspan(first_taken_);
    const size_t length = std::min(rest.size(), most - batch_.bytes());
    batch_.Add(rest.data(), length);
    taken_ += length;
    first_taken_ += length;
    if (length < rest.size()) continue;
    data_ = data_.subspan(1);
    first_taken_ = 0;
  }
}

void OutgoingObject::Skip(size_t bytes) {
  while (bytes > 0) {
    if (batch_.empty()) TakeBatch(bytes);
    const size_t length = std::min(bytes, batch_.bytes());
    batch_.Consume(length);
    bytes -= length;
  }
}

// Copies as much of the batch as fits, and checksums that. Gives 0 if the memory is revoked.
size_t OutgoingObject::CopyBatch(Buffer room, io::KernelCopier* copier) {
  const Buffer copy = room.first(std::min(room.size(), batch_.bytes()));
  if (!memory_.Gather(copier, batch_.next(copy.size()), copy)) return 0;
  if (checksummed_ || manifest_->AdvanceThrough(sent(), copy)) return copy.size();
  const Revocable::Use use = memory_.Use();
  if (use) manifest_->AdvanceTo(sent() + copy.size());
  return use ? copy.size() : 0;
}

size_t OutgoingObject::Peek(Buffer room) {
  io::KernelCopier* const copier = memory_.PrepareStep();
  if (batch_.empty()) TakeBatch(std::min(room.size(), copier != nullptr ? kCopiedBatchBytes : kBatchBytes));
  return CopyBatch(room, copier);
}

size_t OutgoingObject::CopyTo(Buffer room) {
  const size_t copied = Peek(room);
  Skip(copied);
  return copied;
}

OutgoingObject::Step OutgoingObject::Write(io::Stream& stream, wire::FrameWriter& writer, size_t most) {
  io::KernelCopier* const copier = memory_.PrepareStep();
  if (batch_.empty()) {
    TakeBatch(copier != nullptr ? kCopiedBatchBytes : kBatchBytes);
    if (copier != nullptr) {
      copy_.resize(batch_.bytes());
      if (CopyBatch(copy_, copier) == 0) return Step::kRevoked;
      checksummed_ = true;
      batch_ = {};
      batch_.Add(copy_.data(), copy_.size());
    }
  }
  const Revocable::Use use = copy_.empty() ? memory_.Use() : Revocable::Use(nullptr);
  if (!use) return Step::kRevoked;
  if (!std::exchange(checksummed_, true)) manifest_->AdvanceTo(taken_);
  const io::Moved moved = writer.FlushBefore(stream, batch_.next(most));
  Skip(moved.bytes);
  return moved.closed ? Step::kBroken : Step::kWait;
}

OutgoingObject::Step OutgoingObject::Lend(io::Stream& stream, wire::FrameWriter& writer, size_t most) {
  if (const wire::Progress flushed = writer.Flush(stream); flushed != wire::Progress::kDone)
    return flushed == wire::Progress::kWait ? Step::kWait : Step::kBroken;
  using Bytes = SendRing::Reader::Bytes;
  const auto [bytes, obstacle] = ring_->Next([this](Buffer room) { return Peek(room); }, wake_);
  if (obstacle == Bytes::kOwnNode) return Step::kWaitForAck;
  if (obstacle == Bytes::kOtherUpload) return Step::kWaitForSibling;
  if (obstacle == Bytes::kLeft) {
    LeaveRing();
    return Write(stream, writer, most);
  }
  if (bytes.empty()) return Step::kRevoked;
  const iovec lent{const_cast<std::byte*>(bytes.data()), std::min(bytes.size(), most)};
  const io::Moved moved = stream.Lend({&lent, 1});
  Skip(moved.bytes);
  ring_->Lent(sent());
  return moved.closed ? Step::kBroken : Step::kWait;
}

const Manifest* OutgoingObject::FinishManifest() {
  const Revocable::Use use = memory_.Use();  // The checksums may have some way to catch up.
  return use ? manifest_->Finish().get() : nullptr;
}

}  // namespace rangewell::transport
