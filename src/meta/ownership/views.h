// Decides which nodes may have leases on a shard, and when the others certainly have none.
//
// A *view* names those nodes, its *members*, and the servers that may renew their leases by a poll. The owner
// logs a new one whenever they change. An older view is *closed* once no poll of it can succeed, and is
// *retired* from the log when the last leases under it have run out. A node that is then in no view is
// *absent*: changes go on without it, and leave tombstones. Members and absent nodes are the *roster*.
// Each run of a node is on it by itself.
#pragma once

#include <map>
#include <set>

#include "meta/ownership/attachments.h"
#include "meta/ownership/standby_choice.h"

namespace rangewell::meta {

class Views {
 public:
  enum Place : uint8_t { kStranger, kAbsent, kMember };

  // `on_change` is called when Advance should be called again, and when a node's place has changed.
  Views(Services& services, ShardLog& log, Attachments& attachments, Tombstones& tombstones,
        io::Callback on_change);

  // The log has just begun, with every node attached that is up. No earlier owner grants a lease after this.
  void Begin();
  Time began() const { return began_; }
  // Called only while the shard is open and its owner confirmed. Says whether anything awaits the clock.
  bool Advance();
  void NoteSuccessorListed() { runs_seen_to_ = kLongAgo, on_change_(); }

  Place PlaceOf(NodeId node) const { return node < places_.size() ? places_[node].place : kStranger; }
  // Of the nodes of earlier generations, which no log names.
  Place place_of_unnamed() const { return unnamed_; }
  bool IsOnRoster(const NodeInfo& node, Stamp synced) const;
  bool HasResigned(NodeId node) const;  // It is absent, but may have been silent for less than a lease.
  // It is absent, but nothing waits for it, and it drops the shard if it returns.
  bool IsForgotten(NodeId node) const { return node < places_.size() && places_[node].forgotten; }
  // The draft has it on the roster, and has not forgotten it.
  bool IsWelcome(NodeId node) const { return node < places_.size() && places_[node].welcome(); }
  bool MembersWereSynced() const;                // In this epoch.
  uint64_t changes() const { return changes_; }  // Of places.

  bool Names(const std::string& address) const;  // As a node or a server.
  // An operator has declared whatever ran at that address dead. False if they must ask again.
  bool Forget(const std::string& address);
  // The addresses of the servers whose silence keeps a view from closing, beyond the usual wait.
  const std::set<std::string>& awaited_servers() const { return awaited_servers_; }

 private:
  struct Listed {
    Place place = kStranger;
    bool in_draft = false;
    bool forgotten = false;

    bool welcome() const { return in_draft && !forgotten; }
  };
  struct Closing {
    Time superseded;
    Time closed = kNever;
  };

  void Recount();
  void Changed();
  NodeList::Members WantedMembers() const;
  bool IsAmongUnnamed(Stamp synced) const;
  bool Propose();
  void Announce(const wire::View& current);
  bool IsBefore(const wire::View& view, uint64_t index) const;
  bool HasLeft(const wire::View::Server& server, const wire::View& view) const;
  bool IsClosed(const wire::View& view, Time superseded);
  bool HasRunOut(int place, bool leaves_any, Time last_lease);
  void Retire(const wire::View& current);
  void Release(const wire::View& current);
  void StrikeOff(const std::function<bool(NodeId)>& gone);
  void EndSucceededRuns();
  void ForgetNodes(const std::function<bool(NodeId)>& named);
  bool ForgetUnnamed();
  size_t MostAbsent() const;
  bool OthersWereSyncedSince(Stamp stamp) const;
  void DropForgotten();
  void ShutOutStrangers();
  void Trim();

  Services& services_;
  ShardLog& log_;
  Attachments& attachments_;
  Tombstones& tombstones_;
  io::Callback on_change_;
  StandbyChoice standby_;
  Time began_ = kNever;
  std::vector<Listed> places_;  // By node.
  Place unnamed_ = kStranger;
  uint64_t changes_ = 0;
  Time proposed_ = kLongAgo;
  Time runs_seen_to_ = kLongAgo;
  // These two spare Advance its passes over the nodes.
  std::optional<uint64_t>
      complete_at_;            // The roster's changes, when the view had just the nodes that are up.
  Time retire_at_ = kLongAgo;  // No view can be retired before then, unless the log changes.
  uint64_t goodbyes_ = 0;      // Those of the server's that have been looked at.
  std::map<uint64_t, Closing> closings_;                   // By the view's tag.
  std::map<std::string, uint64_t> adopted_;                // The index of the latest view, by server.
  std::map<std::string, std::pair<uint64_t, Time>> told_;  // The same, and when.
  std::set<std::string> awaited_servers_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
