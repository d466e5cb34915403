// Keys, manifests and tables live on the heap, outside the arena. They have an allowance of their own, past
// which objects are evicted even if pages are free.
//
// A small replica takes about as much there as in the arena, so the allowance can borrow empty slabs. See
// journal/small-objects.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <atomic>
#include <ranges>

#include "base/limits.h"
#include "storage/index/replica.h"
#include "storage/memory/arena.h"

namespace rangewell::storage {

// Gives the heap's free memory back to the kernel, and says how much private memory the process still has.
size_t TrimHeap();

// Its user has a lock around it, which `unpublished` does not need.
class Allowance {
 public:
  // Without loans.
  static size_t BaseFor(uint64_t capacity) { return capacity / 32 + 32 * kMiB; }

  static size_t OverheadOf(std::string_view key, size_t tables);

  explicit Allowance(std::shared_ptr<Arena> arena);
  // The arena has been resized. The allowance shrinks with it only as far as `kept_free` stays unused.
  void FollowArena(size_t kept_free);
  size_t excess() const;      // What it has yet to shrink by.
  void TurnLoanIntoExcess();  // The arena gets one slab back, to cut it, and the limit stays as it is.

  size_t limit() const { return granted() - std::min(holes_, arena_->lent_bytes()); }
  size_t used() const { return used_; }
  size_t unpublished() const { return unpublished_count_; }
  // What a namespace's unpublished replicas come to, at their announced sizes.
  size_t AnnouncedPages(uint64_t mark) const;

  // Each of `tables` is the bytes that the replica's tier takes for it on the heap.
  void Begin(const Replica& replica);
  // For an unpublished replica. False if its namespace would then have more than is left to the others.
  bool Raise(Replica& replica, size_t tables);
  void Publish(Replica& replica, size_t tables);
  void Readmit(Replica& replica, size_t tables);  // One that had ended, since it left for a drive.
  void End(const Replica& replica);

  // The marks of the namespaces, in the order in which they give way when the allowance is full. Each page
  // that one holds entitles it to a little, and the one that is furthest over that comes first. Large objects
  // are never over, so they do not pay for others' attributes or tiny objects.
  auto FurthestOverFirst() const { return by_excess_ | std::views::reverse | std::views::values; }

  bool EarnsLoans() const;  // Only small replicas do.
  // `reserve` is the free pages that a loan must leave.
  size_t BorrowableBytes(size_t reserve) const;
  // If it will soon be needed. Closing the result frees the slab's memory.
  io::Descriptor Borrow(size_t reserve);
  // Whatever the replicas are like now, an earlier process had earned a loan for them.
  void BorrowForAdopted();
  // Whether a slab could go back if the heap had `resident` bytes, and `more` than is used were counted.
  bool CanRepay(size_t resident, size_t more) const;

  // Large attributes do not fit the holes that small replicas leave. So while there is a loan, the heap must
  // be trimmed and measured whenever they have taken much of it.
  bool MustMeasure() const { return large_since_measured_ > base_ / 8; }
  // If the heap has outgrown the allowance, its holes count against the loan until it no longer has.
  void Measured(size_t resident, size_t more);
  bool counts_holes() const { return holes_ > 0; }

 private:
  struct Unpublished {
    size_t replicas = 0;
    size_t pages = 0;
    size_t overhead = 0;
  };
  struct Share {
    size_t replicas = 0;
    int64_t excess = 0;
  };

  size_t granted() const { return base_ + arena_->lent_bytes(); }
  void EndUnpublished(const Replica& replica);
  void CountShare(const Replica& replica, int sign);

  const std::shared_ptr<Arena> arena_;
  size_t base_;
  const size_t entitlement_;  // For each page.
  size_t used_ = 0;
  size_t holes_ = 0;
  size_t large_since_measured_ = 0;
  size_t replicas_ = 0;
  std::atomic<size_t> unpublished_count_ = 0;
  size_t unpublished_overhead_ = 0;
  absl::btree_map<uint64_t, Unpublished> unpublished_;  // By mark, as is the next.
  absl::btree_map<uint64_t, Share> shares_;             // Of the published.
  absl::btree_set<std::pair<int64_t, uint64_t>> by_excess_;
};

}  // namespace rangewell::storage
