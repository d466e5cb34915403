// The owner's part in a resize: it has one replica copied elsewhere as for a repair, and then has the
// shrinking node vacate as in a drain. It keeps nothing between two calls. See journal/resizing.md.
#pragma once

#include "meta/repair/reconciler.h"

namespace rangewell::meta {

class Moves {
 public:
  Moves(Catalog& catalog, Reconciler& reconciler)
      : catalog_(catalog), reconciler_(reconciler), services_(catalog.services()) {}

  // Until it has, no answer may be final, least of all a miss: the node would drop what it could not move.
  bool HasLeaverReported(const wire::ObjectCall& call) const;
  // It has, and the entry is readable. Answers OK once the node has given its replica up, MISS if it has
  // none, and BUSY if there is nowhere for it to go.
  void Handle(const wire::ObjectCall& call, Entry& entry, const Respond& respond);

 private:
  std::vector<NodeInfo*> Staying(const Entry& entry, NodeId leaver) const;
  wire::Message CopyAway(Entry& entry, const std::vector<NodeInfo*>& staying);
  void Vacate(Entry& entry, NodeId leaver, size_t needed, const Respond& respond);
  void End(Entry* entry, NodeId leaver, const wire::Response* response, const Respond& respond);

  Catalog& catalog_;
  Reconciler& reconciler_;
  Services& services_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
