// Which pool a node belongs to, and for which other it would drop everything.
//
// A wiped ledger remembers nothing, so a new pool cannot prove where it comes from. But it is the successor
// of the node's pool only if its ledger is where that pool's was, and if the two never live side by side. Any
// other is a stranger's: most likely that of one server with a wrong --ledger. It must also have been founded
// to replace a pool, since a volume that is not mounted yet looks just like a wiped one.
//
// The pool's ledger may also be moved, and then lives in two copies: see meta/moves.h. A node follows the new
// one only if the pool has not gone on in the old.
#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

class Allegiance {
 public:
  using Stance = wire::NodePulse::Stance;

  uint64_t pool_id() const { return pool_id_; }  // 0 until it has joined one.
  uint64_t site() const { return site_; }
  bool Follows(const wire::MetaPulse& pulse) const {
    return pulse.pool_id() == pool_id_ && pulse.site() == site_;
  }

  void Heard(const wire::MetaPulse& pulse, Time now);
  // Towards the pool of the server whose latest pulse this is.
  Stance StanceTo(const wire::MetaPulse& pulse, Time now) const;
  // If that pool is a successor, its own pool's ledger was gone by then.
  Time FirstHeardOf(uint64_t pool_id) const {
    return others_.contains(pool_id) ? others_.at(pool_id).first_heard : kNever;
  }
  // That server has attached shards, or has the ledger's new copy, so its pool is the node's from now on.
  void Follow(const wire::MetaPulse& pulse, Time now);

 private:
  struct Other {
    Time first_heard;
    bool stranger = false;
  };

  void NoteLedger(const wire::MetaPulse& pulse);

  uint64_t pool_id_ = 0;
  uint64_t site_ = 0;
  uint64_t served_to_ = 0;  // The furthest revision of a server that may have served there.
  // The hashes of its ledger's addresses, by the server that has them now. A former one may be anybody's.
  std::map<std::string, std::set<uint64_t>> ledger_;
  Time alive_at_ = kLongAgo;  // A server of the pool has been confirmed at this time or later.
  std::map<uint64_t, Other> others_;
  std::set<uint64_t> left_;          // The pools that it was in before.
  std::map<uint64_t, Time> copies_;  // When it first heard of each other site.
};

}  // namespace rangewell::node
