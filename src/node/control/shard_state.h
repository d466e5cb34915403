// What a node remembers of one shard: whom it obeys, whether it has missed a change, and how far the log had
// got.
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
  wire::NodeRoll::Shard Roll() const;

  uint64_t epoch() const { return epoch_; }
  uint64_t term() const { return term_; }
  bool current() const { return current_; }  // An owner has synced it in the node's present stay.
  bool from_disk() const { return from_disk_; }
  // Whether it has replicas that are right only if changes have left tombstones for this run. They do
  // so for a drive, and for what an operator has kept, on the roster or not.
  bool RestsOnRoster() const { return listed_ && !only_from_disk() && !kept_by_order_; }
  bool only_from_disk() const { return from_disk_ && !memory_synced_; }
  // When it asked for its last grant that followed the sync of this attachment.
  Time synced_at() const { return synced_at_; }
  bool listing_began() const { return stage_ != Stage::kAttached; }  // In this attachment.

  // `server` tells the node's streams apart. Gives the report for that server.
  wire::ShardReport Attach(uint64_t server, const wire::ShardNews& news, Time now);
  // While an owner is confirmed, any other server that wants the shard has another ledger.
  void NoteClaim(uint64_t server, Time until);
  void Release(uint64_t server);

  // These four are for what the attached owner says. All but the first come with a grant.
  void TakeNews(const wire::ShardNews& news);
  // The node is about to list what it holds. Says whether it may have missed changes that the log has lost.
  // If it has kept memory beside disks that are yet to be judged, the answer is for that memory.
  bool BeginInventory(const wire::ShardNews& news);
  // Whether it lists what may have missed a change, for the owner to judge. Otherwise it drops that.
  bool TakesReceipts(const wire::ShardNews& news) const { return news.takes_receipts() || has_lapsed(); }
  bool Sync();  // False unless an inventory has begun.
  void NoteGrant(Time asked, int64_t owner_clock_ns);
  // Nothing if the owner has been told how far the node has come.
  std::optional<wire::ShardReport> TakeProgress();

  void EndStay() { current_ = false; }
  // These two are for a shard that rests on the roster, when the node has been off that.
  void Forfeit();  // An operator has given it up. It drops the shard, which is then as good as new.
  void Lapse();    // It is behind every base until its next sync.
  bool has_lapsed() const { return memory_synced_.value_or(synced_) == kBeforeEveryBase; }
  // Of the oldest label on the drives that take labels, if there are any.
  void NoteLabel(std::optional<Stamp> label) { unreported_ |= std::exchange(label_, label) != label; }
  // Replicas that were put in that epoch, or before, may be missing though they were not evicted.
  void NoteForgottenFailures(uint64_t epoch);

 private:
  enum class Stage : uint8_t { kAttached, kListing, kSynced };
  static constexpr Stamp kBeforeEveryBase{0, -1};

  uint64_t epoch_ = 0;  // The highest that it has accepted.
  uint64_t term_ = 0;
  uint64_t claimant_ = 0;
  Time claimed_until_ = kLongAgo;
  bool listed_ = false;   // Until then no owner has given it anything.
  bool new_run_ = false;  // No replica set names this run yet, so none can miss what it drops.
  bool current_ = false;
  uint64_t emptied_in_ = 0;
  Stamp synced_;
  Stamp last_lease_;        // The same, but it is never raised to a base.
  bool from_disk_ = false;  // This and the next two are as in a ShardReport.
  std::optional<Stamp> memory_synced_;
  bool kept_by_order_ = false;
  std::optional<Stamp> label_ = Stamp();
  wire::Mark mark_;

  // These last for one attachment.
  Stage stage_ = Stage::kAttached;
  Time synced_at_ = kLongAgo;
  bool unreported_ = false;
};

}  // namespace rangewell::node
