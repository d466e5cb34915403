#include "io/tls/handshake_turn.h"

#include <utility>

namespace rangewell::io {
namespace {

// A step that takes less than this needs no gap.
constexpr Duration kGap = 200us;

}  // namespace

struct HandshakeTurn::Line {
  explicit Line(Loop& loop) : loop(loop) {}

  void CallNextAfter(Duration pause) {
    if (!gap) gap = loop.NewTimer();
    gap->Set(loop.Now() + pause, [this] {
      if (begun.empty() && fresh.empty()) return;
      HandshakeTurn& next = *(begun.empty() ? fresh : begun).front();
      next.Leave();
      next.come_ = true;
      CallNextAfter(0s);
      Callback(next.on_come_)();  // It may destroy the turn, and with it the line.
    });
  }

  Loop& loop;
  std::unique_ptr<Timer> gap;  // Pending whenever anyone waits.
  Queue begun;
  Queue fresh;
};

HandshakeTurn::HandshakeTurn(Loop& loop, Callback on_come) : loop_(loop), on_come_(std::move(on_come)) {}

HandshakeTurn::~HandshakeTurn() { Leave(); }

HandshakeTurn::Queue& HandshakeTurn::queue() const { return begun_ ? line_->begun : line_->fresh; }

bool HandshakeTurn::Take() {
  if (!line_) {
    static thread_local std::weak_ptr<Line> of_thread;
    line_ = of_thread.lock();
    if (!line_ || &line_->loop != &loop_) of_thread = line_ = std::make_shared<Line>(loop_);
  }
  if (waiting_since_ != kNever) return false;
  if (!std::exchange(come_, false) && line_->gap && line_->gap->pending()) {
    waiting_since_ = loop_.Now();
    place_ = queue().insert(queue().end(), this);
    return false;
  }
  step_began_ = loop_.Now();
  return true;
}

void HandshakeTurn::Stepped() {
  begun_ = true;
  if (loop_.Now() - step_began_ > kGap) line_->CallNextAfter(kGap);
}

void HandshakeTurn::Leave() {
  if (waiting_since_ == kNever) return;
  queue().erase(place_);
  waited_ = waited();
  waiting_since_ = kNever;
}

Duration HandshakeTurn::waited() const {
  return waited_ + (waiting_since_ != kNever ? loop_.Now() - waiting_since_ : 0s);
}

}  // namespace rangewell::io
