// Messages on a stream: each is a header, and as many bytes of protobuf as that says. Both have checksums,
// since TCP's own misses some damage, and a request with one wrong bit is a valid request for something else.
#pragma once

#include <memory>
#include <string>

#include "base/limits.h"
#include "io/loop.h"
#include "wire/requests.h"

namespace rangewell::wire {

enum class Progress {
  kDone,
  kWait,    // The stream has no more to give, or takes no more, for now.
  kFailed,  // The stream closed or sent nonsense, and is of no further use.
};

// A frame above this is charged to its tenant while a server holds it. Any connection may have one below.
inline constexpr size_t kLargeFrameBytes = 64 * kKiB;

struct FrameHeader {
  uint32_t length = 0;
  uint32_t message_crc = 0;
  uint32_t own_crc = 0;  // Of the two above, so that nobody waits for the rest of a damaged length.

  static FrameHeader Of(std::string_view message);
};

std::string FrameOf(const Message& message);

class FrameReader {
 public:
  // The buffer grows to `read_ahead` if the stream keeps filling it, and further only for a longer frame.
  explicit FrameReader(size_t read_ahead = 0) : read_ahead_(read_ahead) {}

  // For a dialer, which trusts the server whose proof it has checked.
  Progress Next(io::Stream& stream, Message& message);

  // For a server, which trusts nobody: see requests.h. A frame that is refused is passed over without being
  // buffered, so the frames after it can still be read. It is checked all the same, so that damage is never
  // reported as the sender's fault.
  Progress Next(io::Stream& stream, const Principal& sender, Request& request);

  // For the raw bytes that follow some messages, of which Next may have read the first.
  io::Moved ReadRaw(io::Stream& stream, std::span<const iovec> into);

  size_t last_frame_bytes() const { return last_frame_bytes_; }  // Of the last that was not passed over.
  bool has_buffered() const { return begin_ != end_; }
  void FreeBufferOver(size_t bytes);  // Keeps the bytes that it has read ahead.

 private:
  Progress Fill(io::Stream& stream, size_t bytes);
  Progress ReadHeader(io::Stream& stream, FrameHeader& header);
  Progress Skip(io::Stream& stream);
  void MakeRoom(size_t frame_bytes);
  std::string_view Buffered(size_t length) const { return {&buffer_[begin_ + sizeof(FrameHeader)], length}; }
  void Consume(uint32_t length);

  size_t read_ahead_;
  std::string buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t last_frame_bytes_ = 0;
  // Of the request that is arriving:
  size_t to_skip_ = 0;
  uint32_t skipped_state_ = 0;
  uint32_t expected_crc_ = 0;
  std::unique_ptr<Request> refused_;  // Until the rest of it has been skipped.
  Budget::Reservation reservation_;
};

class FrameWriter {
 public:
  void Add(const Message& message);
  Progress Flush(io::Stream& stream);
  // Sends what is queued and then the raw bytes that follow it, in one write if the stream takes them. The
  // result counts only the latter.
  io::Moved FlushBefore(io::Stream& stream, std::span<const iovec> raw);
  void FreeBufferOver(size_t bytes);  // Does nothing while bytes are queued.
  size_t queued() const { return end_ - sent_; }

 private:
  std::string buffer_;  // It keeps its size, since growing it again would fill it with zeros first.
  size_t sent_ = 0;
  size_t end_ = 0;
};

}  // namespace rangewell::wire
