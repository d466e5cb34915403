#include "node/store/resizer.h"

#include <fmt/format.h>

#include "node/store/disk.h"
#include "node/store/pinning.h"

namespace rangewell::node {
namespace {

// While replicas can be moved, this share of the new size is left free for the puts that are under way.
constexpr size_t kLeftFreeOneIn = 8;
// When it cannot tell how much must leave, a step names this share of a slab.
constexpr size_t kNamedAtLeastOneIn = 16;
// Owners may go by a node's former figures for this long. They then send it puts for which others have more
// room, or know nothing of its room.
constexpr Duration kOwnersHearWithin = 5s;

using Beside = storage::MemoryTier::Beside;
using Lacking = Store::RoomMaker::Lacking;

const Arrival kForShrink{{}, Arrival::kRepair};

auto BySlab(const std::vector<Arena::Staying>& staying) {
  return [&staying](size_t slab, size_t) { return staying[slab]; };
}

}  // namespace

bool Store::Resizer::HasMemory(uint64_t memory) const {
  std::lock_guard lock(mutex_);
  return arena_->page_count() == PagesIn(memory) && allowance_.excess() == 0;
}

std::optional<size_t> Store::Resizer::FreePagesAtNewSize() const {
  const size_t wanted = new_size_;
  if (wanted == 0 || !IsShrinking()) return std::nullopt;
  std::lock_guard lock(mutex_);
  const size_t allowed = storage::Allowance::BaseFor(wanted * arena_->page_size());
  if (allowance_.used() + allowance_.used() / kLeftFreeOneIn >= allowed + arena_->lent_bytes()) return 0;
  const size_t taken = arena_->page_count() - arena_->free_pages() + wanted / kLeftFreeOneIn;
  return wanted - std::min(wanted, taken);
}

void Store::Resizer::FollowArena(bool evicts) {
  std::lock_guard lock(mutex_);
  allowance_.FollowArena(evicts ? 0 : allowance_.used() / kLeftFreeOneIn);
  policy_->NoteCapacity(arena_->page_count());
}

std::vector<Arena::Staying> Store::Resizer::Staying(Beside beside) const {
  std::lock_guard lock(mutex_);
  return store_.memory_.Staying(beside);
}

Result<uint64_t> Store::Resizer::StepTowards(uint64_t memory, Evicted* evicted) {
  io::Descriptor given_back;  // Closing it takes a while, so it waits until puts can go on.
  const auto making_room = store_.room_maker().TakeTurn();
  if (store_.adopting_) return 0;
  const size_t wanted = PagesIn(memory);
  uint64_t to_leave = 0;
  if (wanted > arena_->page_count()) {
    if (Status grown = Grow(memory); !grown.ok()) return grown;
  } else if (!HasMemory(memory)) {
    if (store_.pinning().EndExpired() <= hooks_.now()) return 0;
    if (Status fit = CheckPins(memory); !fit.ok()) return fit;
    NoteShrinking(wanted);
    to_leave = wanted < arena_->page_count() ? CutSlab(wanted, evicted, given_back)
                                             : CutAllowance(evicted, given_back);
  }
  FollowArena(/*evicts=*/evicted != nullptr && wanted == arena_->page_count());
  if (!HasMemory(memory)) return to_leave;
  new_size_ = 0;
  if (evicted != nullptr) shrinking_until_ = kLongAgo;  // No other node has more room.
  hooks_.on_resized();
  return 0;
}

Status Store::Resizer::Grow(uint64_t memory) {
  if (Status fits = hooks_.may_grow_to ? hooks_.may_grow_to(memory) : Status(); !fits.ok()) return fits;
  if (arena_->Grow(PagesIn(memory) - arena_->page_count())) return {};
  return {Code::kInvalid,
          fmt::format("this run of the node can have at most {} bytes: restart it with more --memory",
                      (arena_->page_count() + arena_->PagesToGrowBy()) * arena_->page_size())};
}

void Store::Resizer::NoteShrinking(size_t wanted) {
  std::lock_guard lock(mutex_);
  if (new_size_.exchange(wanted) != wanted || !IsShrinking()) {
    owners_know_at_ = hooks_.now() + kOwnersHearWithin;
    hooks_.on_resized();
  }
  shrinking_until_ = hooks_.now() + kOwnersHearWithin;
}

void Store::Resizer::NotePassesBegun() {
  std::lock_guard lock(mutex_);
  passes_began_ = hooks_.now();
}

Status Store::Resizer::CheckPins(uint64_t memory) {
  const std::vector<Arena::Staying> pinned = Staying(Beside::kPins);
  std::lock_guard lock(mutex_);
  if (store_.pinning().cost() > memory / 4 * 3) {
    return {Code::kBusy, fmt::format("clients have pinned {} bytes on it, which may be three quarters of "
                                     "its memory at most: end some pins, or drain it",
                                     store_.pinning().cost())};
  }
  if (arena_->CouldShrinkTo(PagesIn(memory), BySlab(pinned))) return {};
  return {
      Code::kBusy,
      "too many namespaces have pins on it, and each needs memory of its own: end some pins, or drain it"};
}

uint64_t Store::Resizer::CutSlab(size_t wanted, Evicted* evicted, io::Descriptor& given_back) {
  // Otherwise replicas would leave for a loan that they no longer need, or that the new size has no room for.
  if (std::lock_guard lock(mutex_);
      arena_->lent_bytes() > wanted * arena_->page_size() / Arena::kMaxLentOneIn ||
      allowance_.CanRepay(0, store_.memory_.lingering_overhead()))
    allowance_.TurnLoanIntoExcess();
  const size_t lacking = arena_->page_count() - wanted, slab = arena_->longest_slab();
  const size_t left_free = evicted != nullptr ? 0 : wanted / kLeftFreeOneIn;
  const auto short_of = [&](size_t pages) { return pages - std::min(pages, arena_->free_pages()); };
  const std::vector<Arena::Staying> staying = Staying(Beside::kPinsAndViews);
  // Otherwise it waits for views to end, or for kept memory to thaw.
  const bool could_succeed = arena_->CouldShrinkTo(wanted, BySlab(staying)) && arena_->frozen_slabs() == 0;
  // A slab's pages can move only to those of its own namespace, so it may take more than a slab's worth.
  const uint64_t to_leave =
      std::max(short_of(std::max(lacking, slab) + left_free), 1 + slab / kNamedAtLeastOneIn) *
      arena_->page_size();
  if (could_succeed && left_free > 0 && short_of(std::min(lacking, slab) + left_free) > 0) return to_leave;

  const auto slabs_to_empty = [&] { return arena_->SlabsToCut(wanted, BySlab(staying)); };
  bool lacks_room = false;
  const auto give_up = [&] {
    lacks_room = slabs_to_empty().empty();  // Or else relays that are being read are in the way.
    if (!lacks_room && relays_.GiveWay()) hooks_.on_preempted();
    if (lacks_room && evicted != nullptr)
      EvictToShrink(Lacking::kPages, std::max<size_t>(short_of(slab), 1), *evicted);
    return false;  // The next step goes on.
  };
  RoomMaker::InTheWay reads;
  store_.room_maker().MakeRoom({.take = [&] { return arena_->Shrink(wanted, BySlab(staying), given_back); },
                                .slabs_to_empty = slabs_to_empty,
                                .could_succeed = [&] { return could_succeed; },
                                .give_up = give_up},
                               {}, &reads);
  store_.room_maker().MoveFromUnderReaders(reads);
  return lacks_room ? to_leave : 0;
}

// Small replicas may borrow a slab for their records, and others must leave.
uint64_t Store::Resizer::CutAllowance(Evicted* evicted, io::Descriptor& given_back) {
  const size_t reserve = evicted != nullptr ? relays_.reserve() : arena_->page_count() / kLeftFreeOneIn;
  const auto borrow = [&] {
    FollowArena(/*evicts=*/evicted != nullptr);
    std::lock_guard lock(mutex_);
    if (allowance_.excess() == 0) return true;
    if (allowance_.BorrowableBytes(reserve) == 0) return false;
    given_back = arena_->LendSlab();
    return true;
  };
  const auto slabs_to_empty = [&] {
    const bool has_room = arena_->free_pages() >= reserve + arena_->longest_slab();
    std::lock_guard lock(mutex_);
    return has_room && allowance_.EarnsLoans() && arena_->LendableBytes(0) == 0
               ? arena_->SlabsToVacate(std::nullopt)
               : std::vector<Arena::Occupancy>();
  };
  size_t to_leave = 0;
  const auto give_up = [&] {
    std::unique_lock lock(mutex_);
    const size_t excess = allowance_.excess();
    const double share = static_cast<double>(excess) / static_cast<double>(allowance_.used() + 1);
    to_leave = 1 + static_cast<size_t>(share * static_cast<double>(store_.published_pages_));
    lock.unlock();
    if (evicted != nullptr) EvictToShrink(Lacking::kAllowance, excess, *evicted);
    return false;
  };
  store_.room_maker().MakeRoom({.take = borrow,
                                .slabs_to_empty = slabs_to_empty,
                                .could_succeed = [] { return true; },
                                .give_up = give_up},
                               {});
  return to_leave * arena_->page_size();
}

void Store::Resizer::NoteNamedToMove(std::span<const Version> versions) {
  std::lock_guard lock(mutex_);
  for (const Version& version : versions) {
    if (Replica* replica = store_.FindPublished(version)) replica->named_to_move = true;
  }
}

bool Store::Resizer::AwaitsDrive() {
  return disk_->tier().MoreWillBeSaved() || disk_->tier().FreeBytesOnceRested(hooks_.now()) > 0;
}

// What a drive has, or has free room for, goes first. Null also while that is being saved.
Replica* Store::Resizer::NextForPages() {
  if (!disk_) return store_.room_maker().ChooseVictim({}, kForShrink).replica;
  if (Replica* saved = disk_->NextSaved()) return saved;
  if (AwaitsDrive() || disk_->SaveNextForCopies()) return nullptr;
  const storage::DiskTier& tier = disk_->tier();
  for (const uint64_t mark : namespaces_.LargestFirst()) {
    if (Replica* saved = disk_->OldestBackInMemory(mark)) return saved;
  }
  using Among = storage::DiskTier::Among;
  const auto must_stay = std::bind_front(&Store::MustStay, &store_);
  Replica* next = tier.NextToLeave(Among::kAllButSaving, must_stay);
  if (next == nullptr) next = store_.room_maker().ChooseVictim({}, kForShrink).replica;
  return next != nullptr ? next : tier.NextToLeave(Among::kSaving, must_stay);
}

// As for a put, large objects do not pay for another namespace's records.
Replica* Store::Resizer::NextForAllowance() {
  for (const uint64_t mark : allowance_.FurthestOverFirst()) {
    Replica* next =
        disk_ ? disk_->tier().OldestOutgoing(mark, std::bind_front(&Store::MustStay, &store_)) : nullptr;
    if (next == nullptr) {
      const auto [chosen, unfinished] = store_.room_maker().ChooseVictim(mark, kForShrink);
      if (unfinished) return nullptr;
      next = chosen;
    }
    if (next == nullptr) continue;
    if (!disk_ || disk_->tier().Open(*next) || !storage::EvictionPolicy::Is(*next, Kind::kSavable))
      return next;
    disk_->SaveIfThereIsRoom(*next);
    return AwaitsDrive() ? nullptr : next;
  }
  return nullptr;
}

void Store::Resizer::EvictToShrink(Lacking lacking, size_t amount, Evicted& report) {
  const bool for_pages = lacking == Lacking::kPages;
  // The pages that are free are of no use yet.
  if (disk_)
    disk_->SaveAhead(kForShrink, for_pages ? amount + arena_->free_pages() / 2 : 0,
                     storage::DiskTier::Saving::kForCopy);
  for (size_t left = kReplicasPerLock; left > 0 && amount > 0; --left) {
    ObjectRef victim;  // Freed after the lock is released.
    std::lock_guard lock(mutex_);
    Replica* next = for_pages ? NextForPages() : NextForAllowance();
    if (next == nullptr) break;
    // Room may have been made for this very shrink, as by a clear, and the owners refused by older figures.
    const bool saved = disk_ && disk_->tier().Open(*next);
    if (!saved && hooks_.now() < owners_know_at_) break;
    report.met_unnamed = !next->named_to_move || (!saved && passes_began_ < owners_know_at_);
    if (report.met_unnamed) break;
    ResizeReport::Amount& fate = saved ? report.left_on_disk : report.evicted;
    ++fate.replicas;
    fate.bytes += next->size;
    amount -= std::clamp<size_t>(for_pages ? next->pages : next->overhead, 1, amount);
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
