// The part that every stream with a handshake needs: holding its user back until the handshake is over.
#pragma once

#include "base/lifetime.h"
#include "io/loop.h"

namespace rangewell::io {

// A layer over another stream. The handshake starts when the stream is first used or waited for, and then
// runs by itself, whichever of reading and writing the user waits for.
class OpeningStream : public Stream {
 public:
  void WhenReadable(Callback callback) override;
  void WhenWritable(Callback callback) override;
  SocketStream& socket() final { return inner_->socket(); }
  std::string error() const override { return failure_.ok() ? inner_->error() : failure_.message(); }
  bool denied() const override { return failure_.code() == Code::kDenied || inner_->denied(); }
  Duration held_up() const override { return inner_->held_up(); }
  bool opening() const override { return state_ == State::kOpening || (!failed() && inner_->opening()); }

 protected:
  enum class Need { kInput, kRoom, kTime, kNothing };  // After kTime, the subclass calls Open again itself.

  OpeningStream(Loop& loop, std::unique_ptr<Stream> inner) : loop_(loop), inner_(std::move(inner)) {}

  // Takes the handshake as far as it goes without waiting. kNothing means that it is over, or has failed.
  virtual Need Shake() = 0;
  // Whether a Read would get somewhere even if the inner stream had nothing.
  virtual bool HoldsInput() const { return false; }

  // Goes on with the handshake if there is need. True if bytes may now be moved.
  bool Open() { return state_ == State::kOpen || (state_ == State::kOpening && Proceed()); }

  // Closes the stream for its user. Without a reason, the inner stream's is given.
  Need Fail(Status why = {});
  bool failed() const { return state_ == State::kFailed; }

  // For a handshake that starts again on another connection. Only Shake may call it.
  void ReplaceInner(std::unique_ptr<Stream> inner) { inner_ = std::move(inner); }

  Loop& loop() const { return loop_; }
  Stream& inner() const { return *inner_; }

 private:
  enum class State { kOpening, kOpen, kFailed };

  bool Proceed();
  void AwaitInput();
  void AwaitRoom();
  static void Wake(Callback& waiter);

  Loop& loop_;
  std::unique_ptr<Stream> inner_;
  State state_ = State::kOpening;
  Status failure_;
  Callback reader_;
  Callback writer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::io
