#include "io/opening_stream.h"

#include <utility>

namespace rangewell::io {

void OpeningStream::WhenReadable(Callback callback) {
  reader_ = std::move(callback);
  state_ == State::kOpening ? void(Proceed()) : AwaitInput();
}

void OpeningStream::WhenWritable(Callback callback) {
  writer_ = std::move(callback);
  state_ == State::kOpening ? void(Proceed()) : AwaitRoom();
}

bool OpeningStream::Proceed() {
  const Need need = Shake();
  if (failed()) return false;
  if (need == Need::kNothing) {
    state_ = State::kOpen;
    AwaitInput();
    AwaitRoom();
    return true;
  }
  if (need == Need::kTime) return false;
  auto again = [this] { Open(); };
  need == Need::kInput ? inner_->WhenReadable(again) : inner_->WhenWritable(again);
  return false;
}

OpeningStream::Need OpeningStream::Fail(Status why) {
  if (std::exchange(state_, State::kFailed) == State::kFailed) return Need::kNothing;
  failure_ = std::move(why);
  AwaitInput();
  AwaitRoom();
  return Need::kNothing;
}

void OpeningStream::AwaitInput() {
  if (!reader_) return;
  auto wake = [this] { Wake(reader_); };
  failed() || HoldsInput() ? loop_.Post(lifetime_.Guard(wake)) : inner_->WhenReadable(wake);
}

void OpeningStream::AwaitRoom() {
  if (!writer_) return;
  auto wake = [this] { Wake(writer_); };
  failed() ? loop_.Post(lifetime_.Guard(wake)) : inner_->WhenWritable(wake);
}

void OpeningStream::Wake(Callback& waiter) {
  if (waiter) std::exchange(waiter, nullptr)();
}

}  // namespace rangewell::io
