#include "wire/framing.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/crc.h"
#include "base/limits.h"

namespace rangewell::wire {
namespace {

// A process may have tens of thousands of connections, so buffers start small and don't stay large.
constexpr size_t kSmallBuffer = 512;

// Getting a large buffer anew for each of a run of large frames would cost more than filling it.
bool WorthKeeping(size_t buffer_bytes, size_t last_used_bytes) {
  return buffer_bytes <= std::clamp(8 * last_used_bytes, 256 * kKiB, 4 * kMiB);
}

ConstBuffer BytesOf(std::string_view text) { return std::as_bytes(std::span(text)); }

uint32_t OwnCrc(const FrameHeader& header) {
  return crc::Of(std::as_bytes(std::span(&header, 1)).first(offsetof(FrameHeader, own_crc)));
}

// `message` has just been measured, and `frame` has room for it and its header.
void WriteFrame(const Message& message, char* frame) {
  char* body = frame + sizeof(FrameHeader);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(body));
  const FrameHeader header = FrameHeader::Of({body, static_cast<size_t>(message.GetCachedSize())});
  std::memcpy(frame, &header, sizeof header);
}

}  // namespace

std::string FrameOf(const Message& message) {
  std::string frame(sizeof(FrameHeader) + message.ByteSizeLong(), '\0');
  WriteFrame(message, frame.data());
  return frame;
}

FrameHeader FrameHeader::Of(std::string_view message) {
  FrameHeader header{.length = static_cast<uint32_t>(message.size()),
                     .message_crc = crc::Of(BytesOf(message))};
  header.own_crc = OwnCrc(header);
  return header;
}

Progress FrameReader::Next(io::Stream& stream, Message& message) {
  FrameHeader header;
  Progress progress = ReadHeader(stream, header);
  const uint32_t length = header.length;
  if (progress == Progress::kDone) progress = Fill(stream, sizeof header + length);
  if (progress != Progress::kDone) return progress;
  if (crc::Of(BytesOf(Buffered(length))) != header.message_crc) return Progress::kFailed;
  const bool parsed = message.ParseFromArray(Buffered(length).data(), static_cast<int>(length));
  Consume(length);
  return parsed ? Progress::kDone : Progress::kFailed;
}

Progress FrameReader::Next(io::Stream& stream, const Principal& sender, Request& request) {
  if (!refused_) {
    FrameHeader header;
    Progress progress = ReadHeader(stream, header);
    const uint32_t length = header.length;
    const size_t head_bytes = std::min<size_t>(length, kFrameHeadBytes);
    if (progress == Progress::kDone) progress = Fill(stream, sizeof header + head_bytes);
    if (progress != Progress::kDone) return progress;

    CheckHead(Buffered(head_bytes), length, sender.grant, request);
    if (!request.refused() && length > kLargeFrameBytes && reservation_.amount() == 0) {
      reservation_ = sender.Buffers();
      if (!reservation_.Grow(length))
        request.Refuse(BUSY, "too many large requests with this token are under way");
    }
    if (!request.refused()) {
      if (progress = Fill(stream, sizeof header + length); progress != Progress::kDone) return progress;
      if (crc::Of(BytesOf(Buffered(length))) != header.message_crc) return Progress::kFailed;
      CheckAndParse(Buffered(length), sender.grant, request);
      Consume(length);
      return Progress::kDone;
    }
    begin_ += sizeof header;
    to_skip_ = length;
    skipped_state_ = crc::kStart;
    expected_crc_ = header.message_crc;
    refused_ = std::make_unique<Request>(std::move(request));
  }
  if (const Progress progress = Skip(stream); progress != Progress::kDone) return progress;
  if (~skipped_state_ != expected_crc_) return Progress::kFailed;
  request = std::move(*std::exchange(refused_, nullptr));
  return Progress::kDone;
}

// Reads until so many bytes are buffered.
Progress FrameReader::Fill(io::Stream& stream, size_t bytes) {
  while (end_ - begin_ < bytes) {
    MakeRoom(bytes);
    iovec room{&buffer_[end_], buffer_.size() - end_};
    io::Moved moved = stream.Read({&room, 1});
    if (moved.bytes == 0) return moved.closed ? Progress::kFailed : Progress::kWait;
    end_ += moved.bytes;
  }
  return Progress::kDone;
}

Progress FrameReader::ReadHeader(io::Stream& stream, FrameHeader& header) {
  if (Progress progress = Fill(stream, sizeof header); progress != Progress::kDone) return progress;
  std::memcpy(&header, &buffer_[begin_], sizeof header);
  const bool sound = header.own_crc == OwnCrc(header) && header.length <= kMaxFrameBytes;
  return sound ? Progress::kDone : Progress::kFailed;
}

// Takes one bite from the stream at a time, so that the thread's other connections get their turns.
Progress FrameReader::Skip(io::Stream& stream) {
  std::array<char, kLargeFrameBytes> scratch;
  const size_t buffered = std::min(to_skip_, end_ - begin_);
  skipped_state_ = crc::Extend(skipped_state_, BytesOf({buffer_.data() + begin_, buffered}));
  begin_ += buffered;
  to_skip_ -= buffered;
  if (to_skip_ == 0) return Progress::kDone;
  const iovec room{scratch.data(), std::min(to_skip_, scratch.size())};
  const io::Moved moved = stream.Read({&room, 1});
  skipped_state_ = crc::Extend(skipped_state_, BytesOf({scratch.data(), moved.bytes}));
  to_skip_ -= moved.bytes;
  return moved.closed ? Progress::kFailed : to_skip_ == 0 ? Progress::kDone : Progress::kWait;
}

void FrameReader::Consume(uint32_t length) {
  last_frame_bytes_ = sizeof(FrameHeader) + length;
  begin_ += sizeof(FrameHeader) + length;
  if (!has_buffered() && (reservation_.amount() > 0 || !WorthKeeping(buffer_.size(), length))) {
    std::string().swap(buffer_);
    begin_ = end_ = 0;
  }
  reservation_.Release();
}

void FrameReader::FreeBufferOver(size_t bytes) {
  if (buffer_.capacity() <= bytes || end_ - begin_ > bytes) return;
  buffer_.substr(begin_, end_ - begin_).swap(buffer_);
  end_ -= std::exchange(begin_, 0);
}

// Grows only as bytes arrive, so that announcing a long frame costs the sender as much as it costs us.
void FrameReader::MakeRoom(size_t frame_bytes) {
  bool was_full = end_ == buffer_.size();
  if (begin_ > 0) std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  const size_t wanted = std::max({frame_bytes, read_ahead_, kSmallBuffer});
  if (was_full && buffer_.size() < wanted)
    buffer_.resize(std::clamp(2 * buffer_.size(), kSmallBuffer, wanted));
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
  const size_t length = message.ByteSizeLong();
  size_t begin = std::exchange(end_, end_ + sizeof(FrameHeader) + length);
  if (end_ > buffer_.size()) buffer_.resize(end_);
  WriteFrame(message, &buffer_[begin]);
}

void FrameWriter::FreeBufferOver(size_t bytes) {
  if (queued() > 0 || buffer_.capacity() <= bytes) return;
  std::string().swap(buffer_);
  sent_ = end_ = 0;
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
