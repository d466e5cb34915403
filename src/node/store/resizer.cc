#include "node/store/resizer.h"

#include <fmt/format.h>

#include "node/store/disk.h"
#include "node/store/pinning.h"
#include "node/store/room_maker.h"

namespace rangewell::node {
namespace {

// While replicas can be moved, this share of the new size is left free for the puts that are under way.
constexpr size_t kLeftFreeOneIn = 8;
// Owners may go by its former size for this long, and so send it puts for which others have more room.
constexpr Duration kOwnersHearWithin = 5s;

}  // namespace

void Store::Resizer::FollowArena() {
  std::lock_guard lock(mutex_);
  allowance_.FollowArena();
  policy_->NoteCapacity(arena_->page_count());
}

Result<uint64_t> Store::Resizer::StepTowards(uint64_t memory, Evicted* evicted) {
  io::Descriptor given_back;  // Closing it takes a while, so it waits until puts can go on.
  const auto making_room = store_.room_maker().TakeTurn();
  const size_t now = arena_->page_count(), wanted = arena_->InWholeBlocks(memory >> arena_->page_shift());
  if (store_.adopting_ || wanted == now) return 0;
  if (wanted > now) {
    if (Status fits = hooks_.may_grow_to ? hooks_.may_grow_to(memory) : Status(); !fits.ok()) return fits;
    if (!arena_->Grow(wanted - now)) {
      return Status(
          Code::kInvalid,
          fmt::format("this run of the node can have at most {} bytes: restart it with more --memory",
                      (now + arena_->PagesToGrowBy()) * arena_->page_size()));
    }
    FollowArena();
    return 0;
  }
  if (store_.pinning().EndExpired() <= hooks_.now()) return 0;
  if (std::lock_guard lock(mutex_); store_.pinning().cost() > memory / 4 * 3) {
    return Status(Code::kBusy,
                  fmt::format("clients have pinned {} bytes on it, which may be three quarters of "
                              "its memory at most: end some pins, or drain it",
                              store_.pinning().cost()));
  }

  const size_t lacking = now - wanted, slab = arena_->slab_bytes() / arena_->page_size();
  const size_t left_free = evicted != nullptr ? 0 : wanted / kLeftFreeOneIn;
  const size_t needed = std::max(lacking, slab) + left_free;
  shrinking_until_ = evicted != nullptr ? kLongAgo : hooks_.now() + kOwnersHearWithin;
  if (const size_t free = arena_->free_pages(); left_free > 0 && free < std::min(lacking, slab) + left_free)
    return (needed - free) * arena_->page_size();
  const auto shrink = [&] { return arena_->Shrink(lacking, given_back) > 0; };
  if (shrink() || (store_.room_maker().Compact(std::nullopt) && shrink())) {
    FollowArena();
    return 0;
  }
  bool shed = false;
  while (relays_.Shed()) shed = true;
  // Otherwise only transfers are in the way, or the thawing of kept memory.
  if (shed || arena_->frozen_slabs() > 0 || !arena_->SlabsToVacate(std::nullopt).empty()) return 0;
  // A slab's pages can move only to those of its own namespace, so it may take more than a slab's worth.
  const size_t free = arena_->free_pages();
  if (evicted != nullptr) EvictToShrink(free < slab ? slab - free : 1, *evicted);
  return (free < needed ? needed - free : 1) * arena_->page_size();
}

void Store::Resizer::NoteNamedToMove(std::span<const Version> versions) {
  std::lock_guard lock(mutex_);
  for (const Version& version : versions) {
    if (Replica* replica = store_.FindPublished(version)) replica->named_to_move = true;
  }
}

// What a drive has, or has free room for, goes first.
void Store::Resizer::EvictToShrink(size_t pages, Evicted& report) {
  const Arrival cause{{}, Arrival::kRepair};
  if (disk_) disk_->SaveAhead(cause, pages, storage::DiskTier::Saving::kForCopy);
  for (size_t left = kReplicasPerLock; left > 0 && pages > 0; --left) {
    ObjectRef victim;  // Freed after the lock is released.
    std::lock_guard lock(mutex_);
    Replica* next = disk_ ? disk_->NextSaved() : nullptr;
    if (disk_ && next == nullptr) {
      if (disk_->tier().MoreWillBeSaved()) break;
      next = disk_->tier().NextToLeave(storage::DiskTier::Among::kAllButSaving,
                                       std::bind_front(&Store::MustStay, &store_));
    }
    if (next == nullptr) next = store_.room_maker().ChooseVictim({}, cause).replica;
    if (next == nullptr) break;
    report.met_unnamed = !next->named_to_move;
    if (report.met_unnamed) break;
    ResizeReport::Amount& amount = disk_ && disk_->tier().Open(*next) ? report.left_on_disk : report.evicted;
    ++amount.replicas;
    amount.bytes += next->size;
    pages -= std::min<size_t>(pages, next->pages);
    victim = store_.DemoteOrLose(*next, {});
  }
}

bool Store::Resizer::GiveUp(const Version& version) {
  ObjectRef victim;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  Replica* replica = store_.FindPublished(version);
  if (replica == nullptr || replica->client_pinned) return false;
  ++store_.stats_.evictions;
  namespaces_.CountEviction(*replica);
  victim = store_.Lose(*replica, ReplicaEvent::kEvicted);
  return true;
}

}  // namespace rangewell::node
