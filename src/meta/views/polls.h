// Renews nodes' leases while no confirmed server grants them any, as when the ledger is down.
//
// Any server that its latest view names may ask all the nodes for their marks. If over three quarters of that
// view's first members have none later than its own, the keeper cannot have closed the view, so no change has
// passed a member by. See meta/views/keeper.h.
#pragma once

#include <vector>

#include "meta/fanout.h"
#include "meta/ownership/membership.h"
#include "meta/roster.h"

namespace rangewell::meta {

class Polls {
 public:
  Polls(io::Loop& loop, const Membership& membership, Roster& roster)
      : loop_(loop), membership_(membership), roster_(roster) {}

  // It renews no lease of a generation before that one.
  void StopBefore(uint32_t generation) { least_generation_ = std::max(least_generation_, generation); }

  void TakeHeartbeat(const NodeInfo& node);  // One for which this server has no grant.
  void TakeVote(const NodeInfo& node, const wire::Vote& vote);

  uint64_t renewals() const { return renewals_; }

 private:
  struct Voter {
    uint32_t stream = 0;    // 0 if it was not up when the poll began.
    int64_t clock_ns = 0;   // In its last heartbeat before then,
    Time heard = kLongAgo;  // which came at this time.
    bool voted = false;
  };

  bool MayPoll() const;
  bool Needs(const NodeInfo& node) const;
  // The node's entry, if the poll is still good, and the node is on the stream that it had then.
  Voter* VoterFor(const NodeInfo& node);
  void Begin();
  void Ask(const NodeInfo& node);
  void Renew(NodeInfo& node);

  io::Loop& loop_;
  const Membership& membership_;
  Roster& roster_;
  uint32_t least_generation_ = 0;
  // These are of the latest poll.
  uint64_t number_ = 0;
  Time began_ = kLongAgo;
  ViewLogPtr log_;
  std::vector<Voter> voters_;  // By node.
  size_t votes_needed_ = 0;

  uint64_t renewals_ = 0;
  Fanout questions_{loop_, [this](uint64_t node) { Ask(roster_[static_cast<NodeId>(node)]); }};
  Fanout answers_{loop_, [this](uint64_t node) { Renew(roster_[static_cast<NodeId>(node)]); }};
  std::unique_ptr<io::Timer> timer_ = loop_.NewTimer();
};

}  // namespace rangewell::meta
