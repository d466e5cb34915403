// How a Store changes its size. To shrink, it empties a slab into the others and gives its memory back. That
// takes free pages, which come from replicas that the caller has had moved, or in the end from evictions. The
// allowance follows as far as the records leave it free, and must have done so before the shrink is over.
#pragma once

#include <atomic>

#include "node/store.h"
#include "node/store/room_maker.h"

namespace rangewell::node {

class Store::Resizer {
 public:
  explicit Resizer(Store& store) : store_(store) {}

  struct Evicted : ResizeReport {
    bool met_unnamed = false;  // It stopped at a replica that nobody has tried to move.
  };
  // One step towards having that much memory. Gives how many bytes of replicas must leave before the next can
  // get further. With `evicted`, it takes some out itself, and counts them there.
  Result<uint64_t> StepTowards(uint64_t memory, Evicted* evicted = nullptr);
  void NotePassesBegun();  // The caller is about to try each replica that this names.
  void NoteNamedToMove(std::span<const Version> versions);
  bool HasMemory(uint64_t memory) const;
  bool resized() const { return arena_->resized(); }
  bool GiveUp(const Version& version);  // As if it were evicted. False if it is pinned.
  // Meanwhile the store takes no put for which it would evict.
  bool IsShrinking() const { return hooks_.now() < shrinking_until_.load(); }
  // While a shrink is under way, all the room that it has for puts and copies. More would have to leave
  // again.
  std::optional<size_t> FreePagesAtNewSize() const;

 private:
  size_t PagesIn(uint64_t memory) const { return arena_->InWholeBlocks(memory >> arena_->page_shift()); }
  Status Grow(uint64_t memory);
  Status CheckPins(uint64_t memory);
  void NoteShrinking(size_t wanted);
  std::vector<Arena::Staying> Staying(storage::MemoryTier::Beside beside) const;
  void FollowArena(bool evicts);
  uint64_t CutSlab(size_t wanted, Evicted* evicted, io::Descriptor& given_back);
  uint64_t CutAllowance(Evicted* evicted, io::Descriptor& given_back);
  // It lacks that many pages, or bytes of the allowance.
  void EvictToShrink(RoomMaker::Lacking lacking, size_t amount, Evicted& report);
  // These are called with the store's lock held.
  bool AwaitsDrive();
  Replica* NextForPages();
  Replica* NextForAllowance();

  // The store, and what this uses of it.
  Store& store_;
  const Hooks& hooks_ = store_.hooks_;
  std::mutex& mutex_ = store_.mutex_;
  const std::shared_ptr<Arena>& arena_ = store_.arena_;
  storage::Allowance& allowance_ = store_.allowance_;
  const std::unique_ptr<storage::EvictionPolicy>& policy_ = store_.policy_;
  storage::Namespaces& namespaces_ = store_.namespaces_;
  RelayCache& relays_ = store_.relays_;
  const std::unique_ptr<Disk>& disk_ = store_.disk_;

  std::atomic<Time> shrinking_until_ = kLongAgo;
  std::atomic<size_t> new_size_ = 0;  // In pages. It is 0 once it has been reached.
  // By then the owners know of all the room that there was as the shrink began. The store's lock guards both.
  Time owners_know_at_ = kLongAgo;
  Time passes_began_ = kLongAgo;
};

}  // namespace rangewell::node
