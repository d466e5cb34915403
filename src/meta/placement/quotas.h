// Keeps namespaces within their quotas. See journal/quotas.md.
//
// A quota is for the whole pool, and no node has a fixed part of it: among many nodes that part would be
// smaller than an object. So one server adds up what the nodes hold. It is the owner of the shard that the
// namespace's name would have as a key. While the sum is too large, it has the node with the least recently
// used replica evict. No put waits for any of this, and nothing is evicted for a quota that is not exceeded.
#pragma once

#include <map>
#include <set>

#include "meta/ownership/membership.h"
#include "meta/roster.h"

namespace rangewell::meta {

class Quotas {
 public:
  Quotas(io::Loop& loop, Membership& membership, Roster& roster)
      : loop_(loop), membership_(membership), roster_(roster) {}

  wire::Message Answer(const wire::QuotaCall& call);

  // Says whether the nodes should be told.
  bool FollowMap();
  void FillHeartbeat(wire::MetaHeartbeat& heartbeat) const;
  void TakeUse(const NodeInfo& node, const wire::QuotaUses::Use& use);
  void StopCounting(NodeId node);  // It is down, or has begun to drain.

 private:
  struct Holder {
    uint64_t bytes = 0;  // These two are as they will be when the node has obeyed.
    uint64_t gone = 0;
    uint64_t victim_bytes = 0;
    Time victim_used = kNever;
    Time ordered = kNever;  // Unless it has reported since.
  };
  struct Account {
    uint64_t quota = 0;
    uint64_t bytes = 0;
    std::map<NodeId, Holder> holders;
    std::set<std::pair<Time, NodeId>> by_victim;

    void Forget(NodeId node);
  };

  bool Enforces(std::string_view name_space) const;
  void Enforce(uint64_t mark, Account& account);

  io::Loop& loop_;
  Membership& membership_;
  Roster& roster_;
  std::map<uint64_t, Account> accounts_;  // By mark.
};

}  // namespace rangewell::meta
