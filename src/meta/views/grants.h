// Which entry of the view log this server goes by, and which nodes it may give a lease.
//
// An entry is *settled* once every server in the map has read it. Only then do nodes get its mark, so
// whichever server survives can poll a view that no node is ahead of. It *counts* once nodes have that mark,
// so that they would notice its loss. A mark that this server lacks is a *doubt*, since either it or the
// ledger is behind. The next read tells which.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "meta/ownership/membership.h"
#include "meta/roster.h"

namespace rangewell::meta {

class Grants {
 public:
  // By the union of the latest and the counted entry.
  enum Place : uint8_t { kStranger, kAbsent, kMember };
  struct Record {
    Place place = kStranger;
    bool in_latest_view = false;
    bool resigned = false;      // It is absent, but may have been silent for less than a lease.
    uint64_t stay = 0;          // In the latest entry. 0 if that has it in no live view.
    uint64_t absent_since = 0;  // The later of the two entries'.
    uint64_t on_roster_since = 0;
    bool as_nameless = false;  // These two are as in a wire::Grant.
    bool may_have_lapsed = false;

    bool operator==(const Record&) const = default;
  };
  struct Hooks {
    io::Callback on_change;                   // Of the latest or the counted entry, or of MayAct.
    std::function<void(NodeId)> answer_soon;  // There is a grant for it, or a mark for it to witness.
    io::Callback on_refuted;  // A node has seen a later entry than the ledger has, so the pool halts.
  };

  Grants(io::Loop& loop, Membership& membership, Roster& roster, Hooks hooks)
      : loop_(loop), membership_(membership), roster_(roster), hooks_(std::move(hooks)) {}

  // After each read of the ledger, and each change of the membership.
  void Follow();

  // Each is null until there is one.
  const ViewLog* latest() const { return latest_.get(); }
  const ViewLog* counted() const { return counted_.get(); }
  // Nodes that know better than the ledger have had time to say so, and none has.
  bool MayAct() const;
  // The stay for which it would give the node a lease now, or 0.
  uint64_t StayOf(const NodeInfo& node) const;

  // Every run that either entry names is enrolled.
  const Record& RecordOf(NodeId node) const;
  const Record& nameless() const { return nameless_; }
  Place PlaceOf(NodeId node) const { return RecordOf(node).place; }
  Place place_of_nameless() const { return nameless_.place; }
  uint64_t AbsentSince(NodeId node) const { return RecordOf(node).absent_since; }
  uint64_t nameless_absent_since() const { return nameless_.absent_since; }
  uint64_t changes() const { return changes_; }  // Of those records.
  uint64_t floor() const { return counted_ ? counted_->floor() : 0; }
  // A change waits to pass an absent node. It is said again at least every second.
  void WantFloor();

  // The roster has taken the node's heartbeat, or its farewell.
  void TakeHeartbeat(const NodeInfo& node);
  void NodeDown();
  void FillHeartbeat(NodeInfo& node, wire::MetaHeartbeat& heartbeat);
  void Describe(wire::MemberRenewal& renewal);  // What the keeper needs to know of this server's leases.

 private:
  struct Doubt {
    wire::Position mark;
    uint64_t generation = 0;
    std::string node;
    Time raised;
  };

  bool MayGrant() const;
  uint64_t StayGivenUpBy(const NodeInfo& node) const;
  void Suspect(const NodeInfo& node);
  bool HasGathered() const;
  void ResolveDoubts();
  bool TakeLatest();
  void Settle();
  void AskWitnesses();
  bool IsWitness(const NodeInfo& node) const;
  bool Count();
  void Recount();
  void Announce(bool entries_changed);

  io::Loop& loop_;
  Membership& membership_;
  Roster& roster_;
  const Hooks hooks_;

  ViewLogPtr latest_;
  std::deque<ViewLogPtr> unsettled_;  // Oldest first.
  ViewLogPtr settled_;
  ViewLogPtr counted_;
  std::set<NodeId> witnesses_due_;  // They are to be asked for an answer.
  std::vector<Doubt> doubts_;
  Time gathered_since_ = kNever;  // The membership's listening_since, if it has gathered early since then.

  std::vector<Record> records_;  // By node.
  Record nameless_;
  uint64_t changes_ = 0;
  std::vector<NodeId> leavers_;  // No members of the latest view, though they have had leases from here.
  Time wants_floor_until_ = kLongAgo;
  bool acted_ = false;  // These two are as they were last announced.
  bool granted_ = false;
};

}  // namespace rangewell::meta
