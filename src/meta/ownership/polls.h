// Renews nodes' leases while no confirmed owner does, as when the ledger is down.
//
// Either server of a view may ask all the nodes for their views. If over three quarters of the members name
// that one, no owner can have closed it, so none has passed a member by. See meta/ownership/views.h.
#pragma once

#include <map>
#include <vector>

#include "meta/roster.h"

namespace rangewell::meta {

// So many members of a view close it by adopting a later one.
inline uint32_t MembersToClose(const wire::View& view) { return (view.size() + 3) / 4; }

class Polls {
 public:
  Polls(io::Loop& loop, Roster& roster) : loop_(loop), roster_(roster), timer_(loop.NewTimer()) {}

  // From now on it renews no lease under an earlier view. `self` is this server's id as a member.
  void Adopt(uint32_t shard, const wire::View& view, uint64_t self);
  uint64_t EpochOf(uint32_t shard) const { return shard < views_.size() ? views_[shard].id.epoch() : 0; }
  // It renews leases only of the latest generation that it has seen, and of none before `number`.
  void FollowGeneration(const wire::Generation& generation);
  void StopBefore(uint32_t number);

  // A node has said that a lease of its is overdue.
  void NoteOverdue();
  void TakeVote(NodeId node, const wire::Vote& vote);

  uint64_t renewals() const { return renewals_; }

 private:
  struct Known {
    wire::Position id;
    uint64_t tag = 0;  // 0 unless it names this server.
    uint32_t votes_needed = 0;
  };
  struct Tally {
    uint64_t tag = 0;
    uint32_t votes_needed = 0;
  };
  struct Voter {
    uint32_t stream = 0;
    int64_t clock_ns = 0;  // In its last heartbeat before the poll began.
    bool voted = false;
  };

  void Begin();
  void Renew(const std::vector<uint32_t>& shards);

  io::Loop& loop_;
  Roster& roster_;
  uint32_t generation_ = 0;
  uint32_t least_generation_ = 0;
  std::vector<Known> views_;  // By shard.
  // These four are of the latest poll.
  uint64_t number_ = 0;
  Time began_ = kLongAgo;
  std::vector<Tally> shards_;
  std::map<NodeId, Voter> voters_;
  uint64_t renewals_ = 0;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace rangewell::meta
