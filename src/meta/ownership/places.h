// What the pool's views mean for one shard: which nodes a change must wait for, and which it may pass by.
//
// A *member* may be serving the shard. An *absent* node is not, and will find tombstones before it does. A
// *stranger* needs none, since it keeps only what has a receipt. journal/membership.md has the reasons.
#pragma once

#include "meta/ownership/attachments.h"

namespace rangewell::meta {

class Places {
 public:
  enum Place : uint8_t { kStranger, kAbsent, kMember };

  Places(Services& services, ShardLog& log, Attachments& attachments)
      : services_(services), log_(log), attachments_(attachments) {}

  // The log has just begun, and an entry of the views counts. No earlier owner syncs a node after this.
  void Begin();
  Time began() const { return began_; }
  void FollowViews();
  // Called only while the shard is open and its owner confirmed. Gives the nodes whose places have changed
  // since the last call, and says whether that of the nameless has.
  struct Moves {
    std::vector<NodeId> nodes;
    bool nameless = false;
  };
  Moves Advance();
  // It rises whenever any answer of this class may have changed.
  uint64_t changes() const { return changes_ + attachments_.changes() + services_.roster.goodbyes(); }

  Place PlaceOf(NodeId node) const { return PlaceBy(log_.counted(), node); }
  // Of the nodes of earlier generations, which no log names.
  Place place_of_nameless() const { return NamelessBy(log_.counted()); }
  // These two go by the draft, which may be about to end a node's tombstones.
  bool IsWelcome(NodeId node) const;
  bool WelcomesNameless() const;
  // It is absent until the floor has passed it, but nothing waits for it, and it is not welcome.
  bool IsForgotten(NodeId node) const;
  // No change may pass by such an absent node yet: `recover` could not tell that it had missed one.
  bool IsAboveFloor(NodeId node) const { return RecordOf(node).absent_since > services_.grants.floor(); }
  bool NamelessAreAboveFloor() const {
    return services_.grants.nameless_absent_since() > services_.grants.floor();
  }
  bool HasResigned(NodeId node) const;  // It is absent, but may have been silent for less than a lease.
  // Above the last sync of every node that has become a stranger in this epoch.
  Stamp strangers_left() const { return strangers_left_; }

 private:
  using Record = Grants::Record;

  Record RecordOf(NodeId node) const;
  bool MayBeCurrent(NodeId node, const Record& record) const;
  Place PlaceBy(const LogState& log, NodeId node) const;
  Place NamelessBy(const LogState& log) const;
  Stamp AboveLastSyncOf(Time granted) const;
  void EndRunsThatLeftDisks();
  void PassThoseBelowBase();

  Services& services_;
  ShardLog& log_;
  Attachments& attachments_;
  Time began_ = kNever;
  // In a stay that began after this entry, only this owner can have made the shard current.
  uint64_t inherited_stays_ = UINT64_MAX;
  uint64_t changes_ = 0;
  std::optional<uint64_t> looked_at_;  // The changes, when these two were noted.
  std::vector<Place> noted_;           // By node.
  Place noted_nameless_ = kStranger;
  Stamp strangers_left_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
