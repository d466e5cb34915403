#include "wire/framing.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>

#include "base/limits.h"

namespace rangewell::wire {
namespace {

// A process may have tens of thousands of connections, so buffers start small and don't stay large.
constexpr size_t kSmallBuffer = 512;

// Getting a large buffer anew for each of a run of large frames would cost more than filling it.
bool WorthKeeping(size_t buffer_bytes, size_t last_used_bytes) {
  return buffer_bytes <= std::clamp(8 * last_used_bytes, 256 * kKiB, 4 * kMiB);
}

}  // namespace

Progress FrameReader::Next(io::Stream& stream, Message& message) {
  while (true) {
    uint32_t length = 0;
    if (end_ - begin_ >= sizeof length) {
      std::memcpy(&length, &buffer_[begin_], sizeof length);
      if (length > kMaxFrameBytes) return Progress::kFailed;
      if (end_ - begin_ >= sizeof length + length) {
        bool parsed = message.ParseFromArray(&buffer_[begin_ + sizeof length], static_cast<int>(length));
        begin_ += sizeof length + length;
        if (!has_buffered() && !WorthKeeping(buffer_.size(), length)) {
          std::string().swap(buffer_);
          begin_ = end_ = 0;
        }
        return parsed ? Progress::kDone : Progress::kFailed;
      }
    }
    MakeRoom(sizeof length + length);
    iovec room{&buffer_[end_], buffer_.size() - end_};
    io::Moved moved = stream.Read({&room, 1});
    if (moved.bytes == 0) return moved.closed ? Progress::kFailed : Progress::kWait;
    end_ += moved.bytes;
  }
}

// Grows only as bytes arrive, so that announcing a long frame costs the sender as much as it costs us.
void FrameReader::MakeRoom(size_t frame_bytes) {
  bool was_full = end_ == buffer_.size();
  if (begin_ > 0) std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  if (was_full && buffer_.size() < std::max(frame_bytes, read_ahead_)) {
    buffer_.resize(std::max(kSmallBuffer, 2 * buffer_.size()));
  }
}

io::Moved FrameReader::ReadRaw(io::Stream& stream, std::span<const iovec> into) {
  if (!has_buffered()) return stream.Read(into);
  size_t length = std::min(end_ - begin_, into.front().iov_len);
  std::memcpy(into.front().iov_base, &buffer_[begin_], length);
  begin_ += length;
  return {.bytes = length};
}

void FrameWriter::Add(const Message& message) {
  if (sent_ > queued()) {
    std::memmove(buffer_.data(), buffer_.data() + sent_, queued());
    end_ -= std::exchange(sent_, 0);
  }
  auto length = static_cast<uint32_t>(message.ByteSizeLong());
  size_t begin = std::exchange(end_, end_ + sizeof length + length);
  if (end_ > buffer_.size()) buffer_.resize(end_);
  std::memcpy(&buffer_[begin], &length, sizeof length);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(buffer_.data() + begin + sizeof length));
}

io::Moved FrameWriter::FlushBefore(io::Stream& stream, std::span<const iovec> raw) {
  if (queued() == 0) return stream.Write(raw);
  absl::InlinedVector<iovec, 8> all{{&buffer_[sent_], queued()}};
  raw = raw.first(std::min(raw.size(), io::Stream::kMaxBuffers - 1));
  all.insert(all.end(), raw.begin(), raw.end());
  io::Moved moved = stream.Write(all);
  const size_t of_frames = std::min(moved.bytes, queued());
  sent_ += of_frames;
  moved.bytes -= of_frames;
  return moved;
}

Progress FrameWriter::Flush(io::Stream& stream) {
  while (queued() > 0) {
    iovec rest{&buffer_[sent_], queued()};
    io::Moved moved = stream.Write({&rest, 1});
    if (moved.bytes == 0) return moved.closed ? Progress::kFailed : Progress::kWait;
    sent_ += moved.bytes;
  }
  if (!WorthKeeping(buffer_.capacity(), end_)) std::string().swap(buffer_);
  sent_ = end_ = 0;
  return Progress::kDone;
}

}  // namespace rangewell::wire
