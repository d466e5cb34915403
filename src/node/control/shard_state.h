// What a node remembers of one shard: whom it obeys, until when it may serve, and how far the log had got.
#pragma once

#include <optional>
#include <utility>

#include "base/stamp.h"
#include "node/restart/kept.pb.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

class ShardState {
 public:
  ShardState() = default;
  // With `damaged`, replicas may be missing that were not evicted.
  ShardState(const kept::Shard& saved, bool damaged);
  kept::Shard Save() const;
  // It has no lease, and no poll can give it one. But it still votes, so that other nodes keep theirs.
  ShardState Rejoined(const kept::Shard& joined) const;

  // In a later generation. It has no view, but keeps its lease, which the new owner waits for or extends.
  ShardState Entered(const kept::Shard& entered) const;
  wire::NodeRoll::Shard Roll(Time now) const;

  uint64_t epoch() const { return epoch_; }
  uint64_t term() const { return term_; }
  uint64_t view() const { return view_; }  // Its tag.
  bool from_disk() const { return from_disk_; }
  bool only_from_disk() const { return from_disk_ && !memory_synced_; }
  Time lease_ends() const;
  // When it asked for its last lease that followed an inventory of this attachment.
  Time synced_at() const { return synced_at_; }
  bool LeaseIsOverdue(Time now) const;

  // `server` tells the node's streams apart. Gives the report for that server.
  wire::ShardReport Attach(uint64_t server, const wire::ShardNews& news, Time now);
  // While an owner is confirmed, any other server that wants the shard has another ledger.
  void NoteClaim(uint64_t server, Time until);
  void Release(uint64_t server);

  // These three are for what the attached owner says. Leases count from `asked`.
  void TakeNews(const wire::ShardNews& news);
  void TakeLease(Time asked, int64_t owner_clock_ns);
  void ExtendLease(Time asked, Time now);  // Unless it has run out.
  void TakeRenewal(uint64_t view, Time asked);
  // Nothing if the owner has been told how far the node has come.
  std::optional<wire::ShardReport> TakeProgress();

  // The node is about to list what it holds. Says whether it may have missed changes that the log has lost.
  // If it has kept memory beside disks that are yet to be judged, the answer is for that memory.
  bool BeginInventory(const wire::ShardNews& news, Time now);
  // Of the oldest label on the drives that take labels, if there are any.
  void NoteLabel(std::optional<Stamp> label) { unreported_ |= std::exchange(label_, label) != label; }
  // Replicas that were put in that epoch, or before, may be missing though they were not evicted.
  void NoteForgottenFailures(uint64_t epoch);
  void EndLease() { granted_ = renewed_until_ = kLongAgo; }

 private:
  void Reset();
  void Grant(Time asked);

  uint64_t epoch_ = 0;  // The highest that it has accepted.
  uint64_t term_ = 0;
  uint64_t claimant_ = 0;
  Time claimed_until_ = kLongAgo;
  bool listed_ = false;   // Until then no owner has given it anything.
  bool new_run_ = false;  // No replica set names this run yet, so none can miss what it drops.
  uint64_t emptied_in_ = 0;
  Stamp synced_;
  Stamp last_lease_;        // The same, but it is never raised to a base.
  bool from_disk_ = false;  // This and the next two are as in a ShardReport.
  std::optional<Stamp> memory_synced_;
  bool kept_by_order_ = false;
  std::optional<Stamp> label_ = Stamp();
  wire::Mark mark_;

  uint64_t view_ = 0;
  Duration outage_limit_{};
  Time granted_ = kLongAgo;  // When it asked for its last lease from an owner.
  Time renewed_until_ = kLongAgo;
  Time synced_at_ = kLongAgo;

  // These last for one attachment, and are indexes in its log.
  uint64_t offered_view_ = 0;
  Duration offered_limit_{};
  uint64_t held_view_ = 0;
  bool unreported_ = false;
};

}  // namespace rangewell::node
