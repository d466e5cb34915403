// Lets reads onto the client's link a few at a time, in the order in which they came.
//
// Many holders can send at once, but the reader has one link. Asking them all overflows its queue: packets
// are lost, TCP falls silent, and healthy holders are given up on. Taking turns loses nothing, since the link
// is full either way.
#pragma once

#include <list>
#include <mutex>

#include "io/loop.h"

namespace rangewell::client {

// Safe to use from any thread.
class Intake {
 private:
  struct Line;

 public:
  // How much of the link's time may be asked for at once.
  static constexpr Duration kInFlight = 20ms;

  // A place in a line, and then a share of the link, for as long as it exists.
  class Turn {
   public:
    // `link_time` is how long the read takes on the idle link, or 0 if it stays on this host. Unless the turn
    // has come at once, `on_come` is posted to `loop` when it does.
    Turn(Intake& intake, Duration link_time, io::Loop& loop, io::Callback on_come);
    Turn(const Turn&) = delete;
    ~Turn();

    bool came_at_once() const { return came_at_once_; }

   private:
    Intake& intake_;
    Line& line_;
    const Duration cost_;
    io::Loop& loop_;
    io::Callback on_come_;
    bool came_at_once_ = false;
    bool come_ = false;
    std::list<Turn*>::iterator place_;
  };

 private:
  struct Line {
    Duration in_flight{};
    std::list<Turn*> waiting;
  };

  std::mutex mutex_;
  Line short_reads_;  // They have a line of their own, so as not to wait behind long ones.
  Line long_reads_;
};

}  // namespace rangewell::client
