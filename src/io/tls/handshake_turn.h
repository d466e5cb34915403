// A step of a TLS handshake can take milliseconds. So those of one thread take turns, with a gap after each,
// or a hundred new connections would hold up the thread's deadlines and transfers until all of them were
// done.
#pragma once

#include <list>
#include <memory>

#include "io/loop.h"

namespace rangewell::io {

// One connection's place in its loop's line. Handshakes that have begun go first, so that in a burst some
// connections are ready soon, and not all of them late.
class HandshakeTurn {
 public:
  HandshakeTurn(Loop& loop, Callback on_come);
  HandshakeTurn(const HandshakeTurn&) = delete;
  ~HandshakeTurn();

  // Whether a step may be taken now, in which case Stepped must follow. If not, `on_come` is called later.
  bool Take();
  void Stepped();

  // In all, up to now.
  Duration waited() const;

 private:
  struct Line;
  using Queue = std::list<HandshakeTurn*>;

  Queue& queue() const;
  void Leave();

  Loop& loop_;
  Callback on_come_;
  std::shared_ptr<Line> line_;
  bool begun_ = false;
  bool come_ = false;
  Queue::iterator place_;
  Time waiting_since_ = kNever;
  Time step_began_;
  Duration waited_{};
};

}  // namespace rangewell::io
