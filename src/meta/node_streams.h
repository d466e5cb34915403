// A meta server's side of its nodes' streams: which nodes it takes, its heartbeats, and their reports.
#pragma once

#include <map>

#include "meta/address_checks.h"
#include "meta/config.h"
#include "meta/fanout.h"
#include "meta/placement/quotas.h"
#include "meta/rests.h"
#include "meta/shard_set.h"
#include "meta/views/polls.h"

namespace rangewell::meta {

// Streams go by the server's numbers for its peers.
class NodeStreams {
 public:
  struct Parts {
    Membership& membership;
    Roster& roster;
    Grants& grants;
    Rests& rests;
    Polls& polls;
    ShardSet& shards;
    Quotas& quotas;
    AddressChecks& address_checks;
  };
  using Close = std::function<void(uint64_t peer, const std::string& why)>;  // It calls Closed.

  NodeStreams(io::Loop& loop, const Config& config, Parts parts, Close close)
      : loop_(loop), config_(config), parts_(parts), close_(std::move(close)) {}

  void TakeHeartbeat(uint64_t peer, wire::Channel& channel, const std::string& host,
                     wire::NodeHeartbeat& heartbeat);
  bool TakeReport(uint64_t peer, wire::Message& message);  // False if that is no enrolled node's stream.
  bool IsEnrolled(uint64_t peer) const;
  void Closed(uint64_t peer, const std::string& why);

  void CloseOtherGenerations();
  void AnnounceMembers();  // The map's have changed, or its generation.
  void AnnounceQuotas();
  void HeartbeatSoon(NodeId node);
  void NewsSoon(NodeId node);  // The same, and the shards have something to say in it.

  // These are for `recover`, and cover the nodes that stay out too.
  void AddTo(wire::ServerRoll& roll) const;
  void CallRoll(uint64_t peer, const Respond& respond);
  void TakeRoll(uint64_t peer, wire::Message& roll);
  std::set<std::string> UnprovedNodes() const;  // As in a Description.

 private:
  struct Stream {
    wire::Channel* channel = nullptr;
    NodeInfo* node = nullptr;  // Unless it stays out.
    // These are from its latest heartbeat.
    int64_t clock_ns = 0;
    std::string address;
    Incarnation incarnation = 0;
    std::vector<uint64_t> apart;  // The names of its stocks.
    bool has_unproved = false;

    std::pair<uint64_t, Respond> roll_call;  // The one that it has yet to answer, with its id.
    bool knows_members = false;
    bool has_news = true;         // Otherwise its heartbeats visit no shard,
    uint64_t entries_landed = 0;  // until one has a new mark.
  };

  bool Takes(const wire::NodeHeartbeat& heartbeat) const;
  bool NoteSender(Stream& stream, const wire::NodeHeartbeat& heartbeat, bool is_first);
  void TakeFarewell(uint64_t peer, const wire::NodeHeartbeat& farewell);
  bool Enrol(uint64_t peer, const std::string& host, const wire::NodeHeartbeat& heartbeat);
  void Pass(NodeInfo& node, wire::NodeHeartbeat& heartbeat);
  void SendHeartbeat(uint64_t peer);
  void TakeUses(const NodeInfo& node, const wire::Uses& uses, bool asks);

  io::Loop& loop_;
  const Config& config_;
  const Parts parts_;
  const Close close_;
  std::map<uint64_t, Stream> streams_;
  std::vector<uint64_t> peer_of_;  // By node, or 0.
  uint64_t last_roll_call_ = 0;
  Fanout heartbeats_{loop_, [this](uint64_t peer) { SendHeartbeat(peer); }};
};

}  // namespace rangewell::meta
