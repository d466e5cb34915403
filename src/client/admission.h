// Refuses a call at once while the client has a standing queue. Without this, every call of an overloaded
// client gets part of the way and then times out.
//
// As in CoDel, it goes only by how long calls have waited. The queue is the calls in flight, so it does not
// matter whether they wait for the client's threads, its link, the nodes or a processor. A refusal changes
// nothing here, so refusals cannot keep themselves going.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace rangewell::client {

class Admission {
 public:
  struct Ticket {
    uint64_t number = 0;
    Time slow_after;
  };

  // Every ticket must be given to Leave, however its call ends.
  std::optional<Ticket> Admit(Duration timeout, Time now);
  void Leave(const Ticket& ticket, Time now);

 private:
  absl::btree_map<uint64_t, Time> queue_;  // When each call came, by its ticket's number.
  uint64_t tickets_ = 0;
  int slow_lead_ = 0;  // By how many the slow calls outnumber the prompt ones, since the queue was last empty.
  Time last_slow_ = kLongAgo;
};

}  // namespace rangewell::client
