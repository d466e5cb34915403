// The shards that a server owns. It starts and ends them as the map says.
#pragma once

#include <memory>
#include <vector>

#include "meta/index/inventory_pacer.h"
#include "meta/log/ledger_sweeper.h"
#include "meta/shard.h"

namespace rangewell::meta {

class ShardSet {
 public:
  ShardSet(io::Loop& loop, const Config& config, ledger::Ledger& ledger, Membership& membership,
           Roster& roster, Grants& grants, Stats& stats, std::function<void(NodeId)> heartbeat_soon);

  void FollowMap();
  void FollowViews();  // The latest or the counted entry has changed, or whether the server may act.

  // Null unless this server owns the shard.
  Shard* Find(uint32_t index) const { return index < slots_.size() ? slots_[index].shard.get() : nullptr; }
  bool Owns(const std::string& key) const { return Find(IndexOf(key)) != nullptr; }
  // Null unless it is open too.
  Shard* ForKey(const std::string& key) const;

  template <typename F>
  void ForEach(F visit) const {
    for (const Slot& slot : slots_) {
      if (slot.shard) visit(*slot.shard);
    }
  }

  // From the shard if this server serves it, and otherwise from any index that it has.
  void Lookup(const wire::Lookup::Key& wanted, const std::string& reader_host, bool with_manifest,
              wire::Placement& placement);
  // As many as there is time for, beginning with the oldest. `done` may be called at once.
  void RefreshCensuses(io::Callback done);
  void ReviewEntriesOf(NodeId node) const {
    ForEach([node](Shard& shard) { shard.ReviewEntriesOf({node}); });
  }

  // Says whether some shard has yet to sync the node.
  bool FillHeartbeat(const NodeInfo& node, wire::MetaHeartbeat& heartbeat) const;
  // Whether the heartbeat that a node is about to get should be filled for the sake of new marks. `told` is
  // kept for that node.
  bool HasMarksFor(const NodeInfo& node, uint64_t& told);
  void TakeReport(const NodeInfo& node, const wire::ShardReport& report);
  void TakeInventory(NodeId node, const wire::Inventory& inventory);
  bool IsOverdue(NodeId node) const;  // As in Tenure.
  void NodeDown(NodeId node);
  bool HasSynced(NodeId node) const;  // In every shard.
  // Whether every change to some shard logs a tombstone for its sake.
  bool Costs(NodeId node) const;

  // Takes those of the nodes off the roster that no log names and no index knows. They have long been down.
  void Release(std::vector<NodeId> nodes);

  bool AllOpen() const;  // And their owner confirmed.
  // These two are for the drives and receipts of what was at that address, once the keeper has forgotten it.
  bool Names(const std::string& address) const;
  void Forget(const std::string& address, const io::Callback& counted);
  bool mirrors_caught_up() const { return services_.standby.caught_up(); }
  Standby& standby() { return services_.standby; }
  wire::FairQueue& background() { return services_.background; }
  Feed& feed() { return services_.feed; }
  Reuse& reuse() { return services_.reuse; }
  bool copies_wait() const { return !services_.repairs.empty(); }
  bool logs_stalled() const { return membership_.confirmed() && services_.writer.stalled(); }

 private:
  struct Slot {
    std::unique_ptr<Shard> shard;  // Null between two epochs.
    uint64_t assignment = 0;       // As the map last numbered it for this server.
    bool owned = false;            // False once it is released, which may be long before the map says so.
    uint64_t least_epoch = 0;
    Time start_at = kLongAgo;
    Time unwanted_since = kNever;
    Time closing_since = kNever;
  };

  uint32_t IndexOf(const std::string& key) const;
  double RoomInObjects() const;
  void ContinueCensuses(size_t shards_left, Duration worked);
  void EndInventories(NodeInfo& node, const std::map<uint32_t, Shard*>& listed);
  void NoteIfStuck(NodeInfo& node) const;
  void StartEpochs();
  void EndEpoch(uint32_t index);
  void GiveUp(uint32_t index);
  void HandOverUnwanted();
  bool HeirIsReady(const Slot& slot, const wire::Member* heir);
  bool Close(Slot& slot);

  io::Loop& loop_;
  Membership& membership_;
  Services services_;
  InventoryPacer inventory_pacer_{loop_, services_.roster};
  std::optional<LedgerSweeper> sweeper_;
  std::vector<Slot> slots_;
  Time confirmed_since_ = kNever;  // When the epochs under way began.
  size_t next_census_ = 0;
  Time census_rests_until_ = kLongAgo;
  std::vector<io::Callback> census_waiters_;
  std::unique_ptr<io::Timer> census_timer_ = loop_.NewTimer();
  uint64_t followed_map_ = 0;  // Its fingerprint.
  std::unique_ptr<io::Timer> start_timer_;
  std::unique_ptr<io::Timer> handover_timer_;
};

}  // namespace rangewell::meta
