// Tells a node how far this member's writes have gone.
//
// If the ledger loses them, and this server fails before it notices, the node shows the loss to the others
// before they take over: see Membership::Witness. A put's holders hear of its record anyway. But a delete is
// the last step of a remove, whose holders may all be away.
#pragma once

#include <deque>

#include "base/lifetime.h"
#include "meta/membership.h"
#include "meta/roster.h"

namespace rangewell::meta {

class Witnesses {
 public:
  Witnesses(io::Loop& loop, const Membership& membership, Roster& roster)
      : loop_(loop), membership_(membership), roster_(roster), timer_(loop.NewTimer()) {}

  // Calls `done` once a node knows of every write that has landed by now, or no node is up.
  void WhenHeard(io::Callback done);

 private:
  void Tell();
  void Heard(uint64_t groups);

  io::Loop& loop_;
  const Membership& membership_;
  Roster& roster_;
  std::deque<std::pair<uint64_t, io::Callback>> waiting_;  // With the count of groups that each needs heard.
  size_t next_node_ = 0;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
