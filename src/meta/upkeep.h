// What an owner does unasked: it repairs replicas lost to failures, moves those of draining nodes, keeps the
// spares safe, and tidies away versions that are lost.
#pragma once

#include <set>

#include "meta/catalog.h"
#include "meta/departures.h"
#include "meta/replica_sets.h"
#include "meta/retirements.h"
#include "meta/spares.h"

namespace rangewell::meta {

class Upkeep {
 public:
  Upkeep(Catalog& catalog, Retirements& retirements);

  // Has the entry looked at by `when`, or as soon as possible. Call it whenever its copies change.
  void Review(Entry& entry, Time when = kLongAgo);

  // Whether a replica of it failed and has not been made good.
  bool UnderReplicated(const Entry& entry) const;

  // Whether it needs another replica before one can leave a draining node, and no node could take that.
  bool Stranded(const Entry& entry) const;

  ReplicaSets& replica_sets() { return replica_sets_; }
  Spares& spares() { return spares_; }

 private:
  void ReviewDue();
  Time NoteAbsences(Entry& entry);
  Time SilenceCountsFrom() const;
  Time FailuresCertainAt(const Entry& entry) const;
  Time Repair(Entry& entry);
  Time TidyAway(Entry& entry);
  std::vector<NodeInfo*> Counted(const Entry& entry) const;

  Catalog& catalog_;
  Retirements& retirements_;
  Services& services_;
  ReplicaSets replica_sets_;
  Departures departures_;
  Spares spares_;
  std::set<std::pair<Time, std::string>> agenda_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace rangewell::meta
