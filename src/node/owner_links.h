// A node's side of its streams to the meta servers: pulses, inventories, orders, uses and losses.
#pragma once

#include <map>
#include <memory>

#include "node/activity.h"
#include "node/allegiance.h"
#include "node/config.h"
#include "node/inventory.h"
#include "node/relay_puller.h"
#include "node/repairer.h"
#include "node/shedder.h"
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

  void ReportLosses();
  // Each server answers with the uses of this node's objects that it has heard of from elsewhere.
  void ReportUses();
  RelayPuller& relay_puller() { return relay_puller_; }
  Shedder& shedder() { return shedder_; }

 private:
  struct Link {
    std::string address;
    std::unique_ptr<wire::Channel> channel;  // Null while waiting to dial again.
    std::unique_ptr<io::Timer> redial;
    Time last_named;       // When a meta server last listed this one.
    bool resting = false;  // It is waiting longer than usual to dial again.
    bool answered = false;
    bool unreachable = false;  // It cannot reach this node.
    std::string claims;        // Those that it was dialed with.
    std::string last_fate;     // Why it closed last time.
    InventoryStream inventory;
    wire::MetaPulse pulse;                           // The latest.
    wire::LogPosition witnessed;                     // It outlasts the stream, and the server.
    std::pair<uint64_t, Allegiance::Stance> told{};  // What it was last told about its pool.
  };
  // An owner ends a live version only once its holders have dropped it, or after more than a lease. So
  // does the next, which finds them in a registry. For a lease from these times, the node is therefore "in
  // step": none of its live replicas has been removed, and its word can stand in for a record.
  struct Standing {
    Time attached_at = kLongAgo;  // A confirmed owner had answered its whole inventory.
    Time awaited_at = kLongAgo;   // By a pool that may take the place of its own.
    uint64_t awaited_by = 0;      // That pool.

    Time latest() const { return std::max(attached_at, awaited_at); }
  };
  struct Attachment {
    uint64_t epoch = 0;
    Link* link = nullptr;
    Standing standing = {};
    bool in_step = false;  // When this owner took over.
  };

  void AddLink(const std::string& address);
  void Dial(Link& link);
  void Closed(Link& link, const std::string& why);
  std::string Claims() const;
  void Pulse();
  void Renew(Link& link);
  void SendPulse(Link& link);

  void Handle(Link& link, wire::Message& message);
  void HandlePulse(Link& link, const wire::MetaPulse& pulse);
  void FollowMove(const Link& link);
  void RenewStandings(const Link& link);
  bool ReadyToChoose() const;
  void Choose();
  bool PrefersAnotherPool(const wire::MetaPulse& pulse) const;
  void TakeStance(Link& link);
  void NoteReach(Link& link, bool unreachable);
  void HandleUses(const wire::Uses& uses);
  void HandleDrain(const wire::Drain& drain);
  void Detach(const std::function<bool(uint32_t shard)>& chosen);
  void AttachmentsChanged();
  void HandleAttach(Link& link, const wire::Attach& attach);
  void SendInventory(Link& link, wire::Message& message);
  bool JoinPool(const Link& link, const wire::Attach& attach);
  void HandleOrder(Link& link, uint64_t id, const wire::Order& order);
  void Answer(Link& link, uint64_t id, wire::Message verdict);
  Link* LinkFor(const std::string& key) const;

  io::Loop& loop_;
  Config config_;
  Store& store_;
  Traffic& traffic_;
  Activity activity_;
  std::map<std::string, Link> links_;
  Time metas_last_listed_ = kLongAgo;
  std::unique_ptr<io::Timer> pulse_timer_;

  const Incarnation incarnation_;
  const Time started_;
  uint64_t drain_order_ = incarnation_;  // The last that it obeyed. See wire::Drain.
  bool choosing_ = true;                 // Its first pool.
  Allegiance allegiance_;
  uint64_t joined_at_ = 0;
  uint64_t revision_ = 0;
  Time served_at_ = kLongAgo;  // A confirmed owner had it attached at this time, or later.
  std::vector<Attachment> shards_;
  std::map<std::pair<std::string, Version>, Pin> provisional_;  // See wire::Order.

  transfer::ConnectionPool connections_;
  transfer::Dispatcher dispatcher_;
  Repairer repairer_;
  RelayPuller relay_puller_;
  Shedder shedder_;
};

}  // namespace rangewell::node
