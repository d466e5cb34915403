// What an owner does unasked: it repairs replicas lost to failures, moves those of draining nodes, keeps the
// spares safe, and tidies away versions that are lost.
#pragma once

#include <deque>
#include <optional>
#include <set>

#include "meta/index/catalog.h"
#include "meta/index/retirements.h"
#include "meta/placement/replica_sets.h"
#include "meta/placement/spares.h"
#include "meta/repair/departures.h"

namespace rangewell::meta {

class Reconciler {
 public:
  Reconciler(Catalog& catalog, Retirements& retirements);

  // Has the entry looked at by `when`, or as soon as possible. Call it whenever its copies change.
  void Review(Entry& entry, Time when = kLongAgo);

  // These have entries looked at, a few at a time. Calls that come while a pass is under way lead to just one
  // more. The last two are for when a node comes or goes, and look only at the entries that may depend on
  // that.
  void ReviewAll();
  void ReviewEntriesOf(NodeId node);
  void ReviewUnsettled();

  // Whether a replica of it failed and has not been made good.
  bool UnderReplicated(const Entry& entry) const;

  // Whether it needs another replica before one can leave a draining node, and no node could take that.
  bool Stranded(const Entry& entry) const;

  // Whether its put was completed here, and all its replicas were evicted soon afterwards. False if unknown.
  bool WasEvictedYoung(const Version& version) const;

  void OrderRepair(Entry& entry, NodeId target);  // Also for a copy that no loss calls for.

  ReplicaSets& replica_sets() { return replica_sets_; }
  Spares& spares() { return spares_; }

 private:
  struct ByReviewTime {
    bool operator()(const Entry& a, const Entry& b) const { return a.review_at < b.review_at; }
  };

  io::Callback InTurn(void (Reconciler::*step)());
  void ReviewDue();
  void PassSoon();
  bool BeginPass();
  void ContinuePass();
  bool ReviewNextOfPass();
  bool IsSettled(const Entry& entry) const;
  void ReviewNow(Entry& entry);
  Time NoteAbsences(Entry& entry);
  Time SilenceCountsFrom(const NodeInfo* node) const;
  Time FailuresCertainAt(const Entry& entry) const;
  Time Repair(Entry& entry);
  Time RepairDueAt(const Entry& entry) const;
  RepairQueue::Outcome TryRepair(Entry& entry);
  Time NextRetry(Duration pause);
  void TidyAway(Entry& entry);
  void Forget(Entry& entry);
  std::vector<NodeInfo*> Counted(const Entry& entry) const;

  Catalog& catalog_;
  Retirements& retirements_;
  Services& services_;
  ReplicaSets replica_sets_;
  Departures departures_;
  Spares spares_;
  boost::intrusive::multiset<
      Entry, boost::intrusive::member_hook<Entry, decltype(Entry::in_agenda), &Entry::in_agenda>,
      boost::intrusive::compare<ByReviewTime>, boost::intrusive::constant_time_size<false>>
      agenda_;
  std::unique_ptr<io::Timer> timer_;
  Time last_retry_ = kLongAgo;
  // For the next pass.
  bool all_due_ = true;
  std::set<Shortlists::List> lists_due_;
  // The pass under way is over all entries if it has no lists.
  enum class Pass { kNone, kDue, kUnderWay } pass_ = Pass::kNone;
  std::set<Shortlists::List> lists_;
  Catalog::ListPosition position_;
  std::optional<std::string> passed_;  // The last key that it has looked at.
  size_t lost_ = 0;                    // The entries that it has found which only absent nodes may hold.
  Time next_pass_ = kLongAgo;          // At the earliest.
  std::unique_ptr<io::Timer> pass_timer_;
  std::deque<Version> evicted_young_;  // The latest.
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
