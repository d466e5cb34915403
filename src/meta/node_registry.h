// Records in the ledger which nodes this meta server's placements may name.
//
// A server that takes over a shard does not know what leases the earlier owners granted. But it can read
// every server's registry (registry_reader.h), and once all those nodes have shown it their inventories, it
// knows of every copy that such a lease could reach. That lets it remove an object without waiting for the
// leases to end.
//
// So a node must be in the ledger before it is attached to a shard, and must stay there until no lease can
// name it.
#pragma once

#include <set>

#include "meta/record_log.h"
#include "meta/roster.h"

namespace rangewell::meta {

// Lasts for one membership.
class NodeRegistry {
 public:
  // `on_written` is called after each write to the ledger, when more nodes may have become registered.
  NodeRegistry(io::Loop& loop, Roster& roster, RecordLog& records, uint64_t member, io::Callback on_written);

  // At the latest.
  Time RegisteredSince(NodeId node) const { return Registered(node) ? written_at_ : kNever; }
  bool Registered(NodeId node) const { return registered_.contains(node); }
  const std::set<NodeId>& registered() const { return registered_; }
  size_t CountUp() const;

  // These two do nothing while a write is on its way, so the caller asks again later.
  void RegisterNodesThatAreUp();
  void Unregister(const std::set<NodeId>& nodes);

 private:
  void Write(std::set<NodeId> nodes);

  io::Loop& loop_;
  Roster& roster_;
  RecordLog& records_;
  const std::string key_;
  io::Callback on_written_;
  std::set<NodeId> registered_;  // In the ledger, and also in any write that is on its way.
  Time written_at_ = kNever;
  bool writing_ = false;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
