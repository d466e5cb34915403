// The shards that a server owns. It starts and ends them as the map says, and attaches the nodes to them.
#pragma once

#include <memory>
#include <vector>

#include "meta/node_registry.h"
#include "meta/record_sweeper.h"
#include "meta/shard.h"

namespace rangewell::meta {

class ShardSet {
 public:
  ShardSet(io::Loop& loop, access::CredentialsPtr credentials, ledger::Ledger& ledger, Membership& membership,
           Roster& roster, Stats& stats);

  void FollowMap();

  // Null unless this server owns the shard.
  Shard* Find(uint32_t index) const { return index < slots_.size() ? slots_[index].shard.get() : nullptr; }
  Shard* ForKey(const std::string& key) const;

  template <typename F>
  void ForEach(F visit) const {
    for (const Slot& slot : slots_) {
      if (slot.shard) visit(*slot.shard);
    }
  }

  // From the shard if this server owns it, and from its mirror if that is all there is.
  void Lookup(const wire::Lookup::Key& wanted, const std::string& reader_host, bool with_manifest,
              wire::Placement& placement);

  // As many as there is time for in one turn of the loop, beginning with the oldest.
  void RefreshCensuses();

  void ReviewAll() const {
    ForEach([](Shard& shard) { shard.ReviewAll(); });
  }

  void NodeUp();
  void TakeInventory(NodeId node, const wire::Inventory& inventory);
  // The shards that the node has been asked to attach on its present stream, and that are still owned here.
  std::vector<uint32_t> ShardsOfferedTo(NodeId node) const;
  void TellIfAwaited(const NodeInfo& node, wire::MetaPulse& pulse) const;
  void NodeDown(NodeId node);
  bool mirrors_caught_up() const { return standby_.caught_up(); }
  Feed& feed() { return feed_; }
  bool records_stalled() const { return membership_.confirmed() && records_ && records_->stalled(); }

 private:
  struct Slot {
    std::unique_ptr<Shard> shard;
    std::unique_ptr<RecordSweeper> sweeper;  // The first shard's owner has one.
    uint64_t last_epoch = 0;  // A shard is never started twice at one epoch: its release may yet land.
    Time unwanted_since = kNever;
    Time closing_since = kNever;
    std::vector<bool> attach_sent;  // By node.
  };

  bool LendFromMirror(uint32_t index, const std::string& key, wire::Placement& placement);
  void End(uint32_t index);
  void HandOverUnwanted();
  bool ReadyForHandover(uint32_t index, const wire::Member* heir, size_t nodes);
  void KeepForLookups(uint32_t index);
  void AttachWhenLoaded();
  void AttachSoon(Duration delay);
  void Attach();
  void UnregisterDepartedNodes();

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  Membership& membership_;
  Roster& roster_;
  Stats& stats_;
  Feed feed_;
  Standby standby_;

  // These last for one membership.
  uint64_t member_ = 0;
  std::unique_ptr<RecordLog> records_;
  std::unique_ptr<RecordLoader> loader_;
  std::unique_ptr<NodeRegistry> registry_;
  std::unique_ptr<RegistryReader> registries_;
  std::unique_ptr<Witnesses> witnesses_;
  std::unique_ptr<Services> services_;

  std::vector<Slot> slots_;
  size_t next_census_ = 0;
  uint64_t followed_map_ = 0;  // Its fingerprint.
  std::unique_ptr<io::Timer> attach_timer_;
  std::unique_ptr<io::Timer> handover_timer_;
  std::unique_ptr<io::Timer> unregister_timer_;
};

}  // namespace rangewell::meta
