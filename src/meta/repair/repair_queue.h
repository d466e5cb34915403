// The objects that wait for another replica, in all of a server's shards.
//
// A copy never evicts, so there may be room for only some of them. The most recently used go first, and the
// rest are tried again now and then. They are ordered only as fast as the nodes make them.
#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>

#include "io/loop.h"

namespace rangewell::meta {

class RepairQueue {
 public:
  enum class Outcome {
    kDone,    // The copy was ordered, or is no longer due.
    kBusy,    // The nodes that should take it have enough to do. Nothing may overtake it.
    kNoRoom,  // No node can take it.
  };

  // An object's place in the queue, which it leaves when this is destroyed.
  struct Ticket
      : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::function<Outcome()> attempt;
    Time last_used;
    Time issued;
    uint64_t set_aside_in = 0;  // The last round in which it found no room.
  };

  explicit RepairQueue(io::Loop& loop) : loop_(loop), timer_(loop.NewTimer()) {}

  // The ticket may be in the queue already.
  void Add(Ticket& ticket, Time last_used);

  // A copy is under way for as long as `copy` is kept. The pool has so many meta servers.
  void NoteOrdered(const std::shared_ptr<void>& copy, int servers);

  // A node has finished a copy, and may take another.
  void Wake();

  bool empty() const { return ready_.empty() && without_room_.empty(); }

  // Tries those without room again, as soon as no others wait.
  void RetrySoon();

 private:
  struct MostRecentFirst {
    bool operator()(const Ticket& a, const Ticket& b) const { return a.last_used > b.last_used; }
  };
  using Tickets = boost::intrusive::multiset<Ticket, boost::intrusive::compare<MostRecentFirst>,
                                             boost::intrusive::constant_time_size<false>>;

  void ServeBy(Time when);
  void Serve();

  io::Loop& loop_;
  std::vector<std::pair<Time, std::weak_ptr<void>>> new_copies_;  // With when they cease to be new.
  size_t max_new_copies_ = 1;
  Tickets ready_;
  Tickets without_room_;
  Time retry_at_ = kNever;  // For those without room.
  uint64_t round_ = 1;      // Each of their retries begins another.
  Time serve_at_ = kNever;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace rangewell::meta
