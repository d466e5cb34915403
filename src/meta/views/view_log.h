// The pool's one log of views, as it is after one entry. journal/membership.md has the reasons.
//
// A *view* names the runs of nodes that may be given a lease, its *members*, and the servers that may give
// one. The keeper logs a new one whenever they change, and *retires* an older one when the last leases under
// it have run out. A run's *stay* is the unbroken time for which it is in some live view. A run that is in
// none is *absent*: changes go on without it, and leave tombstones. Members and absent runs are the *roster*.
//
// No change passes by a member. So a node that has been synced in its stay has missed nothing while its lease
// runs, whoever has granted that.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "meta/log/stored.pb.h"

namespace rangewell::meta {

using RunHash = uint64_t;                // As NodeInfo::name_hash.
using RunHashes = std::vector<RunHash>;  // In order.
// Stands for the nodes of earlier generations, which no log names.
inline constexpr RunHash kNameless = 0;

RunHash HashOf(const std::string& address, uint64_t incarnation);
inline RunHash HashOf(const wire::NodeName& name) { return HashOf(name.address(), name.incarnation()); }

struct View {
  uint64_t number = 0;     // Of the entry that made it.
  RunHashes voters = {};   // Its members at first. Its quorums go by these.
  RunHashes members = {};  // Without those that have since been released or forgotten.
  std::vector<wire::StoredView::Server> servers = {};
  Duration outage_limit{};
  Duration waited{};  // For how long it has been superseded, at least.

  bool HasMember(RunHash run) const { return std::ranges::binary_search(members, run); }
  bool HasVoter(RunHash run) const { return std::ranges::binary_search(voters, run); }
  bool Names(uint64_t server) const {
    return std::ranges::count(servers, server, &wire::StoredView::Server::id) > 0;
  }
  // No poll of it can succeed once so many voters have moved on.
  size_t VotersToClose() const { return (voters.size() + 3) / 4; }
  size_t VotesToPass() const { return voters.size() - VotersToClose() + 1; }
};

class ViewLog;
using ViewLogPtr = std::shared_ptr<const ViewLog>;

class ViewLog {
 public:
  // Each number is an entry's.
  struct Run {
    wire::NodeName name = {};
    uint64_t stay = 0;          // 0 while it is absent.
    uint64_t absent_since = 0;  // When it last became so, if ever.
    uint64_t on_roster_since = 0;
    bool as_nameless = false;  // As in a wire::Grant.
    // It is absent since it gave up its stay, and so may have been silent for less than a lease.
    std::optional<wire::Farewell> farewell = {};
    // It leaves the roster once the floor has passed it. Should it return to a pool whose ledger is lost,
    // only that shows that it may have missed changes. Raising the floor at once could cost a sleeper its
    // proof.
    bool forgotten = false;
    bool may_have_lapsed = false;  // As in a wire::Grant.

    bool absent() const { return stay == 0; }
    bool ended() const { return farewell.value_or(wire::RESTARTS) != wire::RESTARTS; }  // With its memory.
  };

  // A generation's first entry, which no cell holds.
  static ViewLog FirstOf(const wire::Generation& generation);
  // These two give none for what does not fit together, or does not follow this entry.
  static std::optional<ViewLog> Of(const wire::Generation& generation, const wire::ViewSnapshot& snapshot);
  std::optional<ViewLog> After(const wire::ViewDelta& delta) const;
  wire::ViewSnapshot Snapshot() const;

  const wire::Generation& generation() const { return generation_; }
  // A term writes each number at most once, so a position names one entry, in whatever copy of the ledger.
  const wire::Position& position() const { return history_.back(); }
  uint64_t number() const { return position().index(); }
  // Whether it is this entry or an earlier one, or is not set. Only where terms have been forgotten does this
  // go by numbers, and a node with such a mark stays out. An earlier generation's entries pass.
  bool Has(const wire::Position& entry) const;
  // No change has passed by a run that became absent after this entry.
  uint64_t floor() const { return floor_; }
  uint64_t last_absence() const { return last_absence_; }  // To which the floor would be raised.

  const std::vector<View>& views() const { return views_; }  // The live ones, oldest first. There is one.
  const View& latest() const { return views_.back(); }
  const View* FindView(uint64_t number) const;

  const std::map<RunHash, Run>& roster() const { return roster_; }  // It may have kNameless.
  const Run* Find(RunHash run) const;                               // Null for a stranger.
  bool IsMember(RunHash run) const;                                 // Of any live view.
  bool HasNameless() const { return roster_.contains(kNameless); }

  wire::PoolMark MarkFor(RunHash run) const;

 private:
  ViewLog() = default;
  bool NoteProgress(const wire::ViewDelta& delta);
  bool Retire(const wire::ViewDelta& delta);
  void MakeAbsent(Run& run) const;
  bool Strike(const wire::ViewDelta& delta);
  bool Propose(const wire::ViewDelta& delta);
  void Finish();

  wire::Generation generation_;
  std::vector<wire::Position> history_;  // As in a ViewSnapshot, as are the next three.
  uint64_t forgotten_up_to_ = 0;
  std::vector<RunHash> given_up_;
  bool any_lapsed_ = false;
  uint64_t floor_ = 0;
  std::vector<View> views_;
  std::map<RunHash, Run> roster_;
  wire::PoolMark mark_;
  uint64_t last_absence_ = 0;
};

// `before` is the first members of the view before it.
wire::StoredView Stored(const View& view, const RunHashes& before);

}  // namespace rangewell::meta
