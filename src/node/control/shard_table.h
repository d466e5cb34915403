// A node's lease and its shards: which server each is attached to, and what that server's heartbeats mean for
// them. A shard is served while the lease runs, if it is current.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "node/control/behind_replicas.h"
#include "node/control/lease.h"
#include "node/control/shard_state.h"

namespace rangewell::node {

// Servers go by numbers of the caller's choosing, which are never 0.
class ShardTable {
 public:
  using Reports = std::map<uint64_t, std::vector<wire::ShardReport>>;  // By server.

  // What the node must do about a heartbeat, in this order, before its lease takes effect.
  struct Effects {
    std::set<uint32_t> detached;
    std::set<uint32_t> without_relays;  // No tombstone ends a relay, so none outlasts a stay.
    std::set<uint32_t> emptied;
    std::map<uint32_t, Stamp> oldest_labels;  // A disk with an older one loses what it brought of that shard.
    std::set<uint32_t> emptied_but_for_disks;  // Those that are still believed.
    std::map<uint32_t, Behind> behind;         // In place of those three, if the owner has receipts.
    std::set<uint32_t> recovered;              // What it found of these on its disks becomes readable.
    bool current_changed = false;
    Reports reports;
    std::map<uint32_t, uint64_t> to_list;  // With their terms.
  };

  explicit ShardTable(size_t shards = 0);
  ShardTable(const kept::Control& saved, bool damaged);  // As for a ShardState.
  void Save(kept::Control& saved) const;
  // As in DiskLabels::Hooks. The lease runs on, but no shard is current.
  void Rejoin(const kept::Control& joined);
  void Enter(const kept::Control& entered, Time now);  // A later generation.
  void AddTo(wire::NodeRoll& roll, Time now) const;

  Lease& lease() { return lease_; }
  const Lease& lease() const { return lease_; }
  size_t size() const { return shards_.size(); }
  uint64_t ServerOf(uint32_t shard) const { return shards_[shard].server; }
  // In order. Those that are not attached are server 0's.
  const std::vector<uint32_t>& ShardsOf(uint64_t server) const;
  bool Serves(uint32_t shard, Time now) const {
    return now < lease_.ends() && shards_[shard].state.current();
  }
  std::vector<bool> Current() const;
  Time OldestSync() const;  // Long ago, if a shard is not attached.

  // As in a ShardState, of the key's shard, if that is attached to the server.
  bool HasLapsed(uint64_t server, const std::string& key) const;
  Effects TakeHeartbeat(uint64_t server, const wire::MetaHeartbeat& heartbeat, Time now);
  void ExtendClaims(uint64_t server, Time until);    // Of the shards that are attached to it.
  std::set<uint32_t> StreamClosed(uint64_t server);  // Gives the shards that are detached.

  void NoteLabel(const kept::Control* oldest);  // As in DiskLabels::Hooks.
  // As for a ShardState. Gives the reports that must go before any inventory ends.
  Reports NoteForgottenFailures(uint64_t epoch);

 private:
  struct Shard {
    ShardState state;
    uint64_t server = 0;
  };
  struct Server {
    std::vector<uint32_t> shards;
    Time oldest_sync = kLongAgo;  // Of those, at its last heartbeat.
  };

  void Load(const kept::Control& saved, bool damaged);
  bool TakeGrant(const wire::Grant& grant, Time asked, Time now, Effects& effects);
  void TakeShards(uint64_t server, const wire::MetaHeartbeat& heartbeat, bool granted, Time now,
                  Effects& effects);
  void Attach(uint64_t server, const wire::ShardNews& news, Time now, Effects& effects);
  void Lapse(uint32_t shard, Effects& effects);  // Its owner, if it has one, must attach it again.
  void Move(uint32_t shard, uint64_t server);
  ShardState* AttachedTo(uint64_t server, uint32_t shard);

  Lease lease_;
  std::vector<Shard> shards_;
  std::map<uint64_t, Server> servers_;  // Those that have any.
  uint64_t forgotten_epoch_ = 0;
};

}  // namespace rangewell::node
