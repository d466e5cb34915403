// Which server each of a node's shards is attached to, and what that server's heartbeats mean for them.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "node/control/behind_replicas.h"
#include "node/control/shard_state.h"

namespace rangewell::node {

// Servers go by numbers of the caller's choosing, which are never 0.
class ShardTable {
 public:
  // What the node must do about a heartbeat, in this order, before its leases take effect.
  struct Effects {
    std::set<uint32_t> detached;
    std::set<uint32_t> without_relays;  // No tombstone ends a relay, so they go once a lease has run out.
    std::set<uint32_t> emptied;
    std::map<uint32_t, Stamp> oldest_labels;  // A disk with an older one loses what it brought of that shard.
    std::set<uint32_t> emptied_but_for_disks;  // Those that are still believed.
    std::map<uint32_t, Behind> behind;         // In place of those three, if the owner has receipts.
    std::set<uint32_t> recovered;              // What it found of these on its disks becomes readable.
    std::map<uint64_t, std::vector<wire::ShardReport>> reports;  // By server.
    std::map<uint32_t, uint64_t> to_list;                        // With their terms.
  };

  explicit ShardTable(size_t shards = 0) : shards_(shards) {}
  ShardTable(const kept::Control& saved, bool damaged);  // As for a ShardState.
  void Save(kept::Control& saved) const;
  void Rejoin(const kept::Control& joined);  // As in DiskLabels::Hooks.
  // These two are as for a ShardState.
  void Enter(const kept::Control& entered);
  void AddTo(wire::NodeRoll& roll, Time now) const;

  size_t size() const { return shards_.size(); }
  uint64_t ServerOf(uint32_t shard) const { return shards_[shard].server; }
  size_t CountUnattached() const;

  Effects TakeHeartbeat(uint64_t server, const wire::MetaHeartbeat& heartbeat, Time now);
  std::set<uint32_t> StreamClosed(uint64_t server);  // Gives the shards that are detached.

  wire::Vote Vote(const wire::Poll& poll) const;
  void TakeRenewal(const wire::Renewal& renewal);
  void NoteLabel(const kept::Control* oldest);  // As in DiskLabels::Hooks.
  // As for a ShardState. Gives the reports, by server, that must go before any inventory ends.
  std::map<uint64_t, std::vector<wire::ShardReport>> NoteForgottenFailures(uint64_t epoch);
  void EndLeases();
  std::vector<Time> LeaseEnds() const;
  bool AnyLeaseIsOverdue(Time now) const;
  Time OldestSync() const;  // Long ago, if a shard is not attached.

 private:
  struct Shard {
    ShardState state;
    uint64_t server = 0;
  };

  void Attach(uint64_t server, const wire::ShardNews& news, Time now, Effects& effects);
  ShardState* AttachedTo(uint64_t server, uint32_t shard);

  std::vector<Shard> shards_;
  uint64_t forgotten_epoch_ = 0;
};

}  // namespace rangewell::node
