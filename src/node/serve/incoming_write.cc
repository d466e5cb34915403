#include "node/serve/incoming_write.h"

#include "base/limits.h"
#include "node/repair/shedder.h"

namespace rangewell::node {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;  // Small enough to be checksummed from the processor's cache.
constexpr size_t kBytesPerTurn = 512 * kKiB;

}  // namespace

wire::Progress IncomingWrite::Receive(wire::FrameReader& reader, io::Stream& stream) {
  out_of_room_ = false;
  if (received_ == 0) {
    if (wire::Progress progress = Start(reader, stream); progress != wire::Progress::kDone) return progress;
  }
  for (uint64_t turn_end = received_ + kBytesPerTurn; !complete();) {
    if (received_ >= turn_end && !reader.has_buffered()) return wire::Progress::kWait;
    if (buffers_.empty()) {
      if (received_ == object_->bytes_with_pages() && !TakePages()) return wire::Progress::kFailed;
      object_->ForEachBuffer(received_, std::min(object_->bytes_with_pages(), received_ + kBatchBytes),
                             [&](Buffer room) { buffers_.Add(room.data(), room.size()); });
    }
    io::Moved moved = reader.ReadRaw(stream, buffers_.next());
    if (moved.bytes == 0) return moved.closed ? wire::Progress::kFailed : wire::Progress::kWait;
    buffers_.Consume(moved.bytes);
    Arrived(moved.bytes);
  }
  return wire::Progress::kDone;
}

bool IncomingWrite::Fill(ConstBuffer whole) {
  do {
    if (!TakePages()) return false;
    ConstBuffer rest = whole.subspan(received_);
    object_->ForEachBuffer(received_, std::min<uint64_t>(object_->bytes_with_pages(), whole.size()),
                           [&](Buffer room) {
                             std::memcpy(room.data(), rest.data(), room.size());
                             rest = rest.subspan(room.size());
                           });
    Arrived(whole.size() - rest.size() - received_);
  } while (!complete());
  return true;
}

// A header alone takes nothing. The first byte is usually in the reader's buffer already.
wire::Progress IncomingWrite::Start(wire::FrameReader& reader, io::Stream& stream) {
  if (complete()) return TakePages() ? wire::Progress::kDone : wire::Progress::kFailed;
  if (!first_) {
    std::byte first{};
    const iovec room{&first, 1};
    const io::Moved moved = reader.ReadRaw(stream, {&room, 1});
    if (moved.bytes == 0) return moved.closed ? wire::Progress::kFailed : wire::Progress::kWait;
    first_ = first;
  }
  if (!TakePages()) return wire::Progress::kFailed;
  object_->At(0, 1)[0] = *first_;
  Arrived(1);
  return wire::Progress::kDone;
}

// Each step at most doubles what the write has, so the steps are few, and its pages lie in long runs. But a
// writer may stop at any byte, so no step evicts more than a small part of the node.
bool IncomingWrite::TakePages() {
  const uint64_t largest = std::max<uint64_t>(store_.capacity() / 16, 512 * kKiB);
  const uint64_t step = std::max({std::min(received_, largest), store_.advance(), uint64_t{1}});
  const uint64_t bytes = std::min(object_->size(), received_ + step);
  std::erase_if(awaited_.objects, [](const auto& object) { return object.expired(); });
  // Long enough to ask others after one keeper has been silent.
  awaited_.may_await_keepers = waits_for_keepers_ * kWait < 2 * Shedder::kSilentAfter;
  out_of_room_ =
      !awaited_.objects.empty() || !store_.Grow(version_, *object_, bytes, Arrival::kPut, &awaited_);
  if (!out_of_room_) {
    waits_ = waits_for_keepers_ = 0;
  } else if (!awaited_.saves) {  // The store limits those waits.
    ++(awaited_.keepers ? waits_for_keepers_ : waits_);
  }
  return !out_of_room_;
}

void IncomingWrite::Arrived(size_t bytes) {
  const Parts& parts = object_->parts();
  received_ += bytes;
  while (checksums_.size() < parts.count() && parts.End(checksums_.size()) <= received_) {
    checksums_.push_back(object_->Mark(checksums_.size()));
  }
}

bool IncomingWrite::Matches(const Manifest& manifest) const {
  if (manifest.size() != object_->size()) return false;
  for (size_t part = 0; part < checksums_.size(); ++part) {
    if (checksums_[part] != manifest.checksum(part)) return false;
  }
  return true;
}

}  // namespace rangewell::node
