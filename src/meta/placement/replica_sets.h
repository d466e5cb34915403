// Keeps each object's replica set, which tells a replica that was lost to a failure from one that was
// evicted.
//
// Only the first is made again. A repair takes memory from newer objects, so it must not be started
// merely because a replica is missing. A member that lacks its replica has evicted it, and leaves the set, if
// it is still the same incarnation and reports no failure. Any other stays until a repair takes its place.
//
// The holders keep the set, and show it to the next owner in their inventories.
#pragma once

#include "meta/index/catalog.h"

namespace rangewell::meta {

class ReplicaSets {
 public:
  explicit ReplicaSets(Catalog& catalog) : catalog_(catalog), roster_(catalog.services().roster) {}

  // Takes the set that a holder has shown in its inventory.
  static void TakeReport(Entry& entry, const ReplicaSet& reported);

  // Brings a live entry's set into line with its copies, and tells the holders if theirs is out of date.
  void Update(Entry& entry);

 private:
  bool HasEvicted(const Entry& entry, Incarnation member) const;
  bool IsSound(const Entry& entry, Incarnation member) const;
  void Admit(Entry& entry, const NodeInfo& holder) const;

  Catalog& catalog_;
  Roster& roster_;
};

}  // namespace rangewell::meta
