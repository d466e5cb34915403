// Which of a server's streams to its nodes may *rest*, and have a heartbeat only every kRestInterval.
//
// A node beats each second to its two *watchers*, which are the servers that its name picks from the map.
// Those renew its lease, and say in their renewals when it is overdue. Any other server presumes that it
// hears the node for as long as one of them does, and so learns of its silence as soon as if it listened
// itself. No lease or change rests on that: a wrong presumption costs only time.
#pragma once

#include "meta/views/grants.h"

namespace rangewell::meta {

class Rests {
 public:
  // The `sentinels` nodes whose names have the least hashes never rest. They get the shards' marks, and their
  // silence tells a server that it is cut off.
  Rests(io::Loop& loop, const Membership& membership, Roster& roster, const Grants& grants, size_t sentinels,
        std::function<void(NodeId)> heartbeat_soon)
      : loop_(loop),
        membership_(membership),
        roster_(roster),
        grants_(grants),
        sentinels_(sentinels),
        heartbeat_soon_(std::move(heartbeat_soon)) {}

  void Review();  // After each read of the ledger. It also runs by itself while there is none.
  // Begins, continues or ends the node's rest. `busy` means that the server awaits more of its heartbeats.
  void FillHeartbeat(NodeInfo& node, bool busy, wire::MetaHeartbeat& heartbeat);

 private:
  struct Watcher {
    uint64_t id = 0;
    const wire::MemberRenewal* renewal = nullptr;  // Null unless that is recent, and worth believing.
    std::optional<Hearing> hearing = {};

    bool Misses(RunHash run) const;
    bool VouchesFor(RunHash run) const { return renewal != nullptr && !Misses(run); }
  };

  std::vector<Watcher> Watchers() const;
  uint64_t LastSentinel() const;

  io::Loop& loop_;
  const Membership& membership_;
  Roster& roster_;
  const Grants& grants_;
  const size_t sentinels_;
  const std::function<void(NodeId)> heartbeat_soon_;
  Time deaf_since_ = kNever;  // Most of the nodes that it listens to itself are overdue.
  std::unique_ptr<io::Timer> timer_ = loop_.NewTimer();
};

}  // namespace rangewell::meta
