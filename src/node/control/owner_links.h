// A node's side of its streams to the meta servers: heartbeats, inventories, orders, uses and losses.
#pragma once

#include <map>
#include <memory>

#include "node/activity.h"
#include "node/config.h"
#include "node/control/inventory.h"
#include "node/control/shard_table.h"
#include "node/control/trimmer.h"
#include "node/relay/relay_puller.h"
#include "node/repair/repairer.h"
#include "node/repair/shedder.h"
#include "node/restart/disk_labels.h"
#include "node/store.h"
#include "node/traffic.h"
#include "wire/channel.h"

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
  // Gives up its leases, and says so.
  enum class Farewell { kForGood, kRestarting, kLeavingDisks };
  void Stop(Farewell farewell);
  void CloseDisks(std::function<void(bool)> done);  // As DiskLabels::Close. It also waits for the farewell.
  kept::Control Save() const;
  kept::Control SaveWithQuotas() const;
  bool has_pool() const { return shards_.size() > 0; }

  void ReportLosses() { SendLosses(); }
  void SweepExpired();
  // Each server answers with the uses of this node's objects that it has heard of from elsewhere.
  void ReportUses(bool all = true);  // Or only the frequent ones, to their owners.
  void ReportUsesSoon();
  void RenewLeases();  // Without waiting for the next heartbeat.
  RelayPuller& relay_puller() { return relay_puller_; }
  Trimmer& trimmer() { return trimmer_; }
  Shedder& shedder() { return shedder_; }
  const Repairer& repairer() const { return repairer_; }

 private:
  struct Link {
    uint64_t number = 0;  // For the ShardTable.
    std::string address;
    std::unique_ptr<wire::Channel> channel;  // Null while waiting to dial again.
    // It has carried the farewell, and stays open until the server closes it. A close from this end would
    // reset it if anything were on its way, and the server might then see only a crash.
    std::unique_ptr<wire::Channel> parting;
    std::unique_ptr<io::Timer> redial;
    Time last_named;       // When a meta server last listed this one.
    bool resting = false;  // It is waiting longer than usual to dial again.
    bool answered = false;
    bool unreachable = false;  // It cannot reach this node.
    std::string claims;        // Those that it was dialed with.
    std::string last_fate;     // Why it closed last time.
    InventoryStream inventory;
    Time swept_at = kLongAgo;  // It was then sent the losses of a full sweep, and a heartbeat.
    Time uses_heard_at = kLongAgo;
    wire::MetaHeartbeat heartbeat;  // The latest, if it is of this pool and release.
    bool foreign = false;
  };
  void BeginDialing();
  void AwaitParting(Time until, const io::Callback& done);
  void SetLeases();
  void AddLink(const std::string& address);
  void Dial(Link& link);
  void Closed(Link& link, const std::string& why);
  std::string Claims() const;
  void Heartbeat();
  void Redial(Link& link, const std::string& why);
  void SendHeartbeat(Link& link);

  void Handle(Link& link, wire::Message& message);
  void HandleHeartbeat(Link& link, const wire::MetaHeartbeat& heartbeat);
  bool IsOwn(Link& link, const wire::MetaHeartbeat& heartbeat) const;
  bool IsInGenerationOf(const Link& link) const;
  void FollowGeneration(Link& link);
  void StayOut();
  wire::Stock MemoryStock(const kept::Control& saved) const;
  wire::Message Roll() const;
  void NoteReach(Link& link, bool unreachable);
  void HandleUses(Link& link, const wire::Uses& uses);
  void HandleDrain(const wire::Drain& drain);
  void Detach(const std::set<uint32_t>& shards);
  void Drop(const std::string& key, const Version& version);
  void HandleShards(Link& link);
  void JudgeDisks(const ShardTable::Effects& effects);
  void FollowClock(const Link& link);
  std::vector<Link*> SendLosses();  // Says to whom.
  void SendReports(std::map<uint64_t, std::vector<wire::ShardReport>> reports);
  void JoinPool(const wire::MetaHeartbeat& heartbeat);
  void DropEverything();
  void HandleOrder(Link& link, uint64_t id, const wire::Order& order);
  void TellOtherServers(const Link& owner, const std::string& key, const Version& version);
  void Respond(Link& link, uint64_t id, wire::Message response);
  void Answer(Link& link, uint64_t id, wire::Message response);
  uint32_t ShardOfKey(const std::string& key) const { return ShardOf(StableHash(key), shards_.size()); }
  Link* LinkFor(const std::string& key) const;

  io::Loop& loop_;
  Config config_;
  Store& store_;
  Traffic& traffic_;
  Activity activity_;
  std::map<std::string, Link> links_;
  std::map<uint64_t, Link*> by_number_;
  uint64_t last_number_ = 0;
  Time metas_last_listed_ = kLongAgo;
  std::unique_ptr<io::Timer> heartbeat_timer_;
  std::unique_ptr<io::Timer> uses_timer_ = loop_.NewTimer();
  std::unique_ptr<io::Timer> sweep_timer_ = loop_.NewTimer();
  std::unique_ptr<io::Timer> parting_timer_ = loop_.NewTimer();
  Time swept_at_ = kNever;  // As in a Link, until each such heartbeat has been answered.
  Time sweeps_rest_until_ = kLongAgo;

  Incarnation incarnation_;
  Time started_;
  uint64_t drain_order_ = incarnation_;  // The last that it obeyed. See wire::Drain.
  kept::Pool pool_;
  bool doubted_ = false;            // As in kept::Control.
  wire::PoolMap::Settings quotas_;  // The latest that it has been given, in case the ledger is lost.
  ShardTable shards_;
  std::optional<DiskLabels> disk_labels_;            // If it has drives.
  kept::Control kept_;                               // Its predecessor's, but for the shards.
  std::set<std::pair<uint32_t, Version>> prepared_;  // With their shards.

  transfer::ConnectionPool connections_;
  transfer::Dispatcher dispatcher_;
  Repairer repairer_;
  RelayPuller relay_puller_;
  Shedder shedder_;
  Trimmer trimmer_;
};

}  // namespace rangewell::node
