// What the nodes that dial this server make of its pool and its ledger.
//
// A server cannot tell a wiped ledger from one that it was given by mistake. The nodes can: see
// node/control/allegiance.h.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "meta/ownership/founding.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

class Reception {
 public:
  struct Count {
    size_t joined = 0;
    size_t willing = 0;
    size_t refusing = 0;
    size_t rivals = 0;  // Those of its pool that prefer a server on another copy of the ledger.
    size_t later = 0;   // Those of the refusing whose pool has replaced this one, in this very ledger.
    std::optional<Identity> orphaned;   // The other pool that has most nodes here, and no server.
    std::optional<Identity> successor;  // A pool for which a node has left this one.
    size_t of_others = 0;               // Of any other pool that they have not seen alive beside this one.
    std::optional<Identity> on_disks;   // The other pool whose replicas most of those without one have found.
    size_t lacking_drives = 0;          // Those of the willing that have a drive which they have not read,
    size_t lacking_all_drives = 0;      // and no other.

    // This ledger may have been theirs, or be in the place of theirs by mistake. If all the drives are away
    // too, nothing could note a new pool's changes for them.
    bool disputed() const {
      return of_others > 0 || on_disks || (willing > 0 && lacking_all_drives == willing);
    }

    // This server's answers would be wrong for the clients of the nodes.
    bool disowned() const {
      return rivals > 0 || (later > 0 && later >= joined) ||
             (joined == 0 && refusing > 0 && refusing >= willing);
    }
    bool welcome() const { return joined + willing > 0 && !disowned(); }
  };

  // These two say whether anything has changed.
  bool Note(uint64_t peer, const wire::NodeHeartbeat& heartbeat);
  bool Forget(uint64_t peer);

  Count Of(const wire::PoolMap& map) const;
  // It would not obey this server.
  bool IsStranger(uint64_t peer, const wire::PoolMap& map) const;

 private:
  struct Peer {
    Identity pool;
    Identity on_disks;
    bool orphaned = false;
    bool stranger = false;
    uint64_t stance_to = 0;
    wire::NodeHeartbeat::Stance stance = wire::NodeHeartbeat::UNDECIDED;
    bool lacks_drives = false;
    bool lacks_all_drives = false;

    auto operator<=>(const Peer&) const = default;
    wire::NodeHeartbeat::Stance StanceTo(const wire::PoolMap& map) const;
  };

  static void CountWilling(const Peer& peer, bool own, size_t nodes, Count& count);

  std::unordered_map<uint64_t, Peer> peers_;
  std::map<Peer, size_t> alike_;  // How many of them say each thing.
};

}  // namespace rangewell::meta
