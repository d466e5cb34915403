// A node's standing in its pool: its generation, its heartbeats, and what the meta servers' answers mean.
#pragma once

#include <memory>

#include "node/activity.h"
#include "node/config.h"
#include "node/control/object_reports.h"
#include "node/control/orders.h"
#include "node/control/shard_table.h"
#include "node/control/trimmer.h"
#include "node/repair/shedder.h"
#include "node/restart/disk_labels.h"
#include "node/store.h"
#include "node/traffic.h"

namespace rangewell::node {

// Each shard is attached to at most one stream: the one on which its newest owner last asked for it. Only
// that stream's orders for the shard are obeyed, and it hears of every change after its inventory.
//
// A replica is a spare only for as long as the attachment under which it was made one. Without that stream
// the node could not be told that the other replica has gone, and a new owner may rely on this one.
class OwnerLinks {
 public:
  // `config` has its address and domain filled in.
  OwnerLinks(io::Loop& loop, Config config, Store& store, Traffic& traffic);

  // It dials nobody until Start, before which it may take the place of the process before this one.
  void Resume(kept::Control saved, bool damaged);  // It is of this pool, or of none.
  void RecoverDisks();                             // On any thread, and always before Start.
  void Start();
  // Gives up its lease, and closes its streams.
  enum class Farewell { kForGood, kRestarting, kLeavingDisks };
  void Stop(Farewell farewell);
  void CloseDisks(std::function<void(bool)> done);  // As DiskLabels::Close. It also waits for the farewell.
  kept::Control Save() const;
  kept::Control SaveWithQuotas() const;
  bool has_pool() const { return shards_.size() > 0; }

  void ReportLosses() { SendLosses(); }
  void SweepExpired();
  // Each server answers with the uses of this node's objects that it has heard of from elsewhere.
  void ReportUses() { reports_.SendUses(ObjectReports::Uses::kAsk); }
  void ReportUsesSoon() { reports_.SendFrequentUsesSoon(); }
  void RenewLease();
  void SendHeartbeats();
  RelayPuller& relay_puller() { return orders_.relay_puller(); }
  Trimmer& trimmer() { return trimmer_; }
  Shedder& shedder() { return shedder_; }
  const Repairer& repairer() const { return orders_.repairer(); }

 private:
  void BeginDialing();
  void AwaitParting(Time until, const io::Callback& done);
  void SetLeases();
  void Closed(Link& link);

  void BeatIn(Duration pause);
  bool MayRest() const;
  wire::Message Heartbeat() const;
  void SendHeartbeat(Link& link);
  void SendHeartbeat(Link& link, wire::Message& message);
  bool AsksPollOf(const Link& link);

  void Handle(Link& link, wire::Message& message);
  void HandleHeartbeat(Link& link, wire::MetaHeartbeat& heartbeat);
  bool IsOwn(Link& link, const wire::MetaHeartbeat& heartbeat) const;
  bool IsIn(uint64_t generation) const;
  bool IsInGenerationOf(const Link& link) const;
  void FollowGeneration(Link& link);
  void JoinPool(const wire::MetaHeartbeat& heartbeat);
  void StayOut(const char* why);
  wire::Stock MemoryStock(const kept::Control& saved) const;
  wire::Message Roll() const;
  void NoteReach(Link& link, bool unreachable);
  void HandleDrain(const wire::Drain& drain);
  void Detach(const std::set<uint32_t>& shards);
  void EndSparesWithoutOwners();
  void KeepRivalOut(const Link& link);
  void HandleShards(Link& link);
  void SendInventory(Link& link);
  void DropWhatMayBeStale(const ShardTable::Effects& effects);
  void FollowClock(const Link& link);
  std::vector<Link*> SendLosses();  // Says to whom.
  void SendReports(ShardTable::Reports reports);
  void TellOtherServers(const Link& owner, const std::string& key, const Version& version);

  io::Loop& loop_;
  Config config_;
  Store& store_;
  Traffic& traffic_;
  Activity activity_;
  std::unique_ptr<io::Timer> heartbeat_timer_ = loop_.NewTimer();
  std::unique_ptr<io::Timer> parting_timer_ = loop_.NewTimer();
  std::unique_ptr<io::Timer> spares_timer_ = loop_.NewTimer();

  Incarnation incarnation_;
  Time started_;
  uint64_t drain_order_ = incarnation_;  // The last that it obeyed. See wire::Drain.
  kept::Pool pool_;
  bool doubted_ = false;            // As in kept::Control.
  wire::PoolMap::Settings quotas_;  // The latest that it has been given, in case the ledger is lost.
  ShardTable shards_;
  std::optional<DiskLabels> disk_labels_;  // If it has drives.
  kept::Control kept_;                     // Its predecessor's, but for the shards.

  MetaLinks links_;
  ObjectReports reports_{loop_, store_, links_, shards_, incarnation_};
  Orders orders_;
  Shedder shedder_;
  Trimmer trimmer_;
};

}  // namespace rangewell::node
