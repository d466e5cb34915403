// Refuses a call at once while the client has a standing queue. Without this, every call of an overloaded
// client gets part of the way and then times out.
//
// As in CoDel, it goes by how long the calls that leave the queue have waited, and a queue that stays empty
// starts afresh. The queue is the calls in flight, so it does not matter whether they wait for the client's
// threads, its link, the nodes or a processor. A refusal changes nothing here, so refusals cannot keep
// themselves going.
#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace rangewell::client {

class Admission {
 public:
  struct Ticket {
    Time issued;
    Duration timeout{};
    size_t ahead = 0;  // The length of the queue that the call found.
  };

  // Every ticket must be given to Leave, however its call ends.
  std::optional<Ticket> Admit(Duration timeout, Time now);
  void Leave(const Ticket& ticket, Time now);

 private:
  size_t length_ = 0;
  std::optional<double> limit_;  // On the length, while the queue stands.
  int slow_lead_ = 0;            // By how many the latest slow calls outnumber the prompt ones.
  Time last_left_ = kLongAgo;
  Time last_slow_ = kLongAgo;
  Duration last_slow_wait_{};
  double unqueued_share_ = 0;  // Of its timeout, that the last call with next to none ahead took.
};

}  // namespace rangewell::client
