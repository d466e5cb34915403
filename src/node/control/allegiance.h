// Which pool a node belongs to, and which meta servers it would obey.
//
// It drops everything only for a pool that an operator has founded in place of its own: later, in the same
// ledger, and never alive beside it. It goes over to one that a server has founded only if it has nothing to
// drop. Any other pool is a stranger's, most likely that of a server with a wrong --ledger. Servers of its
// own pool that do not know of each other have copies of one ledger, and it obeys only those that have more
// of the nodes. If those fall silent, it waits a while for them.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/time.h"
#include "node/restart/kept.pb.h"
#include "wire/pool_map.h"

namespace rangewell::node {

using wire::IsOrdered;

class Allegiance {
 public:
  using Stance = wire::NodeHeartbeat::Stance;

  Allegiance() = default;
  explicit Allegiance(const kept::Allegiance& saved);
  kept::Allegiance Save() const;

  uint64_t pool_id() const { return pool_id_; }  // 0 until it has joined one.
  uint64_t generation() const { return generation_; }
  // Whether that server may take this node's pool for its own, as after a wipe. It may not while a server of
  // the pool still answers, since the ledger may only be away, nor if it has had another pool beside this
  // one.
  bool IsOrphanTo(const wire::MetaHeartbeat& heartbeat, Time now) const;
  // Whether it has seen its pool alive beside that server's.
  bool IsStrangerTo(const wire::MetaHeartbeat& heartbeat) const;

  void Heard(const wire::MetaHeartbeat& heartbeat, Time now);
  void Stopped(const std::string& server);  // It turns connections away, so it is not just silent.
  void WasAlive(Time at);                   // A server of its pool was confirmed then or later.
  // Towards the server whose latest heartbeat this is. An `empty` node has no replica.
  Stance StanceTo(const wire::MetaHeartbeat& heartbeat, bool empty, Time now) const;
  void Join(const wire::MetaHeartbeat& heartbeat, Time now);

 private:
  struct Server {
    std::string address;
    uint64_t pool_id = 0;
    std::set<uint64_t> colleagues;  // The members of its map.
    uint32_t nodes = 0;
    uint32_t nodes_served = 0;
    Time confirmed_until = kLongAgo;
  };
  struct OtherPool {
    Time first_heard;
    bool stranger = false;
    std::set<std::string> servers = {};
    uint64_t generation = 0;
    bool has_served = false;
    bool began_later =
        false;  // It has served in a ledger that was empty, so it is no backup of an earlier pool.
  };
  // Of the servers that share a ledger.
  struct Following {
    uint32_t nodes = 0;
    uint32_t nodes_served = 0;
    size_t members = 0;
    uint64_t highest_id = 0;

    bool Outranks(const Following& other) const;
  };
  // A server that is serving has outranked one with another copy of the ledger.
  struct Lead {
    uint64_t leader = 0;
    Time first_seen;
    Time last_seen = kLongAgo;
    Following following = {};
  };

  bool AreColleagues(uint64_t one, uint64_t other) const;
  Following FollowingOf(uint64_t member, Time now) const;
  void NoteLeadsOf(uint64_t member, Time now);
  bool IsPassedOver(uint64_t member, Time now) const;
  bool IsOutranked(uint64_t member, Time now) const;
  bool HasSameLedger(const wire::MetaHeartbeat& heartbeat) const;
  void NoteLedger(const wire::MetaHeartbeat& heartbeat);

  uint64_t pool_id_ = 0;
  uint64_t generation_ = 0;
  uint64_t founding_ = 0;
  // The hashes of its ledger's addresses, by the server that has them now. A former one may be anybody's.
  std::map<std::string, std::set<uint64_t>> ledger_;
  Time alive_at_ = kLongAgo;            // A server of the pool has been confirmed at this time or later.
  Time answered_at_ = kLongAgo;         // One has answered then, confirmed or not.
  std::map<uint64_t, Server> servers_;  // By their ids as members.
  std::map<std::pair<std::string, uint64_t>, Lead> leads_;  // By the leader's address and the other's id.
  std::map<uint64_t, OtherPool> others_;
  std::set<uint64_t> left_;  // The earlier pools that it was in.
};

}  // namespace rangewell::node
