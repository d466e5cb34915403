// Messages on a stream: each is a 4-byte length and that many bytes of protobuf.
#pragma once

#include <string>

#include "io/loop.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

enum class Progress {
  kDone,
  kWait,    // The stream has no more to give, or takes no more, for now.
  kFailed,  // The stream closed or sent nonsense, and is of no further use.
};

class FrameReader {
 public:
  // The buffer grows to `read_ahead` if the stream keeps filling it, and further only for a longer frame.
  explicit FrameReader(size_t read_ahead = 0) : read_ahead_(read_ahead) {}

  Progress Next(io::Stream& stream, Message& message);

  // For the raw bytes that follow some messages, of which Next may have read the first.
  io::Moved ReadRaw(io::Stream& stream, std::span<const iovec> into);

  bool has_buffered() const { return begin_ != end_; }

 private:
  void MakeRoom(size_t frame_bytes);

  size_t read_ahead_;
  std::string buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

class FrameWriter {
 public:
  void Add(const Message& message);
  Progress Flush(io::Stream& stream);
  // Sends what is queued and then the raw bytes that follow it, in one write if the stream takes them. The
  // result counts only the latter.
  io::Moved FlushBefore(io::Stream& stream, std::span<const iovec> raw);
  size_t queued() const { return end_ - sent_; }

 private:
  std::string buffer_;  // It keeps its size, since growing it again would fill it with zeros first.
  size_t sent_ = 0;
  size_t end_ = 0;
};

}  // namespace rangewell::wire
