// The nodes that a meta server knows, and its stream to each.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "base/limits.h"
#include "base/replica_set.h"
#include "meta/index/pending_uses.h"
#include "meta/node_set.h"
#include "wire/channel.h"

namespace rangewell::meta {

// A node is one *run*: the address and the incarnation that it states. So every server tells nodes apart in
// the same way. Nothing that a server observes, such as the host that a stream comes from, may have a part in
// that.
//
// A process that takes over its predecessor's memory is the same run. Any other is another node, and proves
// nothing about the one that had its address, which may still be running, with its copies and its leases.
using NodeId = uint32_t;

struct NodeInfo {
  // Is given null if the stream closed first, in which case the next inventory tells what happened.
  using OnResponse = std::function<void(wire::Response*)>;

  // Whether this run of it has answered at its address. See AddressChecks.
  enum Reach : uint8_t { kUntried, kReached, kUnreachable };
  // What it has said as it ended. Either way its leases and its memory are gone.
  enum Farewell : uint8_t { kNone, kLeftDisks, kGoodbye };
  // Copies stop at the first check that is missed, but a hiccup, as while a secret changes, must neither stop
  // puts nor start repairs.
  static constexpr int kMaxChecksMissed = 5;
  static constexpr Duration kDoubtedFor = 30s;
  // Long enough for a container to be replaced. See journal/restarts.md.
  static constexpr Duration kRestartAllowance = 60s;
  // Readers wait only for a process to be replaced.
  static constexpr Duration kQuickRestart = 5s;

  NodeId id = 0;
  // What other servers know it by, since ids differ from server to server. It is 0 while the id is free.
  uint64_t name_hash = 0;
  Reach reach = kUntried;
  int checks_missed = 0;  // In a row.
  uint64_t answers_at_check = 0;
  int inventories_broken = 0;  // Since it last showed that its large packets arrive.
  Time checked = kLongAgo;
  wire::NodeHeartbeat heartbeat = {};
  // Taken out of the heartbeat, which every client may see.
  google::protobuf::RepeatedPtrField<wire::NamespaceFigures> name_spaces = {};
  google::protobuf::RepeatedPtrField<wire::NodeHeartbeat::Hot> hot = {};
  std::string host = {};  // Where its stream comes from. A client that comes from there too shares its link.
  wire::Channel* channel = nullptr;  // Null while the node is down.
  uint32_t stream = 0;  // Counts its streams. It is 0 if only a log or another server has named the node.
  Time connected_at = kLongAgo;
  Time heartbeat_at = kLongAgo;
  // These three are for Rests. The node counts as heard until that time, which is never while it rests.
  Time presumed_until = kLongAgo;
  bool may_rest = false;
  Duration missed_for = {};      // The next heartbeat ends the presumption as of so long ago.
  Time granted = kLongAgo;       // This server's last grant to it counts from no later than this.
  Time leased_until = kLongAgo;  // No lease from this server, by a grant or a poll, runs for longer.
  uint64_t offered_stay = 0;     // That of the grant in this server's last heartbeat, if that had one.
  bool stuck = false;            // It breaks off its inventories here: see Attachments::IsStuck.
  Farewell farewell = kNone;
  Time down_since = kLongAgo;
  bool was_long_unheard = false;  // As was every run at its address, by any server, when its stream opened.
  Time succeeded_at = kNever;     // Another run has answered at its address, and it has not been heard since.
  Time back_by =
      kLongAgo;  // If it has said that it is restarting, its replicas are not repaired before this.
  Time restart_began = kLongAgo;
  Time started = kLongAgo;
  bool forgotten = false;  // By an operator, since it was last up.
  bool displaced = false;  // Its address is taken to be another node's, so it is given nothing.
  uint64_t assigned = 0;   // Bytes placed on it that its reports don't show yet.
  double given =
      0;            // All that has been placed on it, in units of its memory. Only differences mean anything.
  double kept = 0;  // The same, without the spares.
  uint64_t spare_bytes = 0;    // As of its last response.
  int repairs = 0;             // Ordered and not finished,
  uint64_t repair_bytes = 0;   // and their sizes.
  int repairs_failed = 0;      // In a row.
  Time doubted_at = kLongAgo;  // It last showed then that it fails its repairs, or is slow with them.
  std::map<uint64_t, OnResponse> orders = {};
  size_t queued_orders = 0;  // Those of them that wait in its queue of repairs, and hold no other up.
  uint64_t orders_sent = 0;  // Also those that get no answer.
  PendingUses pending_uses = {};

  bool up() const { return channel != nullptr; }
  bool rests() const { return presumed_until == kNever; }
  Time LastHeard(Time now) const { return std::max(channel->last_heard(), std::min(now, presumed_until)); }
  // It has probably ended. That may hasten a repair, but no change, and a miss only once the node has gone
  // unheard for a lease.
  bool succeeded() const { return !up() && succeeded_at != kNever; }
  bool loses_large_packets() const { return inventories_broken > 2; }
  bool answering() const { return reach == kReached && checks_missed == 0; }
  // Nobody can read its replicas, so they are made good as if it had failed. It keeps them all the same.
  bool out_of_reach() const { return checks_missed == kMaxChecksMissed; }
  // Whether the pool can go on relying on its replicas.
  bool stays() const { return !draining() && !out_of_reach(); }
  bool congested() const { return up() && channel->queued_bytes() > kMiB; }
  // Orders that readers cause, and can do without, are then not sent. Otherwise readers could fill the
  // stream, in either direction, until the heartbeats in it were late.
  bool backlogged() const { return orders.size() >= queued_orders + 128 || congested(); }
  // Other nodes are then given repairs first.
  bool doubted(Time now) const { return now < doubted_at + kDoubtedFor; }
  Incarnation incarnation() const { return heartbeat.incarnation(); }
  bool draining() const { return heartbeat.draining(); }
  const std::string& address() const { return heartbeat.address(); }
  wire::NodeName Name() const;
};

class Roster {
 public:
  using Nodes = NodeSet<NodeInfo>;

  explicit Roster(io::Loop& loop) : loop_(loop), started_(loop.Now()) {}

  // A healthy node may take this long to give up a dead stream to this server, and to open another.
  static constexpr Duration kReconnectTime = kSilenceLimit + kLongestRedialPause + kHeartbeatInterval;

  // Whether healthy nodes may still be waiting on a dead stream to an earlier run of this server.
  bool young() const;
  Time started() const { return started_; }

  // Since when heartbeats, from whichever nodes, have kept coming, or kNever if they have stopped.
  Time connected_since() const;
  // When every node that runs will have had time to connect, at the earliest.
  Time FoundAt() const;
  bool found() const { return loop_.Now() >= FoundAt(); }
  // It hears just the nodes that another server does, which they have all had time to find.
  void NoteFound() { found_ = loop_.Now(); }

  // When the node will have been silent for a whole lease, at the earliest. A server that hears no node may
  // itself be cut off, so that time does not count, unless another run has since answered at the
  // node's address. Nor is a node silent while another server hears it, or before the others have had time to
  // say so.
  Time SilentForALeaseAt(const NodeInfo& node) const;
  // The same, though this server may itself have been cut off.
  Time UnheardForALeaseAt(const NodeInfo& node) const;

  // The nodes that this server hears, for it to tell the others, and what one of them has told it.
  std::vector<uint64_t> Heard() const;  // The hashes of their names, in order.
  void HeardElsewhere(const std::vector<uint64_t>& nodes);
  void RenewalsWereRead();
  // Whether another server has, within a lease, heard a node that this one does not know.
  bool StrangerHeardElsewhere() const;
  bool IsOverdue(const NodeInfo& node) const;  // It is up, and its heartbeat is late.
  // Whether any server has heard it in the last few seconds.
  bool HeardOfLate(const NodeInfo& node) const;
  // Whether it has so lately begun a restart that a reader with no other source should wait for it.
  bool IsWorthAwaiting(const NodeInfo& node) const {
    return loop_.Now() < node.restart_began + NodeInfo::kQuickRestart;
  }

  // Null if the run has been succeeded, or this server has never heard of it.
  const NodeInfo* FindIncarnation(Incarnation incarnation) const;

  const NodeInfo* FindRun(uint64_t name_hash) const;  // Or null.

  // The node that is not displaced, or null if the address is unknown.
  NodeInfo* Find(const std::string& address);
  // The other run that has the node's address, if that is up and this one is not.
  const NodeInfo* SuccessorOf(const NodeInfo& node);
  bool AnyRunAt(const std::string& address, const std::function<bool(const NodeInfo&)>& chosen) const;
  const std::set<NodeId>& succeeded() const { return succeeded_; }  // Those with a `succeeded_at`.

  // Null if it is new, and its name is unfit or there is no room for it. There is always room for a run that
  // the view log names, since no change may pass that by unseen.
  NodeInfo* Enrol(const std::string& address, Incarnation run, bool logged = false);
  // The node is down, and nothing that matters names it. Its id will be another's. Until then it has no run.
  void Release(NodeInfo& node);
  uint64_t enrolments() const { return enrolments_; }
  NodeInfo& operator[](NodeId id) { return nodes_[id]; }
  size_t id_limit() const { return nodes_.size(); }  // Every id is below it. It never falls.
  const Nodes& nodes() const { return enrolled_; }
  const Nodes& up() const { return up_; }

  const std::vector<NodeInfo*>& OnHost(const std::string& host) const;
  size_t count_up() const { return up_.size(); }
  uint64_t changes() const { return changes_; }  // Nodes have come up or gone down so often.
  uint64_t goodbyes() const { return goodbyes_; }
  size_t hosts() const { return by_host_.size(); }
  uint64_t max_memory() const { return max_memory_; }  // That any node has had.

  void Connected(NodeInfo& node, wire::Channel& channel, const std::string& host, uint64_t uptime_us);
  void TakeHeartbeat(NodeInfo& node, wire::NodeHeartbeat heartbeat);
  void Disconnected(NodeInfo& node);
  void SaidFarewell(NodeInfo& node, NodeInfo::Farewell farewell);
  void SaidRestarting(NodeInfo& node);
  // The node has, or has not, answered at its address.
  void Checked(NodeInfo& node, bool answered);
  // The repair counts against the node for as long as the result is kept.
  static std::shared_ptr<void> CountRepair(NodeInfo& node, uint64_t size);
  void Repaired(NodeInfo& node, wire::Answer answer);

  // The node is up. It sends no response unless there is an `on_response`.
  void Send(NodeInfo& node, wire::Order order, NodeInfo::OnResponse on_response);
  // The same for an order that goes to several nodes, and is made only once.
  void Send(NodeInfo& node, wire::Message& order, NodeInfo::OnResponse on_response);
  void Answered(NodeInfo& node, uint64_t order, wire::Response& response);

 private:
  static bool Hears(const NodeInfo& node, Time now);
  Time informed_since() const;
  void NoteSucceeded(NodeInfo& node);
  void NoteAlive(NodeInfo& node);
  void EndRestartAt(const std::string& address);  // Repairs wait no longer for whatever ran there.
  void AwardAddress(const std::string& address);

  io::Loop& loop_;
  const Time started_;
  Time connected_since_ = kNever;
  Time found_ = kLongAgo;
  Time last_heartbeat_ = kLongAgo;
  Time informed_since_ = kNever;
  Time renewals_read_ = kLongAgo;
  std::deque<NodeInfo> nodes_;  // By id, with those that are free.
  Nodes enrolled_;
  Nodes up_;
  std::unordered_map<Incarnation, NodeId> by_incarnation_;
  std::unordered_map<uint64_t, Time> heard_elsewhere_;  // By the hash of its name, if it was not up here.
  std::unordered_map<uint64_t, NodeId> by_name_hash_;
  std::unordered_map<std::string, std::vector<NodeId>> by_address_;
  std::unordered_map<std::string, NodeId> holders_;  // Of each address, the run that is not displaced.
  std::set<NodeId> succeeded_;
  std::set<NodeId> free_;
  uint64_t enrolments_ = 0;
  uint64_t answers_ = 0;                                             // To the checks of all nodes' addresses.
  std::unordered_map<std::string, std::vector<NodeInfo*>> by_host_;  // Those that are up.
  uint64_t changes_ = 0;
  uint64_t goodbyes_ = 0;
  uint64_t max_memory_ = 0;
  uint64_t last_order_ = 0;
};

}  // namespace rangewell::meta
