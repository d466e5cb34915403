// Keeps each object's replica set, which tells a replica that was lost to a failure from one that was
// evicted.
//
// Only the first is made again. A repair takes memory from newer objects, so it must not be started
// merely because a replica is missing. A member that lacks its replica has evicted it, and leaves the set, if
// it is still the same incarnation and reports no failure. Any other stays until a repair takes its place.
//
// The holders keep the set, and show it to the next owner in their inventories. A holder that it does not
// name has a *surplus* copy, which does not count against a quota. So a member ceases to count before another
// holder takes its place.
#pragma once

#include <map>

#include "meta/index/catalog.h"

namespace rangewell::meta {

// A node that is down, or has not yet shown a new owner its inventory, gets this long before its replicas
// are made again elsewhere. A closed stream looks the same whether the node has died or the network has
// blinked, and a needless repair takes memory and other objects' spares.
inline constexpr Duration kGrace = Roster::kReconnectTime;

// When the replicas on `node`, which is down, stop counting. The time that it took to notice its silence is
// part of the grace, since the node has been noticing the same. It has none once another run has its address.
Time GraceEnds(const NodeInfo& node);

class ReplicaSets {
 public:
  explicit ReplicaSets(Catalog& catalog) : catalog_(catalog), roster_(catalog.services().roster) {}

  // Takes the set that a holder has shown in its inventory.
  static void TakeReport(Entry& entry, const ReplicaSet& reported);

  // Brings a live entry's set into line with its copies, and tells the holders if theirs is out of date.
  void Update(Entry& entry);
  // Gives a member's place to one of these holders whose domain has none, if there is such a holder.
  void PassPlaceOn(Entry& entry, const NodeInfo& leaver, const std::vector<NodeInfo*>& staying);

  // For a put that has had to make replicas good. Its holders become the set once those very runs have
  // confirmed them: an entry still names a node that has restarted, until its inventory has ended.
  static ReplicaSet RunsOf(const std::vector<NodeInfo*>& holders, size_t replicas);
  void Complete(Entry& entry, const ReplicaSet& confirmed);

  bool IsSound(const Entry& entry, Incarnation member) const;  // It is in touch, stays, and has its replica.

 private:
  bool HasEvicted(const Entry& entry, Incarnation member) const;
  bool MayBeBackSoon(Incarnation member) const;
  void Admit(Entry& entry, const NodeInfo& holder) const;
  void TellHolders(Entry& entry, const ReplicaSet& before);

  Catalog& catalog_;
  Roster& roster_;
  std::map<uint64_t, int> being_replaced_;  // By entry's serial: the members that have yet to confirm that.
};

}  // namespace rangewell::meta
