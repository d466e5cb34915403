// A stream that carries only messages, in both directions.
#pragma once

#include <functional>
#include <memory>

#include "base/lifetime.h"
#include "io/loop.h"
#include "wire/framing.h"

namespace rangewell::wire {

// Any callback may destroy the Channel, and none runs after that.
class Channel {
 public:
  using OnMessage = std::function<void(Message&)>;
  using OnClosed = std::function<void(const std::string& why)>;

  Channel(io::Loop& loop, std::unique_ptr<io::Stream> stream, OnMessage on_message, OnClosed on_closed);

  // Messages sent in one turn of the loop leave together.
  void Send(const Message& message);

  // For just before destroying it: hands the stream what it will take of the messages that have not left.
  void FlushLast() { writer_.Flush(*stream_); }

  // Closes the channel whenever nothing has arrived for this long.
  void LimitSilence(Duration limit);

  Time last_heard() const { return last_heard_; }
  const io::Stream& stream() const { return *stream_; }

 private:
  void Receive();
  void Flush();
  void CheckSilence();
  void Close(const std::string& why);

  io::Loop& loop_;
  std::unique_ptr<io::Stream> stream_;
  OnMessage on_message_;
  OnClosed on_closed_;
  FrameReader reader_;
  FrameWriter writer_;
  bool flushing_ = false;
  Time last_heard_;
  Duration silence_limit_{};
  std::unique_ptr<io::Timer> flush_timer_;
  std::unique_ptr<io::Timer> silence_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::wire
